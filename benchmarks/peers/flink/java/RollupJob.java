import java.util.Arrays;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.Partitioner;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** Submits the job and prints its id. Arguments: restPort workloadPath consumerPort readerCount batchesPerWindow. */
public class RollupJob {
    public static void main(String[] args) throws Exception {
        String workloadPath = args[1];
        int consumerPort = Integer.parseInt(args[2]);
        int readerCount = Integer.parseInt(args[3]);
        int batchesPerWindow = Integer.parseInt(args[4]);
        var configuration = GlobalConfiguration.loadConfiguration();
        configuration.setString("execution.target", "remote");
        configuration.setString("high-availability.type", "none");
        configuration.setString("rest.port", args[0]);

        var environment = new StreamExecutionEnvironment(configuration);
        var source = new ReadingSource(workloadPath, environment.getParallelism(), batchesPerWindow);
        var summaryType = org.apache.flink.api.common.typeinfo.Types.POJO(Summary.class);
        Partitioner<Integer> partitioner = (subtaskIndex, subtaskCount) -> subtaskIndex;
        var summaries = environment
                .fromSource(source, WatermarkStrategy.noWatermarks(), "readings").setParallelism(readerCount)
                .partitionCustom(partitioner, batch -> batch.subtaskIndex)
                .transform("leaf", summaryType, new LeafStage(workloadPath))
                .global()
                .transform("root", summaryType, new RootStage(workloadPath)).setParallelism(1);
        int[] models = Arrays.stream(Workload.load(workloadPath).operators())
                .filter(Workload.Operator::isModel).mapToInt(Workload.Operator::index).toArray();
        if (models.length > 0) {
            summaries.filter(summary -> Arrays.binarySearch(models, summary.operatorIndex) >= 0).setParallelism(1)
                    .partitionCustom(partitioner, summary -> Arrays.binarySearch(models, summary.operatorIndex))
                    .transform("model", summaryType, new ModelStage(workloadPath)).setParallelism(models.length)
                    .sinkTo(new ConsumerSink(consumerPort)).setParallelism(models.length);
            summaries = summaries
                    .filter(summary -> Arrays.binarySearch(models, summary.operatorIndex) < 0).setParallelism(1);
        }
        summaries.sinkTo(new ConsumerSink(consumerPort)).setParallelism(1);
        System.out.println("JOB_ID " + environment.executeAsync("rollup").getJobID());
        System.exit(0);
    }
}
