import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The pipeline as encoded by workload.py. Operators are in topological order. */
record Workload(int windowMs, int deadlineMs, int modelCpuMs, int[] readingCounts, Workload.Operator[] operators) {
    /** The subtaskIndex of the operators that run in the final, non-parallel stage. */
    static final int ROOT_STAGE = -1;

    private static final Map<String, Workload> CACHE = new ConcurrentHashMap<>();

    /** isEmitted is true if the operator's summary leaves its stage, for the root stage or the sink. */
    record Operator(
            int index, int subtaskIndex, boolean isAnomaly, boolean isModel, boolean isEmitted, int[] sources, int[] inputs) {}

    /** Parses the file once per JVM, so that a task restart does not parse it again. */
    static Workload load(String path) {
        return CACHE.computeIfAbsent(path, Workload::parseFile);
    }

    /** A pipeline with models also has a detector on every source. */
    boolean isStateful() {
        return modelCpuMs > 0;
    }

    /** The replay after a restart commits such a window without evaluating it. */
    boolean isOverdue(long timestampMs) {
        return System.currentTimeMillis() > timestampMs + deadlineMs;
    }

    Operator[] selectOperators(int subtaskIndex) {
        return Arrays.stream(operators).filter(operator -> operator.subtaskIndex == subtaskIndex).toArray(Operator[]::new);
    }

    private static Workload parseFile(String path) {
        IntBuffer buffer;
        try {
            buffer = ByteBuffer.wrap(Files.readAllBytes(Path.of(path))).asIntBuffer();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        var workload = new Workload(
                buffer.get(), buffer.get(), buffer.get(), readArray(buffer), new Operator[buffer.get()]);
        Arrays.setAll(workload.operators, index -> new Operator(
                index, buffer.get(), buffer.get() != 0, buffer.get() != 0, buffer.get() != 0,
                readArray(buffer), readArray(buffer)));
        return workload;
    }

    private static int[] readArray(IntBuffer buffer) {
        int[] array = new int[buffer.get()];
        buffer.get(array);
        return array;
    }
}
