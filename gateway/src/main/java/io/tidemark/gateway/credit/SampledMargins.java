package io.tidemark.gateway.credit;

import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.margin.CreditRanges;
import io.tidemark.margin.LinearBounds;
import io.tidemark.margin.MarginRanges;
import io.tidemark.marks.PriceBounds;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * The lot margins by which close reserves are computed. They follow the marks at most once in an interval, so that an account's cached
 * figures stay valid in between. A contract whose mark is stale counts at every price within its {@link PriceBounds}.
 */
public final class SampledMargins {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A mark binds within 2 s. The rest of that time is for the review of a reserve, its claim and its cancels. */
    private static final long MAX_MARK_AGE_NS = TimeUnit.MILLISECONDS.toNanos(1_400);

    private final LogClock clock;
    private final Contracts contracts;
    private final MarkProbes probes;

    private ReferenceData terms;
    private MarginRanges ranges;
    private LinearBounds linearBounds;
    private CreditRanges creditRanges;

    private final PriceBounds bounds = new PriceBounds();

    /** By contract, the mark of the latest sample. */
    private long[] marks = {};

    private long changeTimeNs = Long.MIN_VALUE;
    private long version;
    private int staleCount;
    private boolean hasNewMarks;

    // When a sample is next due, and when new marks may cause one.
    private long periodicSampleNs;
    private long earliestSampleNs;

    /** When the first mark that was current at the latest sample becomes stale, unless a probe's response has renewed it. */
    private long expiryNs = StateMachine.NO_DEADLINE;

    public SampledMargins(LogClock clock, Contracts contracts, MarkProbes probes, ReferenceData referenceData) {
        this.clock = clock;
        this.contracts = contracts;
        this.probes = probes;
        createCalculators(referenceData);
        for (int contract = 0; contract < marks.length; contract++) {
            marks[contract] = contracts.getMark(contract);
            ranges.setPrices(contract, marks[contract], marks[contract]);
        }
        updateCalculators();
    }

    public ReferenceData getTerms() {
        return terms;
    }

    public MarginRanges getRanges() {
        return ranges;
    }

    /** Returns whether the mark of {@code contract} is current. */
    public boolean isCurrent(int contract) {
        return probes.isCurrent(contract);
    }

    /** Returns whether the lot margin of {@code contract} is a range, because its mark is stale. */
    public boolean hasRange(int contract) {
        return ranges.getMinMargin(contract) < ranges.getMaxMargin(contract);
    }

    /** Returns whether {@link #hasRange(int)} holds for a contract of {@code account} in {@code lots}. */
    public boolean hasRange(PositionStore lots, int account) {
        for (int entry = 0; staleCount > 0 && entry < lots.getEntryCount(account); entry++) {
            if (hasRange(lots.getEntryContract(account, entry))) {
                return true;
            }
        }
        return false;
    }

    public LinearBounds getLinearBounds() {
        return linearBounds;
    }

    public CreditRanges getCreditRanges() {
        return creditRanges;
    }

    /** Returns a number that changes with the margins and the terms. */
    public long getVersion() {
        return version;
    }

    /** Returns the number of contracts whose marks were stale at the latest sample. */
    public int getStaleCount() {
        return staleCount;
    }

    /** Returns when a sample is due even without an entry, because a mark may have become stale. */
    public long getExpiryNs() {
        return expiryNs;
    }

    /** Returns whether all marks are current, and neither a mark nor a margin rate has changed at or after {@code timeNs}. */
    boolean areConstantSince(long timeNs) {
        if (hasNewMarks && changeTimeNs < timeNs) {
            sampleMarks();
        }
        sampleMarksIfDue();
        return staleCount == 0 && changeTimeNs < timeNs;
    }

    public void onMarksChanged() {
        hasNewMarks = true;
    }

    public void onMarginTermsChange() {
        changeTimeNs = clock.getNowNs();
    }

    /** Stale marks may be current again. */
    public void onProbeResponse() {
        periodicSampleNs = staleCount > 0 ? 0 : periodicSampleNs;
    }

    /** The marks may be of any age after the time that the log omits. */
    public void onLeaderChange() {
        periodicSampleNs = 0;
    }

    /** Follows {@link Contracts#applySettings}. The previous calculators keep the previous terms. */
    public void applyTerms(ReferenceData referenceData) {
        if (referenceData != terms) {
            createCalculators(referenceData);
            sampleMarks();
            updateCalculators();
            version++;
        }
    }

    public void onDayClosed() {
        bounds.beginDay(terms);
    }

    /** Widens the bounds of stale marks to an operator's mark. */
    public void onOperatorMark(DirectBuffer buffer, int offset) {
        bounds.applyOperatorMark(buffer, offset);
        sampleMarks();
    }

    public void sampleMarksIfDue() {
        if (clock.getNowNs() >= periodicSampleNs || (hasNewMarks && clock.getNowNs() >= earliestSampleNs)) {
            sampleMarks();
        }
    }

    public void sampleMarks() {
        boolean hasChanged = false;
        staleCount = 0;
        expiryNs = StateMachine.NO_DEADLINE;
        for (int contract = 0; contract < marks.length; contract++) {
            long mark = contracts.getMark(contract);
            changeTimeNs = mark == marks[contract] ? changeTimeNs : clock.getNowNs();
            marks[contract] = mark;
            long markExpiryNs = terms.isExpired(contract) ? StateMachine.NO_DEADLINE : computeExpiryNs(contract);
            if (markExpiryNs > clock.getNowNs()) {
                expiryNs = Math.min(expiryNs, markExpiryNs);
                hasChanged |= ranges.setPrices(contract, mark, mark);
            } else {
                staleCount++;
                hasChanged |= ranges.setPrices(
                        contract,
                        Math.min(mark, bounds.getLowerBound(contract)),
                        Math.max(mark, bounds.getUpperBound(contract)));
            }
        }
        hasNewMarks = false;
        periodicSampleNs = Math.min(expiryNs, clock.getNowNs() + INTERVAL_NS);
        if (hasChanged) {
            earliestSampleNs = clock.getNowNs() + INTERVAL_NS;
            updateCalculators();
            version++;
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        ranges.writeTo(output);
        bounds.writeSnapshot(output);
        Snapshots.writeLongs(output, marks);
        Snapshots.writeLongs(output, changeTimeNs, version, periodicSampleNs, earliestSampleNs, expiryNs);
        output.writeInt(staleCount);
        output.writeBoolean(hasNewMarks);
    }

    public void readSnapshot(DataInput input, ReferenceData referenceData) throws IOException {
        createCalculators(referenceData);
        ranges.readFrom(input);
        bounds.readSnapshot(input);
        Snapshots.readLongs(input, marks);
        changeTimeNs = input.readLong();
        version = input.readLong();
        periodicSampleNs = input.readLong();
        earliestSampleNs = input.readLong();
        expiryNs = input.readLong();
        staleCount = input.readInt();
        hasNewMarks = input.readBoolean();
        updateCalculators();
    }

    private long computeExpiryNs(int contract) {
        return probes.isCurrent(contract) ? probes.getPollTimeNs(contract) + MAX_MARK_AGE_NS : Long.MIN_VALUE;
    }

    private void createCalculators(ReferenceData referenceData) {
        terms = referenceData;
        ranges = new MarginRanges(terms);
        linearBounds = new LinearBounds(ranges);
        creditRanges = new CreditRanges(ranges);
        marks = Arrays.copyOf(marks, terms.getContractCount());
        bounds.applyLimits(terms);
    }

    private void updateCalculators() {
        linearBounds.updateBounds();
        creditRanges.updateMargins();
    }
}
