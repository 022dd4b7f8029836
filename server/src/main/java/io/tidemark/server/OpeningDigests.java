package io.tidemark.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.user.Tokens;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.directory.DataDirectoryLock;
import io.tidemark.upgrade.FrozenRelease;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The hashes, one for each release, of everything besides the log on which the nodes of a cluster must agree. */
final class OpeningDigests {
    private final Topology topology;
    private final MessageDigest exchangeDigest = Tokens.createSha256();

    /** Reads the exchange file, once. */
    OpeningDigests(Topology topology) throws IOException {
        this.topology = topology;
        Files.copy(topology.exchangeFile(), new DigestOutputStream(OutputStream.nullOutputStream(), exchangeDigest));
    }

    long computeDigest(int stateMachineVersion) {
        List<Object> sharedSettings = List.of(
                stateMachineVersion,
                topology.layout().shardCount(),
                topology.tuning().getText(Setting.PARK_TIMEOUT_MS));
        try {
            var digest = (MessageDigest) exchangeDigest.clone();
            return ByteBuffer.wrap(digest.digest(sharedSettings.toString().getBytes(UTF_8)))
                    .getLong();
        } catch (CloneNotSupportedException error) {
            throw new IllegalStateException(
                    "the SHA-256 of " + exchangeDigest.getProvider() + " cannot be copied", error);
        }
    }

    /** Locks the data directory of {@code replica}, and refuses one with other opening data. */
    DataDirectoryLock lockDataDirectory(ReplicaDefinition replica) throws IOException {
        List<String> previousOwners = new ArrayList<>();
        for (FrozenRelease release : FrozenRelease.values()) {
            int version = release.getStateMachineVersion();
            previousOwners.add(describeOwner(replica, version) + version);
            // Up to release 0.4.0, a locale with other digits recorded the version like this.
            previousOwners.add(describeOwner(replica, version) + "?");
        }
        int version = NodeSettings.STATE_MACHINE_VERSION;
        return new DataDirectoryLock(
                replica.dataDirectory(), describeOwner(replica, version) + version, previousOwners);
    }

    /** Returns the line with which a release marks a data directory, up to its version. */
    private String describeOwner(ReplicaDefinition replica, int stateMachineVersion) {
        return String.format(
                Locale.ROOT,
                "node %s of cluster %016x with opening digest %016x and state machine version ",
                replica.name(),
                topology.clusterId(),
                computeDigest(stateMachineVersion));
    }
}
