import java.util.List;
import org.apache.flink.api.connector.source.*;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/** Each reader derives its sources from its index, and its start time from the clock or from a checkpoint. */
record ReadingSource(String workloadPath, int subtaskCount, int batchesPerWindow)
        implements Source<Batch, SourceSplit, Void> {
    @Override public Boundedness getBoundedness() { return Boundedness.CONTINUOUS_UNBOUNDED; }

    @Override public SourceReader<Batch, SourceSplit> createReader(SourceReaderContext context) {
        return new ReadingReader(this, context.getIndexOfSubtask(), context.currentParallelism());
    }

    @Override public NoOpEnumerator createEnumerator(SplitEnumeratorContext<SourceSplit> context) {
        return new NoOpEnumerator();
    }

    @Override public NoOpEnumerator restoreEnumerator(SplitEnumeratorContext<SourceSplit> context, Void state) {
        return new NoOpEnumerator();
    }

    @Override public PositionSerializer getSplitSerializer() { return new PositionSerializer(); }
    @Override public NoOpSerializer<Void> getEnumeratorCheckpointSerializer() { return new NoOpSerializer<>(); }

    /** splitId is the number of a reader's next batch. */
    record Position(String splitId) implements SourceSplit {}

    static class PositionSerializer implements SimpleVersionedSerializer<SourceSplit> {
        @Override public int getVersion() { return 1; }
        @Override public byte[] serialize(SourceSplit split) { return split.splitId().getBytes(); }
        @Override public SourceSplit deserialize(int version, byte[] bytes) { return new Position(new String(bytes)); }
    }

    static class NoOpEnumerator implements SplitEnumerator<SourceSplit, Void> {
        @Override public void start() {}
        @Override public void handleSplitRequest(int subtaskIndex, String hostname) {}
        @Override public void addSplitsBack(List<SourceSplit> splits, int subtaskIndex) {}
        @Override public void addReader(int subtaskIndex) {}
        @Override public Void snapshotState(long checkpointId) { return null; }
        @Override public void close() {}
    }

    static class NoOpSerializer<T> implements SimpleVersionedSerializer<T> {
        @Override public int getVersion() { return 1; }
        @Override public byte[] serialize(T value) { return new byte[0]; }
        @Override public T deserialize(int version, byte[] bytes) { return null; }
    }
}
