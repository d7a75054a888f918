/** Raw readings for one leaf subtask in columnar form, grouped by source. */
public class Batch implements java.io.Serializable {
    public int subtaskIndex;
    /** Little-endian int32 pairs: a source's position among the subtask's sources, and its reading count. */
    public byte[] runs;
    /** Little-endian float64 values. Flink copies a byte[] in bulk but serializes a double[] per element. */
    public byte[] values;
}
