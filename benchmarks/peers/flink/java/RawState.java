import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;

/** Checkpoints byte arrays with bulk I/O. Managed list state took over 10 s to restore 8 MB. */
class RawState {
    private static final int BUFFER_BYTES = 1 << 16;

    static void writeEntries(StateSnapshotContext context, List<byte[]> entries) throws Exception {
        context.getRawOperatorStateOutput().startNewPartition();
        var output = new DataOutputStream(new BufferedOutputStream(context.getRawOperatorStateOutput(), BUFFER_BYTES));
        output.writeInt(entries.size());
        for (byte[] entry : entries) {
            output.writeInt(entry.length);
            output.write(entry);
        }
        output.flush();
    }

    static List<byte[]> readEntries(StateInitializationContext context) throws Exception {
        var stream = context.getRawOperatorStateInputs().iterator().next().getStream();
        var input = new DataInputStream(new BufferedInputStream(stream, BUFFER_BYTES));
        var entries = new ArrayList<byte[]>();
        for (int count = input.readInt(); count > 0; count--) {
            byte[] entry = new byte[input.readInt()];
            input.readFully(entry);
            entries.add(entry);
        }
        return entries;
    }
}
