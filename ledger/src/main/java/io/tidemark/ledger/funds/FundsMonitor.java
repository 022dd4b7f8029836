package io.tidemark.ledger.funds;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.lease.GrantedLeases;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.ledger.valuation.FeedMonitor;
import io.tidemark.ledger.valuation.MemberFeeds;
import io.tidemark.ledger.valuation.ReportedExposures;
import io.tidemark.ledger.valuation.RevaluationScheduler;
import io.tidemark.ledger.valuation.StaleExposure;
import io.tidemark.ledger.valuation.TermsCredits;
import io.tidemark.ledger.valuation.UnreachableEngines;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.EngineStatusDecoder;
import io.tidemark.protocol.wire.ExposureReportDecoder;
import io.tidemark.protocol.wire.MarginCallStatusEncoder;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns members' figures into pool targets and holds, margin calls and shortfall cancels. */
public final class FundsMonitor {
    private final Shard shard;
    private final Marks marks;
    private final Members members;
    private final RevaluationScheduler corrector;
    private final GrantedLeases leases;
    private final FeedMonitor feeds;
    private final FundingStatuses fundingStatuses;
    public final MemberFeeds memberFeeds;
    public final ReportedExposures exposures;
    public final UnreachableEngines unreachableEngines;

    /** The gateways whose first confirmations after an upgrade are missing. Their loans may hold reserves that fills have used. */
    public final BitSet upgradingGateways = new BitSet();

    /** Whether a gateway's report arrived in this entry. */
    private boolean hasNewReport;

    /** The members whose figures changed in this entry, and those in one of the maps by member. */
    private final BitSet membersToReview = new BitSet();

    /** The members whose requirement is computed in this entry, even if their pools have no deficit. */
    private final BitSet marginCallCandidates = new BitSet();

    private final BitSet membersInMarginCall = new BitSet();

    /** By member, the time of its last losing fill before a margin call, which the polls behind its marks must follow. */
    private final Map<Integer, Long> unpolledMarginCalls = new TreeMap<>();

    /** By member, the version of the marks at which a margin call must be confirmed once those polls have arrived. */
    private final Map<Integer, Long> unconfirmedMarginCalls = new TreeMap<>();

    private final Map<Integer, MarginDeficit> shortfalls = new TreeMap<>();

    /** By product, the lowest margin rate of the trading day, if it has been raised. */
    private final Map<Integer, Long> earlierMarginRates = new TreeMap<>();

    /** A cache for one entry, so it is not in snapshots. */
    private @Nullable StaleExposure staleExposure;

    private Consumer<LedgerMember> marginCallListener = member -> {};

    public FundsMonitor(
            Shard shard,
            Marks marks,
            Members members,
            RevaluationScheduler corrector,
            GrantedLeases leases,
            FeedMonitor feeds) {
        this.shard = shard;
        this.marks = marks;
        this.members = members;
        this.corrector = corrector;
        this.leases = leases;
        this.feeds = feeds;
        fundingStatuses = new FundingStatuses(shard);
        memberFeeds = new MemberFeeds(shard, marks, members, feeds);
        exposures = new ReportedExposures(shard);
        unreachableEngines = new UnreachableEngines(shard, members);
    }

    /** Must follow every change of the member's cash or valuation. */
    public void onFiguresChanged(LedgerMember member) {
        onMarginChanged(member);
        requireMarginCallReview(member);
    }

    /** Must follow the member's fills and confirmations. Funded ones start no margin call without a deficit. */
    public void onMarginChanged(LedgerMember member) {
        shard.lender.setTargets(shard.getFundsPool(member), member.getTargetEquity(), Math.max(0, sumMargin(member)));
        updateHold(member);
        shard.uses.changes.addResource(ResourceIds.getFunds(member.index));
    }

    void requireMarginCallReview(LedgerMember member) {
        marginCallCandidates.set(member.index);
    }

    public void onClaim(LedgerMember member) {
        membersToReview.set(member.index);
    }

    public void onEngineStatus(int gateway, EngineStatusDecoder status) {
        unreachableEngines.onStatus(gateway, status);
        for (LedgerMember member : members.listMembers()) {
            if (!members.getHedgeCredits().listUnconfirmedAccounts(member).isEmpty()) {
                membersToReview.set(member.index);
            }
        }
    }

    public void onMarginTermsChange(ReferenceData previousData) {
        for (int product = 0; product < previousData.getProductCount(); product++) {
            long marginRate = previousData.getProduct(product).marginRate();
            if (marginRate < shard.getReferenceData().getProduct(product).marginRate()) {
                earlierMarginRates.merge(product, marginRate, Math::min);
            }
        }
    }

    /** The settlement has expired all orders, and the shard has all of their fills. */
    public void onDaySettled() {
        earlierMarginRates.clear();
        staleExposure = null;
    }

