package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.AccountCredit;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.Valuation;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CorrectionNoticeEncoder;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the revaluation of members. A pass queues every member, and each log entry then works off one slice of the
 * queue after it has applied its fills and requests. Work is counted in positions rather than in time, so that all
 * replicas stop at the same account. The measurements are in {@code journal/corrections.md} and
 * {@code journal/short-shard-entries.md}.
 */
public final class RevaluationScheduler {
    /** About 0.03 ms of work. A periodic pass, which nothing waits for, starts with slices of this cost. */
    static final int PERIODIC_SLICE_COST = 3_200;

    /** Its slices grow by as much after each such interval, so that slow commits do not make it urgent. */
    private static final long SLICE_GROWTH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    // Of an urgent pass.
    static final int MIN_SLICE_COST = 16_000;
    static final int MAX_SLICE_COST = 80_000;

    /** Each slice costs a commit, so the slices of an urgent pass grow to a twentieth of the interval between entries. */
    private static final long ENTRY_INTERVAL_PER_COST_NS = 170;

    /** The interval between periodic passes grows with their cost, which holds them to under 1% of a core. */
    private static final long INTERVAL_PER_COST_NS = 4_000;

    private static final long MAX_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** A periodic pass that takes longer than this becomes urgent. */
    private static final long MAX_PERIODIC_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A mark is a large move if it changes a lot's value by this fraction of its margin since the last pass. */
    private static final int LARGE_MOVE_DIVISOR = 4;

    /** Large moves shorten the interval by this factor, so that erratic trades cannot occupy the shard. */
    private static final int LARGE_MOVE_INTERVAL_DIVISOR = 8;

    /** The marks of one move arrive from all engines within about this time. */
    private static final long MARK_BURST_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long NO_NOTICE = -1;

    private final Shard shard;
    private final Marks marks;
    private final Members members;
    private final Deque<LedgerMember> queue = new ArrayDeque<>();
    private final BitSet queuedMembers = new BitSet();

    /** Between entries, a revaluation that has accounts left. */
    private @Nullable Revaluation revaluation;

    private long urgentSliceCost = MAX_SLICE_COST;
    private long lastEntryNs;
    private boolean isUrgent;
    private boolean hasOperatorChange;
    private boolean hasLargeMove;

    /** The first version of the marks that has the current margin rates and spreads. */
    private long termsVersion;

    // Of the latest pass.
    private Valuation passValuation;
    private long passStartNs;
    private long passCost;
    private boolean isPassRunning;

    // Of the oldest operator's mark for which no CorrectionNotice has been sent.
    private long noticeVersion = NO_NOTICE;
    private long noticeWallTimeUs;
    private long noticeArrivalNs;

    public RevaluationScheduler(Shard shard, Marks marks, Members members) {
        this.shard = shard;
        this.marks = marks;
        this.members = members;
        passValuation = marks.getValuation();
    }

    /** Adopts the mark of a contract in a complete price set. */
    public void onPrice(int contract) {
        if (marks.updatePrice(contract)) {
            long move = shard.getReferenceData().computeLotValue(contract, marks.getPrice(contract))
                    - passValuation.getLotValue(contract);
            hasLargeMove |= MarginMath.roundDownToCents(Math.abs(move))
                    >= passValuation.getLotMargin(contract) / LARGE_MOVE_DIVISOR;
        }
    }

    /** Follows a price set that an operator's mark or a settlement has caused. */
    public void onOperatorPrices(long wallTimeUs) {
        hasOperatorChange = true;
        if (noticeVersion == NO_NOTICE) {
            noticeWallTimeUs = wallTimeUs;
            noticeArrivalNs = shard.getNowNs();
        }
        // A notice covers a burst of marks. A continuous stream would postpone it forever.
        if (wallTimeUs - noticeWallTimeUs < TimeUnit.NANOSECONDS.toMicros(MAX_PERIODIC_DURATION_NS)) {
            noticeVersion = marks.getVersion();
        }
    }

    public void onMarginRateChange() {
        marks.startVersion();
        termsVersion = marks.getVersion();
        hasOperatorChange = true;
    }

