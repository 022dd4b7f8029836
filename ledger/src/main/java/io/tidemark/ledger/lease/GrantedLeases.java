package io.tidemark.ledger.lease;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.LeaseTerms;
import io.tidemark.escrow.policy.Uptime;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.ledger.state.LedgerListener;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.BarrierDecoder;
import io.tidemark.protocol.wire.EpochFencedEncoder;
import io.tidemark.protocol.wire.FenceEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.LeaseGrantEncoder;
import io.tidemark.protocol.wire.LeaseRequestDecoder;
import io.tidemark.protocol.wire.PeerReportDecoder;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * Renews the gateways' leases, fences a gateway that stays silent, and reclaims a fenced epoch's credit once every
 * engine's barrier has arrived. Money depends on the barriers alone; the timers decide only when things happen.
 */
public final class GrantedLeases {

    static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** Replaces the silence timeout while the cluster may still be starting. */
    static final long START_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(120);

    /**
     * The most that one interval between entries counts as silence, so that the shard's own pause is not attributed to a
     * gateway. It exceeds the gateways' renewal interval, so a healthy cluster needs no entries for it.
     */
    static final long MAX_STEP_NS = TimeUnit.MILLISECONDS.toNanos(2_500);

    /** While a fence is near, the shard applies an entry this often, so that it notices its own stalls. */
    private static final long WATCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A longer interval between those entries is a stall. */
    private static final long MIN_STALL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The silence that one stall counts as. It is positive, so that a shard that is always slow still fences. */
    private static final long STALL_SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** How many changes of leader restart the timeout of a gateway that stays silent. */
    private static final int MAX_RESTART_COUNT = 3;

    /** A gateway counts as connected for this long after a grant. It renews every 2 s. */
    private static final long CONNECTED_DURATION_NS = TimeUnit.SECONDS.toNanos(3);

    /** For this long before a fence, the shard checks whether it is itself the one that is cut off. */
    private static final long PROBE_DURATION_NS = TimeUnit.SECONDS.toNanos(6);

    private static final int NO_EPOCH = -1;
    private static final long NO_REQUEST = -1;

    private static final class GatewayState {
        final int index;

        /** The latest epoch of which each engine has sent a barrier. */
        final long[] barrierEpochs;

        int requestedEpoch;
        int fencedEpoch = NO_EPOCH;
        int reclaimedEpoch = NO_EPOCH;

        /** The gateway's time of a request in {@link #requestedEpoch} that is not answered yet. */
        long requestTimeNs = NO_REQUEST;

        /** The end of the lease of {@link #requestedEpoch}. Log time omits intervals, so it never ends early. */
        long leaseEndNs;

        /** The value of {@link #runningTimeNs} at which the gateway is fenced. */
        long fenceTimeNs = START_TIMEOUT_NS;

        /** The shard's changes of leader since the gateway's last lease. */
        int restartCount;

        GatewayState(int index, int engineCount) {
            this.index = index;
            barrierEpochs = new long[engineCount];
            Arrays.fill(barrierEpochs, NO_EPOCH);
        }

        int getLiveEpoch() {
            return Math.max(requestedEpoch, fencedEpoch + 1);
        }

        /** Returns the latest epoch in which no engine can report another fill. */
        int computeClosedEpoch() {
            return (int) Arrays.stream(barrierEpochs).min().orElseThrow();
        }

        long getReclaimTimeNs() {
            if (fencedEpoch == reclaimedEpoch || computeClosedEpoch() == reclaimedEpoch) {
                return StateMachine.NO_DEADLINE;
            }
            return requestedEpoch > computeClosedEpoch() ? 0 : leaseEndNs;
        }
    }

    private final Shard shard;
    private final GatewayState[] gateways;
    private final Connectivity connectivity;
    private final GatewayLiveness liveness;
    private final LedgerListener listener;
    private final Uptime uptime = new Uptime();
    private final LeaseGrantEncoder grantEncoder = new LeaseGrantEncoder();

    /** Log time, less the intervals in which this shard was not running. */
    private long runningTimeNs;

    private long lastEntryTimeNs;

