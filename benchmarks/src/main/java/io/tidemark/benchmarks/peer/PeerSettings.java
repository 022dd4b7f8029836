package io.tidemark.benchmarks.peer;

import io.aeron.CommonContext;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.YieldingIdleStrategy;
import picocli.CommandLine.Option;

/** Aeron's tuning, for members and the client alike. journal/reference-systems.md has the measurements. */
final class PeerSettings {
    private static final int SOCKET_BUFFER_LENGTH = 4 << 20;
    private static final int WINDOW_LENGTH = 1 << 20;

    @Option(
            names = "--mtu",
            paramLabel = "N",
            description = "Largest UDP payload of requests, answers and the log, in bytes.")
    int mtuLength = 8192;

    @Option(names = "--term-length", paramLabel = "SIZE", description = "Length of their term buffers.")
    String termLength = "16m";

    @Option(
            names = "--max-park-us",
            paramLabel = "N",
            description = "Longest park of an idle thread in microseconds; 0 yields instead.")
    long maxParkUs = 50;

    @Option(names = "--driver-threading", paramLabel = "MODE", description = "SHARED, SHARED_NETWORK or DEDICATED.")
    ThreadingMode driverThreading = ThreadingMode.SHARED;

    @Option(
            names = "--client-host",
            paramLabel = "HOST",
            description = "The address at which the members reach the replay.")
    String clientHost = "127.0.0.1";

    /** Only these channels get the MTU, because the term buffers of the control channels allow at most 8 KiB. */
    String formatDataChannel() {
        return "aeron:udp?mtu=" + mtuLength + "|term-length=" + termLength;
    }

    IdleStrategy createIdleStrategy() {
        if (maxParkUs == 0) {
            return YieldingIdleStrategy.INSTANCE;
        }
        return new BackoffIdleStrategy(
                BackoffIdleStrategy.DEFAULT_MAX_SPINS,
                BackoffIdleStrategy.DEFAULT_MAX_YIELDS,
                BackoffIdleStrategy.DEFAULT_MIN_PARK_PERIOD_NS,
                TimeUnit.MICROSECONDS.toNanos(maxParkUs));
    }

    /** The driver's buffers are in shared memory, and are deleted when it closes. */
    MediaDriver.Context createDriverContext() {
        return new MediaDriver.Context()
                .aeronDirectoryName(CommonContext.generateRandomDirName())
                .dirDeleteOnShutdown(true)
                .termBufferSparseFile(false)
                .threadingMode(driverThreading)
                .sharedIdleStrategy(createIdleStrategy())
                .sharedNetworkIdleStrategy(createIdleStrategy())
                .senderIdleStrategy(createIdleStrategy())
                .receiverIdleStrategy(createIdleStrategy())
                .socketSndbufLength(SOCKET_BUFFER_LENGTH)
                .socketRcvbufLength(SOCKET_BUFFER_LENGTH)
                .initialWindowLength(WINDOW_LENGTH);
    }
}
