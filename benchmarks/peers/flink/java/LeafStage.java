import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.InstantiationUtil;

/** Reduces raw readings into the leaves of the subtrees that are assigned to this subtask. */
class LeafStage extends Stage<Batch> {
    private transient int[] leafByPosition;
    private double[] values = new double[0];
    private transient OscillationDetector detector;
    private long committedCount;

    LeafStage(String workloadPath) {
        super(workloadPath);
    }

    @Override int getSubtaskIndex() {
        return getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
    }

    @Override public void open() {
        super.open();
        leafByPosition = new int[sourceCount];
        int position = 0;
        for (var operator : operators) {
            Arrays.fill(leafByPosition, position, position + operator.sources().length, operator.index());
            position += operator.sources().length;
        }
    }

    @Override public void initializeState(StateInitializationContext context) throws Exception {
        Workload workload = Workload.load(workloadPath);
        if (!workload.isStateful()) {
            return;
        }
        var leaves = Arrays.stream(workload.selectOperators(getSubtaskIndex()));
        detector = new OscillationDetector(leaves.mapToInt(operator -> operator.sources().length).sum());
        if (context.isRestored()) {
            var entries = RawState.readEntries(context).iterator();
            committedCount = ByteBuffer.wrap(entries.next()).getLong();
            windows = InstantiationUtil.deserializeObject(entries.next(), getClass().getClassLoader());
            while (entries.hasNext()) {
                var batch = new Batch();
                batch.runs = entries.next();
                batch.values = entries.next();
                detector.history.add(batch);
            }
        }
    }

    @Override public void snapshotState(StateSnapshotContext context) throws Exception {
        byte[] count = ByteBuffer.allocate(Long.BYTES).putLong(committedCount).array();
        var entries = new ArrayList<>(List.of(count, InstantiationUtil.serializeObject(windows)));
        for (Batch batch : detector.history) {
            entries.addAll(List.of(batch.runs, batch.values));
        }
        RawState.writeEntries(context, entries);
    }

    @Override void evaluateWindow(long timestampMs, WindowState window) {
        if (detector != null && operators.length > 0) {
            detector.commitWindow(window.batches());
            Summary summary = window.getSummary(operators[0].index());
            summary.committedCount = committedCount += Arrays.stream(window.sourceCounts()).sum();
            summary.amplitude = Workload.load(workloadPath).isOverdue(timestampMs) ? 0 : detector.findLargestAmplitude();
        }
        super.evaluateWindow(timestampMs, window);
    }

    @Override public void processElement(StreamRecord<Batch> record) {
        WindowState window = getWindow(record.getTimestamp());
        if (detector != null) {
            var batch = new Batch(); // Flink may reuse the record's object, but not its arrays.
            batch.runs = record.getValue().runs;
            batch.values = record.getValue().values;
            window.batches().add(batch);
        }
        var runs = ByteBuffer.wrap(record.getValue().runs).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
        var column = ByteBuffer.wrap(record.getValue().values).order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer();
        if (values.length < column.remaining()) {
            values = new double[column.remaining()];
        }
        column.get(values, 0, column.remaining());
        for (int start = 0; runs.hasRemaining(); ) {
            int position = runs.get();
            int readingCount = runs.get();
            if (readingCount > 0) {
                reduceRun(window, position, start, readingCount);
            }
            start += readingCount;
        }
    }

    private void reduceRun(WindowState window, int position, int start, int readingCount) {
        double sum = 0, min = values[start], max = values[start], m2 = 0;
        for (int index = start; index < start + readingCount; index++) {
            double value = values[index];
            sum += value;
            min = value < min ? value : min;
            max = value > max ? value : max;
        }
        double mean = sum / readingCount;
        for (int index = start; index < start + readingCount; index++) {
            m2 += (values[index] - mean) * (values[index] - mean);
        }
        window.getSummary(leafByPosition[position]).addStatistics(readingCount, sum, min, max, m2);
        window.sourceSums()[position] += sum;
        window.sourceCounts()[position] += readingCount;
    }
}