    public GrantedLeases(Shard shard, LedgerListener listener) {
        this.listener = listener;
        liveness = new GatewayLiveness(shard);
        this.shard = shard;
        connectivity = new Connectivity(shard);
        gateways = new GatewayState[shard.layout.gatewayCount()];
        Arrays.setAll(gateways, index -> new GatewayState(index, shard.layout.engineCount()));
    }

    public void beginEntry() {
        long intervalNs = shard.getNowNs() - lastEntryTimeNs;
        runningTimeNs +=
                intervalNs > MIN_STALL_NS && isFenceNear() ? STALL_SILENCE_NS : Math.min(MAX_STEP_NS, intervalNs);
        if (intervalNs > 2 * MAX_STEP_NS) {
            // A gateway may have returned during this shard's pause, and its request has not been logged yet.
            postponeFences(CONNECTED_DURATION_NS);
        }
        lastEntryTimeNs = shard.getNowNs();
        uptime.beginEntry(shard.getNowNs(), shard.getWallTimeUs());
    }

    /**
     * Restarts the timeouts, because the old leader may have been the one that was cut off. After an outage the
     * whole cluster may be restarting, until a peer reports otherwise. If a clock jumped instead, a fence comes later.
     */
    public void onLeaderChange() {
        long outageNs = uptime.onLeaderChange();
        if (outageNs > 0) {
            connectivity.sendOutageProbes(outageNs);
        }
        for (GatewayState gateway : gateways) {
            long timeoutNs = ++gateway.restartCount <= MAX_RESTART_COUNT ? SILENCE_TIMEOUT_NS : CONNECTED_DURATION_NS;
            postponeFence(gateway, outageNs > 0 ? START_TIMEOUT_NS : timeoutNs);
        }
    }

    public void onPeerProbe(int sourceGroup, DirectBuffer buffer, int offset) {
        uptime.respondToProbe(sourceGroup, buffer, offset, countConnectedGateways(), shard.writer);
    }

    public void onPeerReport(int sourceGroup, PeerReportDecoder report) {
        if (sourceGroup < gateways.length) {
            liveness.onReport(sourceGroup);
            postponeFence(gateways[sourceGroup], SILENCE_TIMEOUT_NS);
        }
        if (report.ranDuringOutage() == Flag.TRUE) {
            for (GatewayState gateway : gateways) {
                gateway.fenceTimeNs = Math.min(gateway.fenceTimeNs, runningTimeNs + SILENCE_TIMEOUT_NS);
            }
        }
        if (connectivity.isCutOff(countConnectedGateways(), report)) {
            postponeFences(SILENCE_TIMEOUT_NS);
        }
    }

    public void onLeaseRequest(int gatewayIndex, LeaseRequestDecoder request) {
        GatewayState gateway = gateways[gatewayIndex];
        if (request.epoch() > gateway.requestedEpoch) {
            gateway.requestedEpoch = request.epoch();
            gateway.leaseEndNs = 0;
            gateway.fenceTimeNs = runningTimeNs + SILENCE_TIMEOUT_NS;
        }
        if (request.epoch() - 1 > gateway.fencedEpoch) {
            // The shard that ended the earlier epoch may be unable to reach any engine, and then no barrier would come.
            fenceEpoch(gateway, request.epoch() - 1, /* isTimeout= */ false);
        }
        gateway.requestTimeNs = request.requestTimeNs();
    }

    public void onBarrier(int engine, BarrierDecoder barrier) {
        GatewayState gateway = gateways[barrier.gateway()];
        gateway.barrierEpochs[engine] = Math.max(gateway.barrierEpochs[engine], barrier.epoch());
        if (barrier.epoch() > gateway.fencedEpoch) {
            // The shard that started this fence may be unable to reach the other engines.
            fenceEpoch(gateway, barrier.epoch(), /* isTimeout= */ false);
        }
    }

    /** On shard 0 this cancels every order, because no order rests in an epoch that shard 0 has not leased. */
    public void fenceActiveGateways() {
        for (GatewayState gateway : gateways) {
            if (isActive(gateway)) {
                fenceEpoch(gateway, gateway.getLiveEpoch(), /* isTimeout= */ false);
            }
        }
    }

