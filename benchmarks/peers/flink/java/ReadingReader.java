import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.source.*;
import org.apache.flink.core.io.InputStatus;

/**
 * Emits each window as batchesPerWindow batches per leaf subtask, never ahead of the wall clock, and a
 * watermark at the window's end. After a restart it replays every window whose deadline has not passed, or
 * with checkpoints, everything after the last one.
 */
class ReadingReader implements SourceReader<Batch, SourceSplit> {
    private final Workload workload;
    private final int batchesPerWindow;
    /** Null for the subtasks that another reader feeds. */
    private final int[][] sourcesBySubtask;
    private double[] valueBuffer = new double[0];
    private long windowIndex;
    private int batchIndex;

    ReadingReader(ReadingSource source, int readerIndex, int readerCount) {
        workload = Workload.load(source.workloadPath());
        batchesPerWindow = source.batchesPerWindow();
        sourcesBySubtask = new int[source.subtaskCount()][];
        for (int index = readerIndex; index < sourcesBySubtask.length; index += readerCount) {
            sourcesBySubtask[index] = Arrays.stream(workload.selectOperators(index))
                    .flatMapToInt(operator -> Arrays.stream(operator.sources())).toArray();
        }
        windowIndex = (System.currentTimeMillis() - workload.deadlineMs()) / workload.windowMs();
    }

    @Override public InputStatus pollNext(ReaderOutput<Batch> output) {
        if (getDelayMs() > 0) {
            return InputStatus.NOTHING_AVAILABLE;
        }
        long timestampMs = (windowIndex + 1) * workload.windowMs() - 1;
        for (int index = 0; index < sourcesBySubtask.length; index++) {
            if (sourcesBySubtask[index] != null) {
                output.collect(generateBatch(index), timestampMs);
            }
        }
        if (++batchIndex == batchesPerWindow) {
            output.emitWatermark(new Watermark(timestampMs));
            batchIndex = 0;
            windowIndex++;
        }
        return InputStatus.MORE_AVAILABLE;
    }

    private long getDelayMs() {
        long batchEndMs = (windowIndex * batchesPerWindow + batchIndex + 1) * workload.windowMs() / batchesPerWindow;
        return batchEndMs - System.currentTimeMillis();
    }

    /** The value formula must match generate_values in verification.py. */
    private Batch generateBatch(int subtaskIndex) {
        int[] sources = sourcesBySubtask[subtaskIndex];
        int[] runs = new int[2 * sources.length];
        int valueCount = 0;
        for (int position = 0; position < sources.length; position++) {
            int readingCount = workload.readingCounts()[sources[position]];
            int start = readingCount * batchIndex / batchesPerWindow;
            int end = readingCount * (batchIndex + 1) / batchesPerWindow;
            runs[2 * position] = position;
            runs[2 * position + 1] = end - start;
            if (valueCount + end - start > valueBuffer.length) {
                valueBuffer = Arrays.copyOf(valueBuffer, 2 * (valueCount + end - start));
            }
            int seed = sources[position] * 7919 + (int) windowIndex * 104729;
            for (int index = start; index < end; index++) {
                valueBuffer[valueCount++] = ((seed + index) * 0x9E3779B1 >>> 8) * 0x1p-14;
            }
        }
        var batch = new Batch();
        batch.subtaskIndex = subtaskIndex;
        batch.runs = new byte[runs.length * Integer.BYTES];
        batch.values = new byte[valueCount * Double.BYTES];
        ByteBuffer.wrap(batch.runs).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(runs);
        ByteBuffer.wrap(batch.values).order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer().put(valueBuffer, 0, valueCount);
        return batch;
    }

    @Override public CompletableFuture<Void> isAvailable() {
        return new CompletableFuture<Void>().completeOnTimeout(null, getDelayMs(), TimeUnit.MILLISECONDS);
    }

    @Override public List<SourceSplit> snapshotState(long checkpointId) {
        return List.of(new ReadingSource.Position(Long.toString(windowIndex * batchesPerWindow + batchIndex)));
    }

    @Override public void addSplits(List<SourceSplit> splits) {
        long position = Long.parseLong(splits.get(0).splitId());
        windowIndex = position / batchesPerWindow;
        batchIndex = (int) (position % batchesPerWindow);
    }

    @Override public void start() {}
    @Override public void notifyNoMoreSplits() {}
    @Override public void close() {}
}