    /** A fill in a new contract can precede its member's revaluation, so every valuation in use learns of the contract at once. */
    public void onListing() {
        members.listMembers().forEach(member -> member.valuation.addContracts(shard.getReferenceData()));
        passValuation.addContracts(shard.getReferenceData());
        if (revaluation != null) {
            revaluation.target.addContracts(shard.getReferenceData());
        }
        onMarginRateChange();
    }

    /** Starts an urgent pass in this entry. */
    public void requestPass() {
        hasOperatorChange = true;
    }

    /** Takes {@code sign} times the credit of the account's confirmed positions off the member's margin. */
    public void addConfirmedCredit(LedgerMember member, AccountCredit credit, int sign) {
        member.margin.addProduct(
                -sign, members.getHedgeCredits().computeConfirmedCredit(member.valuation, credit.account));
        if (revaluation != null && revaluation.member == member) {
            revaluation.addConfirmedCredit(credit.account, sign);
        }
    }

    /** Returns whether the member's figures reflect {@code version} of the marks. If not, it is revalued next. */
    public boolean requireVersion(LedgerMember member, long version) {
        if (member.valuation.version >= version) {
            return true;
        }
        isUrgent = true;
        if (revaluation == null || revaluation.member != member || revaluation.target.version < version) {
            enqueueMemberFirst(member);
        }
        return false;
    }

    /** Returns whether the member's figures reflect the current terms, and the marks that a denial needs. If not, it is revalued next. */
    public boolean requireCurrentTerms(LedgerMember member) {
        return requireVersion(member, Math.max(termsVersion, member.denialVersion));
    }

    public boolean hasCurrentTerms(LedgerMember member) {
        return member.valuation.version >= Math.max(termsVersion, member.denialVersion);
    }

    /** Returns the version of the marks that all members' figures reflect. */
    public long computeCorrectedVersion() {
        long version = marks.getVersion();
        for (LedgerMember member : members.listMembers()) {
            version = Math.min(version, member.valuation.version);
        }
        return version;
    }

    /** Does one slice of work, and passes each member whose figures it replaces to {@code listener}. */
    public void runSlice(Consumer<LedgerMember> listener) {
        adaptSliceCost();
        if (shard.getNowNs() >= getNextPassNs()) {
            startPass();
        }
        isUrgent |= isPassRunning && shard.getNowNs() - passStartNs > MAX_PERIODIC_DURATION_NS;
        long budget = isUrgent
                ? urgentSliceCost
                : PERIODIC_SLICE_COST * (1 + (shard.getNowNs() - passStartNs) / SLICE_GROWTH_INTERVAL_NS);
        while (budget > 0 && hasWork()) {
            if (revaluation == null) {
                revaluation = new Revaluation(members, queue.removeFirst(), marks.getValuation());
                queuedMembers.clear(revaluation.member.index);
            }
            long cost = revaluation.sumAccounts(budget, shard.getCounter(LedgerCounter.RECOMPUTED_ACCOUNTS_TOTAL));
            budget -= cost;
            passCost += cost;
            if (revaluation.isSummed()) {
                revaluation.publishFigures();
                listener.accept(revaluation.member);
                revaluation = null;
            }
        }
        if (!hasWork()) {
            endPass();
        }
    }

    /** Tells the gateways when an operator's marks are corrected. Called after the entry's recalls have been sent. */
    public void sendNotice() {
        if (noticeVersion == NO_NOTICE || computeCorrectedVersion() < noticeVersion) {
            return;
        }
        noticeVersion = NO_NOTICE;
        shard.getCounter(LedgerCounter.MARK_CORRECTION_MICROSECONDS)
                .set(TimeUnit.NANOSECONDS.toMicros(shard.getNowNs() - noticeArrivalNs));
        CorrectionNoticeEncoder notice =
                shard.writer.begin(new CorrectionNoticeEncoder()).markWallTimeUs(noticeWallTimeUs);
        for (int gateway = 0; gateway < shard.layout.gatewayCount(); gateway++) {
            if (shard.outbox.isResponsive(gateway)) {
                shard.writer.send(gateway, notice);
            }
        }
    }

    public long getNextDeadlineNs() {
        return hasWork() ? shard.getNowNs() : getNextPassNs();
    }

