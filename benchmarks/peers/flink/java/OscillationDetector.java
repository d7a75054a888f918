import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/** Keeps the last minute of one subtask's raw readings, and transforms each source's series in every window. */
class OscillationDetector {
    private static final int HISTORY_WINDOW_COUNT = 60, BIN_COUNT = 512, MIN_FREQUENCY = 6, MAX_FREQUENCY = 150;
    private static final double[] COSINES = new double[BIN_COUNT], SINES = new double[BIN_COUNT];

    static {
        Arrays.setAll(COSINES, index -> Math.cos(2 * Math.PI * index / BIN_COUNT));
        Arrays.setAll(SINES, index -> -Math.sin(2 * Math.PI * index / BIN_COUNT));
    }

    final ArrayDeque<Batch> history = new ArrayDeque<>();
    private final int sourceCount;
    private final double[] sums;
    private final int[] counts;

    OscillationDetector(int sourceCount) {
        this.sourceCount = sourceCount;
        sums = new double[sourceCount * BIN_COUNT];
        counts = new int[sums.length];
    }

    /** The first window fills the whole history, so that the state has its full size without a minute of warm-up. */
    void commitWindow(List<Batch> batches) {
        do {
            history.addAll(batches);
        } while (history.size() < HISTORY_WINDOW_COUNT * batches.size());
        while (history.size() > HISTORY_WINDOW_COUNT * batches.size()) {
            history.removeFirst();
        }
    }

    double findLargestAmplitude() {
        fillBins();
        double largestPower = 0;
        double[] real = new double[BIN_COUNT], imaginary = new double[BIN_COUNT];
        for (int start = 0; start < sourceCount * BIN_COUNT; start += BIN_COUNT) {
            for (int bin = 0; bin < BIN_COUNT; bin++) {
                real[Integer.reverse(bin) >>> 23] = sums[start + bin] / Math.max(counts[start + bin], 1);
            }
            Arrays.fill(imaginary, 0);
            transformSeries(real, imaginary);
            for (int bin = MIN_FREQUENCY; bin <= MAX_FREQUENCY; bin++) {
                largestPower = Math.max(largestPower, real[bin] * real[bin] + imaginary[bin] * imaginary[bin]);
            }
        }
        return 2 * Math.sqrt(largestPower) / BIN_COUNT;
    }

    /** A radix-2 FFT in place, of a series in bit-reversed order. */
    private static void transformSeries(double[] real, double[] imaginary) {
        for (int half = 1; half < BIN_COUNT; half *= 2) {
            for (int offset = 0; offset < half; offset++) {
                double cosine = COSINES[offset * BIN_COUNT / 2 / half], sine = SINES[offset * BIN_COUNT / 2 / half];
                for (int low = offset, high = low + half; low < BIN_COUNT; low += 2 * half, high += 2 * half) {
                    double productReal = cosine * real[high] - sine * imaginary[high];
                    double productImaginary = cosine * imaginary[high] + sine * real[high];
                    real[high] = real[low] - productReal;
                    imaginary[high] = imaginary[low] - productImaginary;
                    real[low] += productReal;
                    imaginary[low] += productImaginary;
                }
            }
        }
    }

    private void fillBins() {
        Arrays.fill(sums, 0);
        Arrays.fill(counts, 0);
        double binsPerBatch = (double) BIN_COUNT / history.size(), firstBin = 0;
        for (Batch batch : history) {
            int[] runs = new int[batch.runs.length / Integer.BYTES];
            double[] values = new double[batch.values.length / Double.BYTES];
            ByteBuffer.wrap(batch.runs).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().get(runs);
            ByteBuffer.wrap(batch.values).order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer().get(values);
            for (int run = 0, offset = 0; run < runs.length; run += 2) {
                double bin = runs[run] * BIN_COUNT + firstBin, step = binsPerBatch / runs[run + 1];
                for (int end = offset + runs[run + 1]; offset < end; offset++, bin += step) {
                    sums[(int) bin] += values[offset];
                    counts[(int) bin]++;
                }
            }
            firstBin += binsPerBatch;
        }
    }
}
