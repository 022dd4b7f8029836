package io.tidemark.ledger.lease;

import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.PeerProbeEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;

/**
 * Tells a slow gateway from a lost one. Leases stop while a channel is unresponsive, which under load can last although both groups
 * run. An acknowledgement or the response to a probe shows that the gateway commits, and that both directions work.
 */
final class GatewayLiveness {
    private final Shard shard;

    /** By gateway, as of the previous entry. */
    private final long[] acknowledgedPositions;

    /** The gateways with an unanswered probe. They get no further one, which bounds the backlogs of their channels. */
    private final BitSet probedGateways = new BitSet();

    GatewayLiveness(Shard shard) {
        this.shard = shard;
        acknowledgedPositions = new long[shard.layout.gatewayCount()];
    }

    /** Returns whether {@code gateway} has acknowledged messages since the previous call. */
    boolean pollProgress(int gateway) {
        long previousPosition = acknowledgedPositions[gateway];
        acknowledgedPositions[gateway] = shard.outbox.getAcknowledgedPosition(gateway);
        return acknowledgedPositions[gateway] > previousPosition;
    }

    /** A log omits small acknowledgements while more messages wait, so progress alone does not suffice. */
    void sendProbe(int gateway) {
        if (!probedGateways.get(gateway)) {
            probedGateways.set(gateway);
            shard.writer.send(
                    gateway, shard.writer.begin(new PeerProbeEncoder()).outageNs(0));
        }
    }

    void onReport(int gateway) {
        probedGateways.clear(gateway);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, acknowledgedPositions);
        Snapshots.writeBits(output, probedGateways);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, acknowledgedPositions);
        Snapshots.readBits(input, probedGateways);
    }
}
