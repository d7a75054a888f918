/** An exponentially weighted baseline for each input of an anomaly operator. A task restart resets it. */
class Classifier {
    private static final int WARMUP_WINDOW_COUNT = 20;
    private static final double THRESHOLD_SIGMAS = 5;

    private final int[] windowCounts;
    private final double[] means;
    private final double[] variances;

    Classifier(int inputCount) {
        windowCounts = new int[inputCount];
        means = new double[inputCount];
        variances = new double[inputCount];
    }

    /** Scores value against the baseline of inputIndex, then updates that baseline. */
    boolean detectAnomaly(int inputIndex, double value) {
        double deviation = value - means[inputIndex];
        boolean isAnomalous = windowCounts[inputIndex] >= WARMUP_WINDOW_COUNT
                && Math.abs(deviation) > THRESHOLD_SIGMAS * Math.sqrt(variances[inputIndex]);
        double weight = 1.0 / Math.min(++windowCounts[inputIndex], WARMUP_WINDOW_COUNT);
        means[inputIndex] += weight * deviation;
        variances[inputIndex] = (1 - weight) * (variances[inputIndex] + weight * deviation * deviation);
        return isAnomalous;
    }
}
