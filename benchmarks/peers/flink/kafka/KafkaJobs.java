import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Scanner;
import java.util.TreeMap;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Rolls up a topic in one JVM without checkpoints, and prints each window. Arguments: brokers topic partitionCount job,
 * where job is plain, json or arrow; the last two pre-aggregate. Each line of standard input starts or stops the job.
 */
public class KafkaJobs {
    public static class Reading {
        public String source;
        public long timestamp_ns;
        public double value;
    }

    public static class Moments {
        public long window, count, sourceCount;
        public double sum, squares, total, min = Double.POSITIVE_INFINITY, max = Double.NEGATIVE_INFINITY;

        Moments addValue(double value) {
            count++;
            sum += value;
            squares += value * value;
            min = Math.min(min, value);
            max = Math.max(max, value);
            return this;
        }

        Moments closeSource() {
            sourceCount = 1;
            total = sum / count;
            return this;
        }

        Moments merge(Moments other) {
            window = other.window;
            count += other.count;
            sourceCount += other.sourceCount;
            sum += other.sum;
            squares += other.squares;
            total += other.total;
            min = Math.min(min, other.min);
            max = Math.max(max, other.max);
            return this;
        }

        @Override public String toString() { return "RESULT " + window + " " + count + " " + sum; }
    }

    static boolean isWatermark(ConsumerRecord<byte[], byte[]> record) {
        return record.headers().lastHeader("type") != null;
    }

    static class ReadingDeserializer implements KafkaRecordDeserializationSchema<Reading> {
        static final ObjectReader READER = new ObjectMapper().readerFor(Reading.class);

        @Override public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Reading> output) throws IOException {
            if (!isWatermark(record)) {
                READER.<Reading>readValues(record.value()).forEachRemaining(output::collect);
            }
        }

        @Override public TypeInformation<Reading> getProducedType() { return TypeInformation.of(Reading.class); }
    }

    static class SourceAggregate implements AggregateFunction<Reading, Moments, Moments> {
        @Override public Moments createAccumulator() { return new Moments(); }
        @Override public Moments getResult(Moments moments) { return moments.closeSource(); }
        @Override public Moments merge(Moments first, Moments second) { return first.merge(second); }

        @Override public Moments add(Reading reading, Moments moments) {
            moments.window = reading.timestamp_ns / 1_000_000_000;
            return moments.addValue(reading.value);
        }
    }

    /** Reduces its one partition by source, and emits a window at the partition's watermark message. */
    static class PartitionReducer implements KafkaRecordDeserializationSchema<Moments> {
        static final JsonFactory JSON = JsonFactory.builder().enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER).build();
        static final RootAllocator ALLOCATOR = new RootAllocator();
        final boolean isArrow;
        final TreeMap<Long, Map<String, Moments>> windows = new TreeMap<>();
        long currentWindow;
        Map<String, Moments> currentSources;

        PartitionReducer(boolean isArrow) { this.isArrow = isArrow; }

        @Override public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Moments> output) throws IOException {
            if (isWatermark(record)) {
                windows.forEach((window, sources) -> {
                    var partial = new Moments();
                    sources.values().forEach(moments -> partial.merge(moments.closeSource()));
                    partial.window = window;
                    output.collect(partial);
                });
                windows.clear();
                currentWindow = 0;
            } else if (isArrow) {
                readArrow(record.value());
            } else {
                readJson(record.value());
            }
        }

        void addReading(String source, long timestamp, double value) {
            if (timestamp / 1_000_000_000 != currentWindow) {
                currentWindow = timestamp / 1_000_000_000;
                currentSources = windows.computeIfAbsent(currentWindow, window -> new HashMap<>(1 << 15));
            }
            currentSources.computeIfAbsent(source, name -> new Moments()).addValue(value);
        }

        void readJson(byte[] body) throws IOException {
            try (var parser = JSON.createParser(body)) {
                while (parser.nextToken() == JsonToken.START_OBJECT) {
                    var reading = new Reading();
                    for (String key; (key = parser.nextFieldName()) != null; ) {
                        parser.nextToken();
                        switch (key) {
                            case "source" -> reading.source = parser.getText();
                            case "timestamp_ns" -> reading.timestamp_ns = parser.getLongValue();
                            case "value" -> reading.value = parser.getDoubleValue();
                            default -> throw new IOException("unknown key " + key);
                        }
                    }
                    addReading(reading.source, reading.timestamp_ns, reading.value);
                }
            }
        }

        void readArrow(byte[] body) throws IOException {
            try (var reader = new ArrowStreamReader(new ByteArrayInputStream(body), ALLOCATOR)) {
                while (reader.loadNextBatch()) {
                    var batch = reader.getVectorSchemaRoot();
                    var sources = (VarCharVector) batch.getVector("source");
                    var timestamps = (BigIntVector) batch.getVector("timestamp_ns");
                    var values = (Float8Vector) batch.getVector("value");
                    for (int row = 0; row < batch.getRowCount(); row++) {
                        addReading(new String(sources.get(row)), timestamps.get(row), values.get(row));
                    }
                }
            }
        }

        @Override public TypeInformation<Moments> getProducedType() { return TypeInformation.of(Moments.class); }
    }

    static <T> KafkaSource<T> createSource(String[] arguments, KafkaRecordDeserializationSchema<T> deserializer) {
        return KafkaSource.<T>builder().setBootstrapServers(arguments[0]).setTopics(arguments[1])
                .setStartingOffsets(OffsetsInitializer.latest()).setDeserializer(deserializer).build();
    }

    static StreamExecutionEnvironment createJob(String[] arguments) {
        var environment = StreamExecutionEnvironment.createLocalEnvironment(Integer.parseInt(arguments[2]), new Configuration());
        environment.getConfig().enableObjectReuse();
        var windows = TumblingEventTimeWindows.of(Duration.ofSeconds(1));
        DataStream<Moments> partials;
        if (arguments[3].equals("plain")) {
            var watermarks = WatermarkStrategy.<Reading>forBoundedOutOfOrderness(Duration.ofMillis(100))
                    .withTimestampAssigner((reading, previous) -> reading.timestamp_ns / 1_000_000);
            partials = environment.fromSource(createSource(arguments, new ReadingDeserializer()), watermarks, "readings")
                    .keyBy(reading -> reading.source).window(windows).aggregate(new SourceAggregate());
        } else {
            var watermarks = WatermarkStrategy.<Moments>forBoundedOutOfOrderness(Duration.ZERO)
                    .withTimestampAssigner((partial, previous) -> partial.window * 1000 + 999);
            var source = createSource(arguments, new PartitionReducer(arguments[3].equals("arrow")));
            partials = environment.fromSource(source, watermarks, "partials");
        }
        partials.windowAll(windows).reduce(Moments::merge).print().setParallelism(1);
        return environment;
    }

    public static void main(String[] arguments) throws Exception {
        for (var commands = new Scanner(System.in); commands.hasNextLine(); ) {
            commands.nextLine();
            var job = createJob(arguments).executeAsync();
            commands.nextLine();
            job.cancel().get();
        }
    }
}
