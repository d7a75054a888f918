import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** Runs the operators above the leaf stage's subtrees: the top of the tree and the classifiers. */
class RootStage extends Stage<Summary> {
    RootStage(String workloadPath) {
        super(workloadPath);
    }

    @Override int getSubtaskIndex() {
        return Workload.ROOT_STAGE;
    }

    @Override public void processElement(StreamRecord<Summary> record) {
        getWindow(record.getTimestamp()).getSummary(record.getValue().operatorIndex).addSummary(record.getValue());
    }
}
