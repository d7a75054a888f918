import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** Runs many pipeline operators in one Flink task, and evaluates them when the watermark ends a window. */
abstract class Stage<T> extends AbstractStreamOperator<Summary> implements OneInputStreamOperator<T, Summary> {
    protected final String workloadPath;
    protected TreeMap<Long, WindowState> windows = new TreeMap<>();
    private transient Map<Integer, Classifier> classifiers;
    protected transient Workload.Operator[] operators;
    protected transient int sourceCount;

    /** The arrays are indexed by a source's position among this subtask's sources. */
    record WindowState(Map<Integer, Summary> summaries, double[] sourceSums, int[] sourceCounts, List<Batch> batches)
            implements Serializable {
        Summary getSummary(int operatorIndex) {
            return summaries.computeIfAbsent(operatorIndex, key -> new Summary());
        }
    }

    Stage(String workloadPath) {
        this.workloadPath = workloadPath;
    }

    abstract int getSubtaskIndex();

    @Override public void open() {
        classifiers = new HashMap<>();
        operators = Workload.load(workloadPath).selectOperators(getSubtaskIndex());
        for (var operator : operators) {
            sourceCount += operator.sources().length;
            if (operator.isAnomaly()) {
                classifiers.put(operator.index(), new Classifier(operator.inputs().length));
            }
        }
    }

    WindowState getWindow(long timestampMs) {
        return windows.computeIfAbsent(timestampMs, key -> new WindowState(
                new HashMap<>(), new double[sourceCount], new int[sourceCount], new ArrayList<>()));
    }

    @Override public void processWatermark(Watermark watermark) throws Exception {
        while (!windows.isEmpty() && windows.firstKey() <= watermark.getTimestamp()) {
            var entry = windows.pollFirstEntry();
            evaluateWindow(entry.getKey(), entry.getValue());
        }
        super.processWatermark(watermark);
    }

    void evaluateWindow(long timestampMs, WindowState window) {
        int position = 0;
        for (var operator : operators) {
            Summary summary = window.getSummary(operator.index());
            summary.operatorIndex = operator.index();
            for (int sourceIndex : operator.sources()) {
                if (window.sourceCounts[position] > 0) {
                    summary.addSource(sourceIndex, window.sourceSums[position] / window.sourceCounts[position]);
                }
                position++;
            }
            for (int inputIndex = 0; inputIndex < operator.inputs().length; inputIndex++) {
                Summary input = window.getSummary(operator.inputs()[inputIndex]);
                if (input.count == 0) {
                    continue;
                }
                summary.addSummary(input);
                if (operator.isAnomaly()
                        && classifiers.get(operator.index()).detectAnomaly(inputIndex, input.sum / input.count)) {
                    summary.anomalyCount++;
                }
            }
            if (operator.isEmitted() && summary.count > 0) {
                output.collect(new StreamRecord<>(summary, timestampMs));
            }
        }
    }
}
