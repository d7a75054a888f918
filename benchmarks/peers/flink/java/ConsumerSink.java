import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;

/** Sends each result over loopback TCP. The frame must match RESULT_HEADER in consumer.py. */
record ConsumerSink(int port) implements Sink<Summary> {
    private static final int HEADER_BYTES = 88;

    @Override public SinkWriter<Summary> createWriter(WriterInitContext initContext) throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        return new SinkWriter<>() {
            @Override public void write(Summary summary, Context context) throws IOException {
                var frame = ByteBuffer.allocate(HEADER_BYTES + summary.words.length * Long.BYTES);
                frame.order(ByteOrder.LITTLE_ENDIAN).putInt(summary.words.length).putInt(summary.firstWordIndex)
                        .putInt(summary.operatorIndex).putInt(summary.anomalyCount).putLong(context.timestamp() + 1)
                        .putDouble(summary.amplitude).putLong(summary.committedCount)
                        .putLong(summary.count).putDouble(summary.sum).putDouble(summary.min).putDouble(summary.max)
                        .putDouble(summary.m2 / summary.count).putDouble(summary.total)
                        .asLongBuffer().put(summary.words);
                socket.getOutputStream().write(frame.array());
            }

            @Override public void flush(boolean endOfInput) {}
            @Override public void close() throws IOException { socket.close(); }
        };
    }
}
