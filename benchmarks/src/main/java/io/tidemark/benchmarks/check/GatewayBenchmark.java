package io.tidemark.benchmarks.check;

import com.sun.management.ThreadMXBean;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.GatewayListener;
import io.tidemark.protocol.HeapBuffer;
import io.tidemark.replication.Outbox;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Times a gateway on a segment of a {@link GatewayRecording}. One operation is one new order together with its share of
 * all other input: cancels, replaces, engine reports, marks and allocations. The secondary result {@code check} is the
 * part from a new order's arrival to its event and its message to the engine.
 *
 * <p>A segment can be applied only once, so each iteration has its own gateway.
 */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = GatewayBenchmark.WARMUP_ITERATION_COUNT)
@Measurement(iterations = GatewayBenchmark.ITERATION_COUNT)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the set-up method.
public class GatewayBenchmark {
    static final int SEGMENT_ORDER_COUNT = 100_000;
    static final int WARMUP_ITERATION_COUNT = 2;
    static final int ITERATION_COUNT = 8;
    private static final long JIT_WARMUP_NS = TimeUnit.SECONDS.toNanos(3);
    private static final int OUTPUT_RING_LENGTH = 1 << 18;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    public enum Segment {
        /** The open, where slices are derived on first use and the order pool grows. */
        FIRST,
        LAST
    }

    @Param("")
    public String recordingDirectory;

    @Param
    public Segment segment;

    private final Queue<Gateway> gateways = new ArrayDeque<>();
    private final HeapBuffer outputRing = new HeapBuffer(new byte[2 * OUTPUT_RING_LENGTH]);
    private InputLog entries;
    private int startOffset;
    private int endOffset;
    private int outputOffset;

    @Setup
    public void prepareGateways() throws IOException {
        GatewayRecording recording = GatewayRecording.readFrom(Path.of(recordingDirectory));
        entries = recording.entries();
        startOffset = segment == Segment.FIRST ? 0 : recording.lastSegmentStart();
        endOffset = segment == Segment.FIRST ? recording.firstSegmentEnd() : entries.getLength();
        Supplier<Gateway> factory = createGatewayFactory(recording);
        for (long startNs = System.nanoTime(); System.nanoTime() - startNs < JIT_WARMUP_NS; ) {
            entries.applyEntries(factory.get(), 0, entries.getLength());
        }
        while (gateways.size() < WARMUP_ITERATION_COUNT + ITERATION_COUNT) {
            Gateway gateway = factory.get();
            entries.applyEntries(gateway, 0, startOffset);
            gateways.add(gateway);
        }
        System.gc();
    }

    @Benchmark
    @OperationsPerInvocation(SEGMENT_ORDER_COUNT)
    public long applyOrders() {
        Gateway gateway = gateways.remove();
        long startByteCount = THREADS.getCurrentThreadAllocatedBytes();
        long checkTimeNs = entries.applyEntries(gateway, startOffset, endOffset);
        CheckProfiler.recordIteration(checkTimeNs, THREADS.getCurrentThreadAllocatedBytes() - startByteCount);
        return gateway.getEventPosition();
    }

    private Supplier<Gateway> createGatewayFactory(GatewayRecording recording) {
        var factory = new StateMachineFactory(recording.exchange());
        Outbox outbox = new ResponsiveOutbox((group, buffer, offset, length) -> copyOutput(buffer, offset, length));
        GatewayListener listener = (position, member, buffer, offset, length) -> copyOutput(buffer, offset, length);
        return () -> (Gateway) factory.createStateMachine(recording.gateway(), outbox, listener);
    }

    /** Copies each message and event once, as a node's channels and event ring do. */
    private void copyOutput(DirectBuffer buffer, int offset, int length) {
        outputRing.putBytes(outputOffset, buffer, offset, length);
        outputOffset = (outputOffset + length) & (OUTPUT_RING_LENGTH - 1);
    }
}