    public void writeSnapshot(DataOutput output, Set<Long> writtenVersions) throws IOException {
        Snapshots.writeEach(output, queue, member -> output.writeInt(member.index));
        output.writeBoolean(revaluation != null);
        if (revaluation != null) {
            revaluation.writeSnapshot(output, writtenVersions);
        }
        output.writeLong(urgentSliceCost);
        output.writeLong(lastEntryNs);
        output.writeBoolean(isUrgent);
        output.writeBoolean(hasOperatorChange);
        output.writeBoolean(hasLargeMove);
        passValuation.writeSnapshot(output, writtenVersions);
        output.writeLong(passStartNs);
        output.writeLong(passCost);
        output.writeBoolean(isPassRunning);
        output.writeLong(noticeVersion);
        output.writeLong(noticeWallTimeUs);
        output.writeLong(noticeArrivalNs);
        output.writeLong(termsVersion);
    }

    public void readSnapshot(DataInput input, Map<Long, Valuation> readVersions) throws IOException {
        Snapshots.readEach(input, () -> enqueueMember(members.getMember(input.readInt())));
        if (input.readBoolean()) {
            revaluation = Revaluation.readSnapshot(input, members, shard.getReferenceData(), readVersions);
        }
        urgentSliceCost = input.readLong();
        lastEntryNs = input.readLong();
        isUrgent = input.readBoolean();
        hasOperatorChange = input.readBoolean();
        hasLargeMove = input.readBoolean();
        passValuation = Valuation.readSnapshot(input, shard.getReferenceData(), readVersions);
        passStartNs = input.readLong();
        passCost = input.readLong();
        isPassRunning = input.readBoolean();
        noticeVersion = input.readLong();
        noticeWallTimeUs = input.readLong();
        noticeArrivalNs = input.readLong();
        termsVersion = input.readLong();
    }

    /** An entry that leaves work requests the next at once, so the interval between the two measures a commit. */
    private void adaptSliceCost() {
        if (hasWork()) {
            long cost = (shard.getNowNs() - lastEntryNs) / ENTRY_INTERVAL_PER_COST_NS;
            urgentSliceCost = Math.max(MIN_SLICE_COST, Math.min(MAX_SLICE_COST, cost));
        }
        lastEntryNs = shard.getNowNs();
    }

    private boolean hasWork() {
        return revaluation != null || !queue.isEmpty();
    }

    private long getNextPassNs() {
        if (hasOperatorChange) {
            return shard.getNowNs();
        }
        if (passValuation.version == marks.getVersion() || (isPassRunning && !hasLargeMove)) {
            return StateMachine.NO_DEADLINE;
        }
        long intervalNs = Math.min(MAX_INTERVAL_NS, passCost * INTERVAL_PER_COST_NS);
        return passStartNs + (hasLargeMove ? intervalNs / LARGE_MOVE_INTERVAL_DIVISOR : intervalNs);
    }

    /** Members that a running pass has not reached keep their position, so a stream of marks starves none. */
    private void startPass() {
        if (revaluation != null
                && revaluation.target.version < noticeVersion
                && shard.getNowNs() - noticeArrivalNs < MARK_BURST_NS) {
            // The member would be summed again at the new marks.
            enqueueMemberFirst(revaluation.member);
            revaluation = null;
        }
        members.listMembers().forEach(this::enqueueMember);
        isUrgent |= hasOperatorChange || hasLargeMove;
        hasOperatorChange = false;
        hasLargeMove = false;
        passValuation = marks.getValuation();
        passStartNs = shard.getNowNs();
        passCost = shard.getReferenceData().getContractCount();
        isPassRunning = true;
        shard.getCounter(LedgerCounter.CORRECTION_PASSES_TOTAL).increment();
    }

    private void endPass() {
        isUrgent = false;
        if (isPassRunning) {
            isPassRunning = false;
            shard.getCounter(LedgerCounter.CORRECTION_PASS_MICROSECONDS)
                    .set(TimeUnit.NANOSECONDS.toMicros(shard.getNowNs() - passStartNs));
        }
    }

    private void enqueueMemberFirst(LedgerMember member) {
        queue.remove(member);
        queue.addFirst(member);
        queuedMembers.set(member.index);
    }

    private void enqueueMember(LedgerMember member) {
        if (!queuedMembers.get(member.index)) {
            queuedMembers.set(member.index);
            queue.addLast(member);
        }
    }
}
