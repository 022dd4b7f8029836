package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Shard;
import io.tidemark.marks.PriceProbes;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * Tracks how current each engine's fills and each contract's prices are. The response to a probe follows everything that the engine had
 * committed when the probe was sent, so it also exposes a backlog, which a heartbeat would not.
 */
public final class FeedMonitor {
    /** While a feed is stale, the holds are recomputed and the gateways asked for their credit on it at this interval. */
    static final long EXPOSURE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    public final PriceProbes probes;

    private final Shard shard;

    /** The engines whose fills are stale. */
    private final BitSet staleEngines = new BitSet();

    /** The unexpired contracts whose fills or prices are stale. */
    private final BitSet staleContracts = new BitSet();

    /** Neither set can change before this time. */
    private long nextReviewNs;

    private long nextExposureNs;

    public FeedMonitor(Shard shard, Marks marks) {
        this.shard = shard;
        probes = new PriceProbes(shard.layout, marks.priceSets, shard.writer);
    }

    public void onLeaderChange() {
        probes.onLeaderChange();
        nextReviewNs = 0;
    }

    public void onPollAges(int engineGroup, DirectBuffer buffer, int offset) {
        probes.onResponse(engineGroup, buffer, offset);
        if (hasStaleFeed()) {
            nextReviewNs = 0;
        }
    }

    /** Returns whether the shard has all fills that {@code engine} had committed at {@code timeNs}. If not, it probes it. */
    public boolean requireFills(int engine, long timeNs) {
        if (probes.getAnsweredProbeTimeNs(engine) >= timeNs) {
            return true;
        }
        probes.sendProbe(engine);
        return false;
    }

    /** Like {@link #requireFills} for the contract's engine, and also requires a price set whose polls followed {@code timeNs}. */
    public boolean requireContract(int contract, long timeNs) {
        ReferenceData data = shard.getReferenceData();
        // The polls come first, because their probe also shows the owner's fills.
        boolean hasPrices = data.isExpired(contract) || probes.requirePolls(contract, timeNs);
        return requireFills(data.getContract(contract).engine(), timeNs) && hasPrices;
    }

    public boolean hasStaleFeed() {
        return !staleEngines.isEmpty() || !staleContracts.isEmpty();
    }

    /** For reads only. */
    public BitSet getStaleEngines() {
        return staleEngines;
    }

    /** For reads only. */
    public BitSet getStaleContracts() {
        return staleContracts;
    }

    /** Sends the periodic probes, and returns whether a feed became stale or current, or stays stale for another interval. */
    public boolean reviewFeeds() {
        probes.endEntry();
        long nowNs = shard.getNowNs();
        boolean isChanged = nowNs >= nextReviewNs && updateStaleSets();
        if (isChanged || (hasStaleFeed() && nowNs >= nextExposureNs)) {
            nextExposureNs = nowNs + EXPOSURE_INTERVAL_NS;
            return true;
        }
        return false;
    }

    /** Ends the current interval of {@link #reviewFeeds}. */
    public void expireHolds() {
        nextExposureNs = 0;
    }

    public long getNextDeadlineNs() {
        return Math.min(
                Math.min(probes.getNextDeadlineNs(), nextReviewNs),
                hasStaleFeed() ? nextExposureNs : StateMachine.NO_DEADLINE);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        probes.writeSnapshot(output);
        Snapshots.writeBits(output, staleEngines);
        Snapshots.writeBits(output, staleContracts);
        Snapshots.writeLongs(output, nextReviewNs, nextExposureNs);
    }

    public void readSnapshot(DataInput input) throws IOException {
        probes.readSnapshot(input);
        Snapshots.readBits(input, staleEngines);
        Snapshots.readBits(input, staleContracts);
        nextReviewNs = input.readLong();
        nextExposureNs = input.readLong();
    }

    private boolean updateStaleSets() {
        nextReviewNs = shard.getNowNs() + PriceProbes.MAX_AGE_NS;
        boolean isChanged = false;
        for (int engine = 0; engine < shard.layout.engineCount(); engine++) {
            isChanged |= updateStaleness(staleEngines, engine, probes.getAnsweredProbeTimeNs(engine));
        }
        ReferenceData data = shard.getReferenceData();
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            long currentTimeNs = Math.min(
                    probes.getPollTimeNs(contract),
                    probes.getAnsweredProbeTimeNs(data.getContract(contract).engine()));
            isChanged |= updateStaleness(
                    staleContracts, contract, data.isExpired(contract) ? shard.getNowNs() : currentTimeNs);
        }
        return isChanged;
    }

    /** Sets bit {@code index} if {@code currentTimeNs} is too old, and returns whether the bit changed. */
    private boolean updateStaleness(BitSet staleSet, int index, long currentTimeNs) {
        long expiryNs = currentTimeNs + PriceProbes.MAX_AGE_NS;
        boolean isStale = shard.getNowNs() >= expiryNs;
        if (!isStale) {
            nextReviewNs = Math.min(nextReviewNs, expiryNs);
        }
        boolean isChanged = staleSet.get(index) != isStale;
        staleSet.set(index, isStale);
        return isChanged;
    }
}
