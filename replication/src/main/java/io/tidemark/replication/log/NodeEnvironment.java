package io.tidemark.replication.log;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.log.wal.WalWriter;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;

/**
 * A replica's only sources of non-determinism, real or simulated.
 *
 * @param threadCpuClock the CPU time that the calling thread has used
 */
public record NodeEnvironment(
        NanoClock clock,
        EpochMicroClock wallClock,
        Network network,
        Disk disk,
        RandomGenerator random,
        NanoClock threadCpuClock,
        WalWriter walWriter) {}