    public void endEntry() {
        for (GatewayState gateway : gateways) {
            // A gateway that can send but not receive cannot use or return its credit, so it counts as silent.
            if (gateway.requestTimeNs != NO_REQUEST && shard.outbox.isResponsive(gateway.index)) {
                respondToRequest(gateway);
            }
            if (!isActive(gateway)) {
                gateway.fenceTimeNs = runningTimeNs + SILENCE_TIMEOUT_NS;
            }
            checkLiveness(gateway);
        }
        boolean isFenceNear = isFenceNear();
        if (isFenceNear && connectivity.isCutOff(countConnectedGateways())) {
            postponeFences(SILENCE_TIMEOUT_NS);
        } else if (isFenceNear) {
            connectivity.sendDueProbes();
        }
        for (GatewayState gateway : gateways) {
            if (runningTimeNs >= gateway.fenceTimeNs) {
                fenceEpoch(gateway, gateway.getLiveEpoch(), /* isTimeout= */ true);
                shard.getCounter(LedgerCounter.FENCES_TOTAL).increment();
            }
            if (shard.getNowNs() >= gateway.getReclaimTimeNs()) {
                gateway.reclaimedEpoch = gateway.computeClosedEpoch();
                shard.lender.reclaimEpoch(gateway.index, gateway.reclaimedEpoch);
                shard.getCounter(LedgerCounter.RECLAIMS_TOTAL).increment();
            }
        }
    }

    public long getNextDeadlineNs() {
        long deadlineNs = StateMachine.NO_DEADLINE;
        for (GatewayState gateway : gateways) {
            deadlineNs = Math.min(deadlineNs, gateway.getReclaimTimeNs());
            if (isActive(gateway)) {
                long timeToProbeNs =
                        computeTimeToProbeNs(gateway) > 0 ? computeTimeToProbeNs(gateway) : WATCH_INTERVAL_NS;
                long delayNs = Math.min(timeToProbeNs, gateway.fenceTimeNs - runningTimeNs);
                deadlineNs = Math.min(deadlineNs, lastEntryTimeNs + Math.min(MAX_STEP_NS, delayNs));
            }
        }
        return deadlineNs;
    }

    /** Returns the only epoch of the gateway that may still accept orders. */
    public int getLiveEpoch(int gateway) {
        return gateways[gateway].getLiveEpoch();
    }

    /**
     * Returns whether the gateway's credit has been reclaimed and it has not appeared in a later epoch. If this is shard
     * 0, none of the gateway's orders can then trade until it has received all that this shard has sent so far.
     */
    public boolean isLost(int gateway) {
        return gateways[gateway].requestedEpoch <= gateways[gateway].reclaimedEpoch;
    }

    /** Returns the part of the holder's loans that can be neither recalled nor reclaimed at present. */
    public long computeAmountInDoubt(Pool pool, int holder) {
        if (!shard.outbox.isResponsive(holder)) {
            return pool.getOutstanding(holder);
        }
        if (holder >= gateways.length) {
            return 0;
        }
        GatewayState gateway = gateways[holder];
        if (shard.getNowNs() >= gateway.leaseEndNs) {
            return pool.getOutstanding(holder);
        }
        return gateway.fencedEpoch == gateway.reclaimedEpoch
                ? 0
                : pool.getOutstanding(holder) - pool.getOutstanding(holder, gateway.getLiveEpoch());
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(runningTimeNs);
        output.writeLong(lastEntryTimeNs);
        uptime.writeSnapshot(output);
        connectivity.writeSnapshot(output);
        for (GatewayState gateway : gateways) {
            Snapshots.writeLongs(output, gateway.barrierEpochs);
            output.writeInt(gateway.requestedEpoch);
            output.writeInt(gateway.fencedEpoch);
            output.writeInt(gateway.reclaimedEpoch);
            output.writeLong(gateway.requestTimeNs);
            output.writeLong(gateway.leaseEndNs);
            output.writeLong(gateway.fenceTimeNs);
            output.writeInt(gateway.restartCount);
        }
        liveness.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        runningTimeNs = input.readLong();
        lastEntryTimeNs = input.readLong();
        uptime.readSnapshot(input);
        connectivity.readSnapshot(input);
        for (GatewayState gateway : gateways) {
            Snapshots.readLongs(input, gateway.barrierEpochs);
            gateway.requestedEpoch = input.readInt();
            gateway.fencedEpoch = input.readInt();
            gateway.reclaimedEpoch = input.readInt();
            gateway.requestTimeNs = input.readLong();
            gateway.leaseEndNs = input.readLong();
            gateway.fenceTimeNs = input.readLong();
            gateway.restartCount = input.readInt();
        }
        liveness.readSnapshot(input);
    }