    public void setWithdrawalHold(LedgerMember member, long amount) {
        member.withdrawalHold = amount;
        updateHold(member);
        updateUnconfirmedCredit(member);
    }

    public void onExposureReport(int gateway, ExposureReportDecoder report) {
        hasNewReport |= exposures.onReport(gateway, report, feeds.getStaleEngines());
    }

    /** Has this entry adjust the holds for stale feeds, so that they cover the new bounds before the change completes. */
    public void onBoundsChange() {
        feeds.expireHolds();
    }

    /** Probes the engines, and adjusts the holds for the stale ones. */
    public void reviewFeeds() {
        boolean isNewInterval = feeds.reviewFeeds();
        if (isNewInterval) {
            exposures.sendQueries(feeds.getStaleEngines());
        }
        isNewInterval |= hasNewReport;
        hasNewReport = false;
        if (!isNewInterval && feeds.getStaleEngines().isEmpty()) {
            return;
        }
        for (LedgerMember member : members.listMembers()) {
            // A loan falls only by a return, a fill, a confirmation or a reclaim, and each makes its pool dirty.
            if (!isNewInterval && !shard.getFundsPool(member).isDirty()) {
                continue;
            }
            long lentCredit = exposures.sumExposedCredit(member);
            if (isNewInterval || lentCredit < member.exposedCredit) {
                member.exposedCredit = lentCredit;
                updateHold(member);
            }
        }
    }

    public void reviewMembers(TermsCredits termsCredits) {
        for (int index = membersToReview.nextSetBit(0); index >= 0; index = membersToReview.nextSetBit(index + 1)) {
            LedgerMember member = members.getMember(index);
            reviewMarginCall(member);
            reviewShortfall(member, termsCredits);
            updateUnconfirmedCredit(member);
            boolean isUnproven = reviewFunding(member);
            membersToReview.set(
                    index,
                    isUnproven
                            || unpolledMarginCalls.containsKey(index)
                            || unconfirmedMarginCalls.containsKey(index)
                            || shortfalls.containsKey(index));
        }
    }

    /** Must follow the entry's last change of a member's figures. */
    public void endEntry() {
        marginCallCandidates.clear();
        staleExposure = null;
    }

    /** {@code listener} receives each member whose margin call has started or ended. */
    public void setMarginCallListener(Consumer<LedgerMember> listener) {
        marginCallListener = listener;
    }

    public boolean isInMarginCall(int member) {
        return membersInMarginCall.get(member);
    }

    public int getMarginCallCount() {
        return membersInMarginCall.cardinality();
    }

