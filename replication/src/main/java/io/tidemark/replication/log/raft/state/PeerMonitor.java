package io.tidemark.replication.log.raft.state;

import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.raft.wire.ProbeDecoder;
import io.tidemark.replication.log.raft.wire.ProbeEncoder;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Exchanges one probe per round with each peer, in every role. A probe echoes the peer's latest timestamp, as in NTP, and reports
 * the sender's delays. Each replica so learns all three round trips of the group, and can attribute a slow network to one host.
 */
public final class PeerMonitor {
    public static final long MEAN_ROUND_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The minimum of these samples excludes the time for which a busy or paced loop leaves a probe unread. */
    private static final int ROUND_TRIP_SAMPLE_COUNT = 5;

    private static final long MAX_REPORT_AGE_NS = 4 * MEAN_ROUND_NS;

    private final RaftContext context;
    private final LocalDelays localDelays;

    private final long nonce;
    private final ProbeEncoder encoder = new ProbeEncoder();
    private final Peer[] peers = new Peer[ReplicaIds.REPLICA_COUNT];
    private long nextRoundNs;

    public PeerMonitor(RaftContext context, LocalDelays localDelays, long nowNs) {
        this.context = context;
        this.localDelays = localDelays;

        nonce = context.random.nextLong();
        nextRoundNs = nowNs;
        Arrays.setAll(peers, replica -> new Peer());
    }

    public long getNextRoundNs() {
        return nextRoundNs;
    }

    public void runRound(boolean isCommitStalled, long nowNs) {
        localDelays.endRound(nextRoundNs, nowNs);
        context.clockSkew.endRound(nowNs);
        // A fixed interval could always miss the periodic stalls of a CPU quota.
        nextRoundNs = nowNs + MEAN_ROUND_NS / 2 + context.random.nextLong(MEAN_ROUND_NS);
        long localDelayNs = localDelays.computeDelayNs();
        for (int replica : context.peers) {
            Peer peer = peers[replica];
            context.sender
                    .beginMessage(encoder)
                    .nonce(nonce)
                    .sendTimeNs(nowNs)
                    .echoNonce(peer.nonce)
                    .echoTimeNs(peer.sendTimeNs)
                    .echoDelayNs(nowNs - peer.receiveTimeNs)
                    .thirdRoundTripNs(getRoundTripNs(context.getThirdReplica(replica)))
                    .thirdSilenceNs(peers[context.getThirdReplica(replica)].computeSilenceNs(nowNs))
                    .localDelayNs(localDelayNs)
                    .wallTimeUs(context.clockSkew.getWallTimeUs())
                    .flags()
                    .clear()
                    .commitStalled(isCommitStalled)
                    .declinesLeadership(context.history.declinesLeadership(nowNs) || context.clockSkew.isSkewed());
            context.termClock.encodeOwnTerm(encoder, nowNs);
            context.sender.queueMessage(replica);
        }
    }

    public void onProbe(int replica, ProbeDecoder probe, long nowNs) {
        Peer peer = peers[replica];
        peer.hasReported = true;
        peer.nonce = probe.nonce();
        peer.sendTimeNs = probe.sendTimeNs();
        peer.receiveTimeNs = nowNs;
        peer.thirdRoundTripNs = probe.thirdRoundTripNs();
        peer.thirdSilenceNs = probe.thirdSilenceNs();
        peer.isCommitStalled = probe.flags().commitStalled();
        peer.localDelayNs = probe.localDelayNs();
        peer.declinesLeadership = probe.flags().declinesLeadership();
        // The clock of an earlier process had another origin.
        if (probe.echoNonce() == nonce) {
            peer.echoTimeNs = probe.echoTimeNs();
            long roundTripNs = nowNs - probe.echoTimeNs() - probe.echoDelayNs();
            peer.roundTrips.addSample(roundTripNs);
            context.clockSkew.addSample(replica, probe.wallTimeUs(), roundTripNs, nowNs);
            context.termClock.onProbe(probe);
        }
    }

    public boolean hasRecentReport(int replica, long nowNs) {
        Peer peer = peers[replica];
        return peer.hasReported && nowNs - peer.receiveTimeNs < MAX_REPORT_AGE_NS;
    }

    /** Returns for how long the other peer has had no response from {@code replica}, as of its latest probe. */
    public long getReportedSilenceNs(int replica) {
        return peers[context.getThirdReplica(replica)].thirdSilenceNs;
    }

    public boolean isCommitStalled(int leader) {
        return peers[leader].isCommitStalled;
    }

    /** Returns the sum of the disk, CPU and network delays of any replica. */
    public long computeDelayNs(int replica, long nowNs) {
        long localDelayNs = replica == context.self ? localDelays.computeDelayNs() : peers[replica].localDelayNs;
        return localDelayNs + computeNetworkDelayNs(replica, nowNs);
    }

    public long computeOwnWorkDelayNs() {
        return localDelays.computeOwnWorkDelayNs();
    }

    public boolean declinesLeadership(int replica) {
        return peers[replica].declinesLeadership;
    }

    /** Returns the shorter of the two round trips of {@code replica}. Two replicas alone cannot tell which of them is slow. */
    private long computeNetworkDelayNs(int replica, long nowNs) {
        int first = context.peers[0];
        int second = context.peers[1];
        if (!hasRecentReport(first, nowNs) || !hasRecentReport(second, nowNs)) {
            return 0;
        }
        return replica == context.self
                ? Math.min(getRoundTripNs(first), getRoundTripNs(second))
                : Math.min(getRoundTripNs(replica), peers[replica].thirdRoundTripNs);
    }

    public long getRoundTripNs(int replica) {
        return peers[replica].roundTrips.computeMinimumNs();
    }

    /** The latest probe of one peer. */
    private static final class Peer {
        final DelaySamples roundTrips = new DelaySamples(ROUND_TRIP_SAMPLE_COUNT);
        boolean hasReported;
        long nonce;
        long sendTimeNs;
        long receiveTimeNs;
        long thirdRoundTripNs;
        long localDelayNs;
        boolean declinesLeadership;
        boolean isCommitStalled;
        long echoTimeNs = Long.MIN_VALUE;
        long thirdSilenceNs = Long.MAX_VALUE;

        long computeSilenceNs(long nowNs) {
            return echoTimeNs == Long.MIN_VALUE ? Long.MAX_VALUE : nowNs - echoTimeNs;
        }
    }
}
