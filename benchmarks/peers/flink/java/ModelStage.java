import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** One area model for each subtask. It has no load time, as if every TaskManager had preloaded every model. */
class ModelStage extends AbstractStreamOperator<Summary> implements OneInputStreamOperator<Summary, Summary> {
    private static final int STATE_BYTES = 8_000_000;

    private final String workloadPath;
    private transient byte[] weights;

    ModelStage(String workloadPath) {
        this.workloadPath = workloadPath;
    }

    @Override public void initializeState(StateInitializationContext context) throws Exception {
        weights = context.isRestored() ? RawState.readEntries(context).get(0) : new byte[STATE_BYTES];
    }

    @Override public void snapshotState(StateSnapshotContext context) throws Exception {
        RawState.writeEntries(context, List.of(weights));
    }

    @Override public void processElement(StreamRecord<Summary> record) {
        var buffer = ByteBuffer.wrap(weights);
        record.getValue().committedCount = buffer.getLong(0) + record.getValue().count;
        buffer.putLong(0, record.getValue().committedCount);
        Workload workload = Workload.load(workloadPath);
        if (!workload.isOverdue(record.getTimestamp())) {
            var threads = ManagementFactory.getThreadMXBean();
            long endNs = threads.getCurrentThreadCpuTime() + workload.modelCpuMs() * 1_000_000L;
            while (threads.getCurrentThreadCpuTime() < endNs) {
                for (int index = Long.BYTES; index < 50_000; index++) {
                    weights[index] += weights[index - 1];
                }
            }
            output.collect(record);
        }
    }
}
