package io.tidemark.replication;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.log.wal.WalWriter;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** A replica's only sources of non-determinism, real or simulated. */
public record NodeEnvironment(
        NanoClock clock,
        EpochMicroClock wallClock,
        Network network,
        Disk disk,
        RandomGenerator random,
        @Nullable WalWriter walWriter) {
    /** For a replica that syncs its own files. */
    public NodeEnvironment(
            NanoClock clock, EpochMicroClock wallClock, Network network, Disk disk, RandomGenerator random) {
        this(clock, wallClock, network, disk, random, null);
    }
}