    /** Returns whether the live epoch may have credit or orders. A closing order needs no credit. */
    private boolean isActive(GatewayState gateway) {
        return gateway.requestedEpoch > gateway.fencedEpoch
                || shard.lender.hasLent(gateway.index, gateway.getLiveEpoch());
    }

    /** Earlier progress does not count, because the log may record an acknowledgement seconds after it has arrived. */
    private void checkLiveness(GatewayState gateway) {
        boolean hasProgress = liveness.pollProgress(gateway.index);
        if (computeTimeToProbeNs(gateway) > 0) {
            return;
        }
        if (hasProgress) {
            postponeFence(gateway, SILENCE_TIMEOUT_NS);
        } else {
            liveness.sendProbe(gateway.index);
        }
    }

    private boolean isFenceNear() {
        for (GatewayState gateway : gateways) {
            if (computeTimeToProbeNs(gateway) <= 0) {
                return true;
            }
        }
        return false;
    }

    private long computeTimeToProbeNs(GatewayState gateway) {
        return gateway.fenceTimeNs - PROBE_DURATION_NS - runningTimeNs;
    }

    private int countConnectedGateways() {
        long minLeaseEndNs = shard.getNowNs() - CONNECTED_DURATION_NS + LeaseTerms.DURATION_NS;
        return (int) Arrays.stream(gateways)
                .filter(gateway -> gateway.leaseEndNs > minLeaseEndNs)
                .count();
    }

    private void postponeFences(long timeoutNs) {
        for (GatewayState gateway : gateways) {
            postponeFence(gateway, timeoutNs);
        }
    }

    private void postponeFence(GatewayState gateway, long timeoutNs) {
        gateway.fenceTimeNs = Math.max(gateway.fenceTimeNs, runningTimeNs + timeoutNs);
    }

    private void respondToRequest(GatewayState gateway) {
        if (gateway.requestedEpoch <= gateway.fencedEpoch) {
            shard.writer.send(
                    gateway.index, shard.writer.begin(new EpochFencedEncoder()).epoch(gateway.fencedEpoch));
        } else {
            gateway.leaseEndNs = shard.getNowNs() + LeaseTerms.DURATION_NS;
            gateway.restartCount = 0;
            gateway.fenceTimeNs = runningTimeNs + SILENCE_TIMEOUT_NS;
            shard.writer.send(
                    gateway.index,
                    shard.writer
                            .begin(grantEncoder)
                            .requestTimeNs(gateway.requestTimeNs)
                            .epoch(gateway.requestedEpoch));
        }
        gateway.requestTimeNs = NO_REQUEST;
    }

    private void fenceEpoch(GatewayState gateway, int epoch, boolean isTimeout) {
        listener.onFence(gateway.index, epoch, isTimeout, shard.getWallTimeUs());
        FenceEncoder fence =
                shard.writer.begin(new FenceEncoder()).gateway(gateway.index).epoch(epoch);
        for (int engine = 0; engine < shard.layout.engineCount(); engine++) {
            if (gateway.barrierEpochs[engine] < epoch) {
                shard.writer.send(shard.layout.getEngineGroup(engine), fence);
            }
        }
        gateway.fencedEpoch = epoch;
        shard.lender.fenceEpoch(gateway.index, epoch);
    }
}