    public long getNextDeadlineNs() {
        long deadlineNs = feeds.getNextDeadlineNs();
        for (MarginDeficit shortfall : shortfalls.values()) {
            deadlineNs = Math.min(deadlineNs, shortfall.getNextDeadlineNs());
        }
        return deadlineNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        exposures.writeSnapshot(output);
        Snapshots.writeBits(output, membersToReview);
        Snapshots.writeBits(output, membersInMarginCall);
        writeLongsByIndex(output, unconfirmedMarginCalls);
        Snapshots.writeEach(output, shortfalls.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            entry.getValue().writeSnapshot(output);
        });
        writeLongsByIndex(output, earlierMarginRates);
        writeLongsByIndex(output, unpolledMarginCalls);
        fundingStatuses.writeSnapshot(output);
    }

    private static void writeLongsByIndex(DataOutput output, Map<Integer, Long> values) throws IOException {
        Snapshots.writeEach(output, values.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        exposures.readSnapshot(input);
        Snapshots.readBits(input, membersToReview);
        Snapshots.readBits(input, membersInMarginCall);
        Snapshots.readEach(input, () -> unconfirmedMarginCalls.put(input.readInt(), input.readLong()));
        Snapshots.readEach(
                input,
                () -> getOrAddShortfall(members.getMember(input.readInt())).readSnapshot(input));
        Snapshots.readEach(input, () -> earlierMarginRates.put(input.readInt(), input.readLong()));
        Snapshots.readEach(input, () -> unpolledMarginCalls.put(input.readInt(), input.readLong()));
        fundingStatuses.readSnapshot(input);
    }

    /**
     * A hold limits new credit and changes none of the member's figures, so it causes no margin call. A withdrawal is not paid while a
     * feed can hide a loss, so its amount covers that loss.
     */
    private void updateHold(LedgerMember member) {
        long staleHold = feeds.hasStaleFeed()
                ? member.getTargetEquity() - member.getTargetEquityAfter(computeStaleLoss(member))
                : 0;
        shard.lender.setHold(shard.getFundsPool(member), Math.max(member.withdrawalHold, staleHold));
        membersToReview.set(member.index);
    }

    private long computeStaleLoss(LedgerMember member) {
        if (staleExposure == null || !staleExposure.isComputedFrom(shard.getReferenceData(), feeds, marks)) {
            staleExposure = new StaleExposure(shard.getReferenceData(), feeds, marks, earlierMarginRates);
        }
        return staleExposure.computeLoss(member, members.getMemberPositions(), marks);
    }

    private void reviewMarginCall(LedgerMember member) {
        boolean isCandidate = marginCallCandidates.get(member.index)
                || membersInMarginCall.get(member.index)
                || unpolledMarginCalls.containsKey(member.index)
                || unconfirmedMarginCalls.containsKey(member.index)
                || exceedsEquity(member);
        boolean isInMarginCall = isCandidate && members.computeMarginCall(member) > 0;
        if (isInMarginCall && !membersInMarginCall.get(member.index)) {
            if (!confirmMarginCall(member)) {
                return;
            }
            shard.getCounter(LedgerCounter.MARGIN_CALLS_TOTAL).increment();
        }
        unpolledMarginCalls.remove(member.index);
        unconfirmedMarginCalls.remove(member.index);
        if (isInMarginCall != membersInMarginCall.get(member.index)) {
            membersInMarginCall.set(member.index, isInMarginCall);
            marginCallListener.accept(member);
            MarginCallStatusEncoder status = shard.writer
                    .begin(new MarginCallStatusEncoder())
                    .member(member.index)
                    .inMarginCall(Messages.toFlag(isInMarginCall));
            for (int gateway = 0; gateway < shard.layout.gatewayCount(); gateway++) {
                shard.writer.send(gateway, status);
            }
        }
    }

    /** A fill looks like a loss at marks that are older than it, so a margin call starts only at marks whose polls followed the fill. */
    private boolean confirmMarginCall(LedgerMember member) {
        long fillTimeNs = unpolledMarginCalls.computeIfAbsent(member.index, index -> member.lastLosingFillTimeNs);
        return (unconfirmedMarginCalls.containsKey(member.index) || memberFeeds.requireCurrentMarks(member, fillTimeNs))
                && corrector.requireVersion(
                        member, unconfirmedMarginCalls.computeIfAbsent(member.index, index -> marks.getVersion()));
    }

    /** Returns whether the member's funding is unproven. Credit that only awaits a gateway's first confirmation after an upgrade cancels nothing. */
    private boolean reviewFunding(LedgerMember member) {
        Pool pool = shard.getFundsPool(member);
        boolean isUnproven = pool.getDeficit() > 0 || (feeds.hasStaleFeed() && pool.getFree() < pool.getHold());
        boolean isUnfunded = isUnproven
                && exceedsEquity(member)
                && members.getHedgeCredits().listUnconfirmedAccounts(member).stream()
                        .noneMatch(credit ->
                                upgradingGateways.get(shard.getReferenceData().getAccountGateway(credit.account)));
        fundingStatuses.publishStatus(member.index, isUnfunded, isUnproven);
        return isUnproven;
    }

    private void reviewShortfall(LedgerMember member, TermsCredits termsCredits) {
        Pool pool = shard.getFundsPool(member);
        if (exceedsEquity(member) && pool.getOutstanding() + pool.getWithheldCredit() > 0) {
            getOrAddShortfall(member)
                    .reviewExcess(members, marks, corrector, memberFeeds, termsCredits, upgradingGateways);
        } else {
            shortfalls.remove(member.index);
        }
    }

    /** Returns what the shard collects, which is negative while a confirmation of a new hedge has overtaken its fills. */
    private long sumMargin(LedgerMember member) {
        return WideSum.clampResult(
                member.getMargin() + shard.getFundsPool(member).getWithheldCredit());
    }

    private boolean exceedsEquity(LedgerMember member) {
        Pool pool = shard.getFundsPool(member);
        return sumMargin(member) + pool.getCapacity() - pool.getFree() - pool.getSettled() > member.getMarkedEquity();
    }

    /** The amount takes a pass over portfolios, so it is updated only while a claim, a denial or a withdrawal depends on it. */
    private void updateUnconfirmedCredit(LedgerMember member) {
        Pool pool = shard.getFundsPool(member);
        if (member.withdrawalHold > 0 || pool.hasClaimOrDenial()) {
            long cents = members.getHedgeCredits()
                            .computeUnconfirmedCredit(member, unreachableEngines::isConfirmationExpected)
                    - Math.min(0, sumMargin(member));
            shard.lender.setUnconfirmedCredit(pool, cents);
        }
    }

    private MarginDeficit getOrAddShortfall(LedgerMember member) {
        return shortfalls.computeIfAbsent(member.index, index -> new MarginDeficit(shard, leases, member));
    }
}
