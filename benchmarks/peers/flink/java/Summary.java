/** One operator's aggregate for one window. The coverage bitmap omits the words below firstWordIndex. */
public class Summary implements java.io.Serializable {
    public int operatorIndex;
    public long count;
    public double sum;
    public double min = Double.POSITIVE_INFINITY;
    public double max = Double.NEGATIVE_INFINITY;
    /** The sum of squared deviations from the mean. */
    public double m2;
    /** The sum of the covered sources' means. */
    public double total;
    public int anomalyCount;
    /** The largest that the detectors found. */
    public double amplitude;
    /** The readings that the states behind this result have received since the job's submission. */
    public long committedCount;
    public int firstWordIndex;
    public long[] words = new long[0];

    void addStatistics(long otherCount, double otherSum, double otherMin, double otherMax, double otherM2) {
        if (count > 0) {
            double meanDifference = otherSum / otherCount - sum / count;
            m2 += meanDifference * meanDifference * count * otherCount / (count + otherCount);
        }
        m2 += otherM2;
        count += otherCount;
        sum += otherSum;
        min = Math.min(min, otherMin);
        max = Math.max(max, otherMax);
    }

    void addSource(int sourceIndex, double sourceMean) {
        total += sourceMean;
        int wordIndex = sourceIndex / Long.SIZE;
        ensureWordRange(wordIndex, wordIndex + 1);
        words[wordIndex - firstWordIndex] |= 1L << (sourceIndex % Long.SIZE);
    }

    void addSummary(Summary other) {
        addStatistics(other.count, other.sum, other.min, other.max, other.m2);
        total += other.total;
        amplitude = Math.max(amplitude, other.amplitude);
        committedCount += other.committedCount;
        ensureWordRange(other.firstWordIndex, other.firstWordIndex + other.words.length);
        for (int index = 0; index < other.words.length; index++) {
            words[other.firstWordIndex - firstWordIndex + index] |= other.words[index];
        }
    }

    /** Grows the bitmap to include the word indexes [start, end). */
    private void ensureWordRange(int start, int end) {
        if (words.length == 0) {
            firstWordIndex = start;
        }
        int newStart = Math.min(start, firstWordIndex);
        int newLength = Math.max(end, firstWordIndex + words.length) - newStart;
        if (newLength > words.length) {
            long[] newWords = new long[newLength];
            System.arraycopy(words, 0, newWords, firstWordIndex - newStart, words.length);
            words = newWords;
            firstWordIndex = newStart;
        }
    }
}
