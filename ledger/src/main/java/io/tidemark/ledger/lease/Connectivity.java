package io.tidemark.ledger.lease;

import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.wire.PeerProbeEncoder;
import io.tidemark.protocol.wire.PeerReportDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Probes a shard's peers, to decide whether missing lease requests are the fault of the gateways or of this shard. A
 * shard that is connected to at least half of the gateways is never at fault.
 */
final class Connectivity {

    private static final long PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final Shard shard;
    private long nextProbeNs;

    Connectivity(Shard shard) {
        this.shard = shard;
    }

    /** Asks every other group whether it kept running during this shard's outage of {@code outageNs}. */
    void sendOutageProbes(long outageNs) {
        for (int group = 0; group < shard.layout.getGroupCount(); group++) {
            sendProbe(group, outageNs);
        }
    }

    /** Probes the engines and shards. An unresponsive one gets no probe, which bounds the backlog of its channel. */
    void sendDueProbes() {
        if (shard.getNowNs() < nextProbeNs) {
            return;
        }
        nextProbeNs = shard.getNowNs() + PROBE_INTERVAL_NS;
        for (int group = shard.layout.gatewayCount(); group < shard.layout.getGroupCount(); group++) {
            if (shard.outbox.isResponsive(group)) {
                sendProbe(group, 0);
            }
        }
    }

    /** Returns whether most gateways and most engines are unreachable. */
    boolean isCutOff(int connectedGatewayCount) {
        return 2 * connectedGatewayCount < shard.layout.gatewayCount()
                && 2 * countResponsiveEngines() < shard.layout.engineCount();
    }

    /** Returns whether most of the gateways that are connected to the sender of {@code report} are unreachable. */
    boolean isCutOff(int connectedGatewayCount, PeerReportDecoder report) {
        return 2 * connectedGatewayCount < report.connectedGatewayCount();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextProbeNs);
    }

    void readSnapshot(DataInput input) throws IOException {
        nextProbeNs = input.readLong();
    }

    private long countResponsiveEngines() {
        return shard.layout
                .listGroups(Role.ENGINE)
                .filter(shard.outbox::isResponsive)
                .count();
    }

    private void sendProbe(int group, long outageNs) {
        if (group != shard.layout.getShardGroup(shard.index)) {
            shard.writer.send(group, shard.writer.begin(new PeerProbeEncoder()).outageNs(outageNs));
        }
    }
}
