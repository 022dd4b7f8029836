package io.tidemark.ledger;

import io.tidemark.control.CommandAssembler;
import io.tidemark.control.CommandPlanner;
import io.tidemark.control.limits.AccountLimitPlanner;
import io.tidemark.control.limits.AccountLimitReport;
import io.tidemark.control.limits.ProtectionReport;
import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.archive.ArchiveRecorder;
import io.tidemark.ledger.archive.ArchiveState;
import io.tidemark.ledger.change.ChangeAuthority;
import io.tidemark.ledger.change.ChangeLog;
import io.tidemark.ledger.change.ChangeReceiver;
import io.tidemark.ledger.funds.Confirmations;
import io.tidemark.ledger.funds.DenialDeferrals;
import io.tidemark.ledger.funds.EngineFeeds;
import io.tidemark.ledger.funds.FundsMonitor;
import io.tidemark.ledger.lease.GrantedClosePermits;
import io.tidemark.ledger.lease.GrantedLeases;
import io.tidemark.ledger.limits.LimitReport;
import io.tidemark.ledger.limits.PositionLimits;
import io.tidemark.ledger.settlement.NegativeBalances;
import io.tidemark.ledger.settlement.Settlement;
import io.tidemark.ledger.settlement.SettlementReview;
import io.tidemark.ledger.state.AccountCredit;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.ledger.state.LedgerListener;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.Valuation;
import io.tidemark.ledger.transfer.Transfers;
import io.tidemark.ledger.valuation.FeedMonitor;
import io.tidemark.ledger.valuation.LateMembers;
import io.tidemark.ledger.valuation.RemovedCreditHolds;
import io.tidemark.ledger.valuation.RevaluationScheduler;
import io.tidemark.ledger.valuation.TermsCredits;
import io.tidemark.ledger.valuation.UnreportedFillHolds;
import io.tidemark.ledger.warning.ShardWarnings;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerLimit;
import io.tidemark.protocol.admin.LedgerProgress;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.SettlementEffect;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.admin.TransferRecord;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.user.UserStore;
import io.tidemark.protocol.wire.AccountReleasedDecoder;
import io.tidemark.protocol.wire.ArchiveCheckpointDecoder;
import io.tidemark.protocol.wire.BarrierDecoder;
import io.tidemark.protocol.wire.BeginRecoveryDecoder;
import io.tidemark.protocol.wire.ChangeAckDecoder;
import io.tidemark.protocol.wire.CorrectionEndDecoder;
import io.tidemark.protocol.wire.CorrectionResultDecoder;
import io.tidemark.protocol.wire.CreditRequestDecoder;
import io.tidemark.protocol.wire.CreditReturnDecoder;
import io.tidemark.protocol.wire.DayClosedDecoder;
import io.tidemark.protocol.wire.DeficitReportDecoder;
import io.tidemark.protocol.wire.EngineStatusDecoder;
import io.tidemark.protocol.wire.ExpiredLotsDecoder;
import io.tidemark.protocol.wire.ExposureReportDecoder;
import io.tidemark.protocol.wire.FillAckDecoder;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.FractionCollectionDecoder;
import io.tidemark.protocol.wire.FrozenReportDecoder;
import io.tidemark.protocol.wire.LeaseRequestDecoder;
import io.tidemark.protocol.wire.LimitDemandDecoder;
import io.tidemark.protocol.wire.LoggedCommandDecoder;
import io.tidemark.protocol.wire.LoggedCommandPartDecoder;
import io.tidemark.protocol.wire.LoggedTransferDecoder;
import io.tidemark.protocol.wire.LossReturnDecoder;
import io.tidemark.protocol.wire.MarginTermsAckDecoder;
import io.tidemark.protocol.wire.MarkChangeDecoder;
import io.tidemark.protocol.wire.MarkConfirmationDecoder;
import io.tidemark.protocol.wire.MovedPositionDecoder;
import io.tidemark.protocol.wire.PeerProbeDecoder;
import io.tidemark.protocol.wire.PeerReportDecoder;
import io.tidemark.protocol.wire.PollAgesDecoder;
import io.tidemark.protocol.wire.PositionConfirmationDecoder;
import io.tidemark.protocol.wire.PositionQueryDecoder;
import io.tidemark.protocol.wire.PriceBoundDecoder;
import io.tidemark.protocol.wire.PriceProgressDecoder;
import io.tidemark.protocol.wire.PriceSetDecoder;
import io.tidemark.protocol.wire.ProfitFractionDecoder;
import io.tidemark.protocol.wire.RegroupingStatusDecoder;
import io.tidemark.protocol.wire.RelayedCancelDecoder;
import io.tidemark.protocol.wire.RetentionNoticeDecoder;
import io.tidemark.protocol.wire.RevaluationRequestDecoder;
import io.tidemark.protocol.wire.SettlementProposalDecoder;
import io.tidemark.protocol.wire.SettlementVerdictDecoder;
import io.tidemark.protocol.wire.SpreadCountDecoder;
import io.tidemark.protocol.wire.StepPermitRequestDecoder;
import io.tidemark.protocol.wire.StepPermitReturnDecoder;
import io.tidemark.protocol.wire.StepProbeDecoder;
import io.tidemark.protocol.wire.WorkingLotsChangeDecoder;
import io.tidemark.protocol.wire.WorkingLotsTotalDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedImbalance;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.limits.AccountLimitStore;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One ledger shard: the advanced tier for the members and account groups that it owns. This class routes entries and
 * queries to the components; docs/ledger.md describes their rules. Only the replica's event-loop thread may call.
 */
public final class Ledger implements StateMachine, GroupView.LedgerView {
    private final FillReportDecoder fillDecoder = new FillReportDecoder();
    private final CreditRequestDecoder creditRequestDecoder = new CreditRequestDecoder();
    private final PositionConfirmationDecoder confirmationDecoder = new PositionConfirmationDecoder();
    private final PriceProgressDecoder progressDecoder = new PriceProgressDecoder();
    private final LeaseRequestDecoder leaseRequestDecoder = new LeaseRequestDecoder();

    private final Shard shard;
    private final Marks marks;
    private final Members members;
    private final RevaluationScheduler corrector;
    private final GrantedLeases leases;
    private final LateMembers lateMembers;
    private final GrantedClosePermits stepPermits;
    private final FeedMonitor feedMonitor;
    private final FundsMonitor monitor;
    private final PositionLimits limits;
    private final TermsCredits termsCredits;
    private final RemovedCreditHolds creditHolds;
    private final Confirmations confirmations;
    private final UnreportedFillHolds fillHolds;
    private final EngineFeeds feeds;
    private final DenialDeferrals deferrals;
    private final ChangeLog changeLog;
    private final Transfers transfers;
    private final Settlement settlement;
    private final SettlementReview review;
    private final NegativeBalances deficits;
    private final CommandAssembler assembler = new CommandAssembler();
    private final ChangeReceiver receiver;
    private final ChangeAuthority authority;
    private final LedgerReports reports;
    private final ArchiveRecorder recorder;
    private final ShardWarnings warnings;

    public Ledger(
            int index,
            GroupLayout layout,
            Exchange exchange,
            OpeningAllocation opening,
            AllocationPolicy policy,
            Outbox outbox,
            LedgerListener listener) {
        shard = new Shard(index, layout, exchange.referenceData(), opening, policy, outbox);
        marks = new Marks(shard.settings);
        members = new Members(shard, marks, exchange);
        corrector = new RevaluationScheduler(shard, marks, members);
        leases = new GrantedLeases(shard, listener);
        lateMembers = new LateMembers(shard, marks, members);
        stepPermits = new GrantedClosePermits(shard);
        feedMonitor = new FeedMonitor(shard, marks);
        monitor = new FundsMonitor(shard, marks, members, corrector, leases, feedMonitor);
        limits = new PositionLimits(shard);
        termsCredits = new TermsCredits(shard, members);
        creditHolds = new RemovedCreditHolds(shard, members);
        confirmations = new Confirmations(shard, members, corrector, monitor, termsCredits, creditHolds);
        fillHolds = new UnreportedFillHolds(shard, members, monitor.exposures);
        feeds = new EngineFeeds(shard, marks, feedMonitor, members, corrector, limits, confirmations);
        deferrals = new DenialDeferrals(shard, marks, members, corrector, monitor, termsCredits);
        changeLog = new ChangeLog(shard);
        settlement = new Settlement(shard, marks, members, corrector, monitor, confirmations);
        deficits = new NegativeBalances(shard, members, settlement);
        transfers = new Transfers(shard, marks, members, corrector, monitor, deficits, changeLog, listener);
        recorder = new ArchiveRecorder(shard, members, settlement);
        transfers.setAppliedListener(recorder::addTransfer);
        settlement.expiredPositions.setFillListener(recorder::addFill);
        review = new SettlementReview(shard, marks, feedMonitor, members, settlement);
        receiver = new ChangeReceiver(
                shard, marks, members, corrector, limits, settlement, monitor, termsCredits, confirmations);
        authority = new ChangeAuthority(
                shard,
                new CommandPlanner(shard.layout, shard.settings, marks::getPrice, settlement::getTradingDay),
                review,
                deficits,
                new CarriedImbalance(exchange),
                receiver,
                changeLog,
                leases);
        reports = new LedgerReports(shard, marks, members, deficits, leases, feedMonitor.probes);
        warnings = new ShardWarnings(shard, members, monitor::isInMarginCall);
        monitor.setMarginCallListener(warnings::reviewMarginCall);
    }

    @Override
    public void beginEntry(long logTimeNs, long wallTimeUs) {
        shard.beginEntry(logTimeNs, wallTimeUs);
        feedMonitor.probes.beginEntry(logTimeNs);
        leases.beginEntry();
        recorder.beginEntry();
    }

    @Override
    public void limitOmittedTime(long maxOmittedNs) {
        feedMonitor.probes.limitOmittedTime(maxOmittedNs);
    }

    @Override
    public void onLeaderChange() {
        feedMonitor.onLeaderChange();
        leases.onLeaderChange();
        assembler.onLeaderChange();
        settlement.fractions.onLeaderChange();
    }

    @Override
    public void onUpgrade(int sourceVersion) {
        confirmations.onUpgrade();
        termsCredits.onUpgrade();
        monitor.upgradingGateways.set(0, shard.layout.gatewayCount());
    }

    /** Applies a {@code LoggedTransfer}, a {@code LoggedCommand} or a part of one, as {@code AdminCodec} encodes them, or a checkpoint. */
    @Override
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        publishFills();
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case LoggedTransferDecoder.TEMPLATE_ID ->
                transfers.onTransfer(Messages.wrapDecoder(new LoggedTransferDecoder(), buffer, offset));
            case LoggedCommandDecoder.TEMPLATE_ID ->
                authority.onCommand(Messages.wrapDecoder(new LoggedCommandDecoder(), buffer, offset));
            case ArchiveCheckpointDecoder.TEMPLATE_ID ->
                getArchive().applyCheckpoint(Messages.wrapDecoder(new ArchiveCheckpointDecoder(), buffer, offset));
            case BeginRecoveryDecoder.TEMPLATE_ID -> {
                transfers.suspendWithdrawals();
                if (shard.index == LedgerRequest.AUTHORITY_SHARD) {
                    leases.fenceActiveGateways();
                    authority.onRecovery();
                }
            }
            case LoggedCommandPartDecoder.TEMPLATE_ID ->
                assembler
                        .addPart(Messages.wrapDecoder(new LoggedCommandPartDecoder(), buffer, offset))
                        .ifPresent(authority::onCommand);
            default -> throw Invariant.createViolation("a shard has no command with template " + templateId);
        }
    }

    @Override
    public void onMessage(int sourceGroup, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case FillReportDecoder.TEMPLATE_ID -> {
                feeds.onFill(sourceGroup, Messages.wrapDecoder(fillDecoder, buffer, offset));
                recorder.addFill(fillDecoder);
                monitor.exposures.onFill(shard.layout.getIndexInRole(sourceGroup), fillDecoder.tradeId());
            }
            case FrozenReportDecoder.TEMPLATE_ID -> shard.uses.onFrozenReport(sourceGroup, buffer, offset);
            case WorkingLotsChangeDecoder.TEMPLATE_ID -> shard.uses.onWorkingLotsChange(buffer, offset);
            case PriceSetDecoder.TEMPLATE_ID -> feeds.onPriceSet(buffer, offset);
            case PollAgesDecoder.TEMPLATE_ID -> feedMonitor.onPollAges(sourceGroup, buffer, offset);
            case PositionConfirmationDecoder.TEMPLATE_ID ->
                confirmations.onConfirmation(sourceGroup, Messages.wrapDecoder(confirmationDecoder, buffer, offset));
            case PriceProgressDecoder.TEMPLATE_ID ->
                feeds.onProgress(sourceGroup, Messages.wrapDecoder(progressDecoder, buffer, offset));
            case CreditRequestDecoder.TEMPLATE_ID, LimitDemandDecoder.TEMPLATE_ID -> {
                shard.getCounter(LedgerCounter.CREDIT_REQUESTS_TOTAL).increment();
                shard.lender.onMessage(sourceGroup, buffer, offset);
                if (Messages.getTemplateId(buffer, offset) == CreditRequestDecoder.TEMPLATE_ID) {
                    onCreditRequest(sourceGroup, Messages.wrapDecoder(creditRequestDecoder, buffer, offset));
                }
            }
            case CreditReturnDecoder.TEMPLATE_ID -> {
                shard.getCounter(LedgerCounter.CREDIT_RETURNS_TOTAL).increment();
                shard.lender.onMessage(sourceGroup, buffer, offset);
            }
            case LeaseRequestDecoder.TEMPLATE_ID -> {
                leases.onLeaseRequest(sourceGroup, Messages.wrapDecoder(leaseRequestDecoder, buffer, offset));
                if (leaseRequestDecoder.actingVersion() >= 5) {
                    monitor.upgradingGateways.clear(sourceGroup);
                }
            }
            default -> onRareMessage(sourceGroup, buffer, offset);
        }
    }

    public boolean isClosingDay() {
        return settlement.getRequestedDay() > settlement.getTradingDay();
    }

    public Members getMembers() {
        return members;
    }

    /** Unlike the frequent messages, these may read a requirement. */
    private void onRareMessage(int sourceGroup, DirectBuffer buffer, int offset) {
        publishFills();
        switch (Messages.getTemplateId(buffer, offset)) {
            case MarkConfirmationDecoder.TEMPLATE_ID ->
                marks.confirmFills(Messages.wrapDecoder(new MarkConfirmationDecoder(), buffer, offset)
                        .contract());
            case BarrierDecoder.TEMPLATE_ID ->
                leases.onBarrier(
                        shard.layout.getIndexInRole(sourceGroup),
                        Messages.wrapDecoder(new BarrierDecoder(), buffer, offset));
            case ProfitFractionDecoder.TEMPLATE_ID ->
                settlement.fractions.carryFractions(Messages.wrapDecoder(new ProfitFractionDecoder(), buffer, offset)
                        .amount());
            case FractionCollectionDecoder.TEMPLATE_ID ->
                settlement.fractions.onCollection(
                        Messages.wrapDecoder(new FractionCollectionDecoder(), buffer, offset));
            case StepPermitRequestDecoder.TEMPLATE_ID ->
                stepPermits.onRequest(
                        sourceGroup,
                        Messages.wrapDecoder(new StepPermitRequestDecoder(), buffer, offset)
                                .member());
            case StepPermitReturnDecoder.TEMPLATE_ID ->
                stepPermits.onReturn(sourceGroup, Messages.wrapDecoder(new StepPermitReturnDecoder(), buffer, offset));
            case WorkingLotsTotalDecoder.TEMPLATE_ID ->
                receiver.getExceededLimits()
                        .onTotal(
                                shard.layout.getIndexInRole(sourceGroup),
                                Messages.wrapDecoder(new WorkingLotsTotalDecoder(), buffer, offset));
            case PositionQueryDecoder.TEMPLATE_ID -> members.sendPositionTotals(sourceGroup);
            case ExposureReportDecoder.TEMPLATE_ID ->
                monitor.onExposureReport(
                        sourceGroup, Messages.wrapDecoder(new ExposureReportDecoder(), buffer, offset));
            case RelayedCancelDecoder.TEMPLATE_ID -> {
                RelayedCancelDecoder cancel = Messages.wrapDecoder(new RelayedCancelDecoder(), buffer, offset);
                int group = sourceGroup == cancel.gateway()
                        ? shard.layout.getEngineGroup(cancel.engine())
                        : cancel.gateway();
                shard.outbox.send(group, buffer, offset, Messages.HEADER_LENGTH + cancel.encodedLength());
            }
            case SpreadCountDecoder.TEMPLATE_ID ->
                termsCredits.onSpreadCount(
                        sourceGroup,
                        Messages.wrapDecoder(new SpreadCountDecoder(), buffer, offset)
                                .spreadCount());
            case MarginTermsAckDecoder.TEMPLATE_ID ->
                termsCredits.onMarginTermsAck(
                        sourceGroup,
                        Messages.wrapDecoder(new MarginTermsAckDecoder(), buffer, offset)
                                .changeNumber());
            case EngineStatusDecoder.TEMPLATE_ID ->
                monitor.onEngineStatus(sourceGroup, Messages.wrapDecoder(new EngineStatusDecoder(), buffer, offset));
            // Only a gateway of release 0.4.0 sent the next two.
            case FillAckDecoder.TEMPLATE_ID ->
                confirmations.onFillAck(Messages.wrapDecoder(new FillAckDecoder(), buffer, offset));
            case LossReturnDecoder.TEMPLATE_ID -> {
                LossReturnDecoder loss = Messages.wrapDecoder(new LossReturnDecoder(), buffer, offset);
                fillHolds.addHold(loss.member(), loss.contract(), loss.tradeId(), loss.amount());
            }
            case RetentionNoticeDecoder.TEMPLATE_ID -> {
                RetentionNoticeDecoder notice = Messages.wrapDecoder(new RetentionNoticeDecoder(), buffer, offset);
                fillHolds.addHold(notice.member(), notice.contract(), notice.tradeId(), notice.amount());
            }
            case CorrectionEndDecoder.TEMPLATE_ID -> {
                fillHolds.onCorrectionEnd(Messages.wrapDecoder(new CorrectionEndDecoder(), buffer, offset));
                receiver.onMessage(buffer, offset);
            }
            case RevaluationRequestDecoder.TEMPLATE_ID ->
                deferrals.onRevaluationRequest(Messages.wrapDecoder(new RevaluationRequestDecoder(), buffer, offset)
                        .member());
            case StepProbeDecoder.TEMPLATE_ID -> BatchScheduler.respondToProbe(sourceGroup, shard.writer);
            case PeerProbeDecoder.TEMPLATE_ID -> leases.onPeerProbe(sourceGroup, buffer, offset);
            case PeerReportDecoder.TEMPLATE_ID ->
                leases.onPeerReport(sourceGroup, Messages.wrapDecoder(new PeerReportDecoder(), buffer, offset));
            case DayClosedDecoder.TEMPLATE_ID ->
                settlement.onDayClosed(Messages.wrapDecoder(new DayClosedDecoder(), buffer, offset));
            case ExpiredLotsDecoder.TEMPLATE_ID ->
                settlement.onExpiredLots(Messages.wrapDecoder(new ExpiredLotsDecoder(), buffer, offset));
            case SettlementProposalDecoder.TEMPLATE_ID ->
                review.onProposal(sourceGroup, Messages.wrapDecoder(new SettlementProposalDecoder(), buffer, offset));
            case SettlementVerdictDecoder.TEMPLATE_ID ->
                review.recordVerdict(
                        sourceGroup,
                        Messages.wrapDecoder(new SettlementVerdictDecoder(), buffer, offset)
                                .objection());
            case DeficitReportDecoder.TEMPLATE_ID ->
                deficits.onReport(sourceGroup, Messages.wrapDecoder(new DeficitReportDecoder(), buffer, offset));
            case ChangeAckDecoder.TEMPLATE_ID ->
                authority.onAck(sourceGroup, Messages.wrapDecoder(new ChangeAckDecoder(), buffer, offset));
            case AccountReleasedDecoder.TEMPLATE_ID -> authority.onAccountReleased(buffer, offset);
            case MovedPositionDecoder.TEMPLATE_ID -> authority.onMovedPosition(buffer, offset);
            case RegroupingStatusDecoder.TEMPLATE_ID ->
                authority.onRegroupingStatus(Messages.wrapDecoder(new RegroupingStatusDecoder(), buffer, offset));
            case CorrectionResultDecoder.TEMPLATE_ID ->
                authority.onCorrectionResult(
                        sourceGroup, Messages.wrapDecoder(new CorrectionResultDecoder(), buffer, offset));
            case MarkChangeDecoder.TEMPLATE_ID -> {
                MarkChangeDecoder mark = Messages.wrapDecoder(new MarkChangeDecoder(), buffer, offset);
                changeLog.addMark(mark.actor(), mark.contract(), mark.price());
            }
            case PriceBoundDecoder.TEMPLATE_ID -> {
                if (shard.index == LedgerRequest.AUTHORITY_SHARD) {
                    authority.onBoundRequest(Messages.wrapDecoder(new PriceBoundDecoder(), buffer, offset));
                } else {
                    receiver.onMessage(buffer, offset);
                }
            }
            default -> receiver.onMessage(buffer, offset);
        }
    }

    /** Each phase uses what the earlier ones have recorded, so nothing is paid out or lent that a loss of this entry needs. */
    @Override
    public void endEntry() {
        publishFills();
        reclaimLostGateways();
        authority.advanceMoves();
        corrector.runSlice(this::onRevalued);
        advanceSettlement();
        reviewFunds();
        shard.lender.endEntry();
        reportProgress();
    }

    private void reclaimLostGateways() {
        leases.endEntry();
        confirmations.confirmReclaimedEpochs();
        termsCredits.updateLostGateways(leases);
    }

    /** Leaves every member's figures final for this entry, and in its pool. */
    private void advanceSettlement() {
        int tradingDay = getTradingDay();
        settlement.settleIfReady();
        if (tradingDay != getTradingDay()) {
            monitor.onDaySettled();
            stepPermits.forgetStepLosses(member -> members.computeMarginCall(members.getMember(member)) > 0);
        }
        publishFills();
        deficits.publishChanges();
        recorder.followSettlement();
    }

    /** Holds for stale feeds precede withdrawals, and a paid withdrawal lowers the equity that margin calls and shortfalls use. */
    private void reviewFunds() {
        monitor.reviewFeeds();
        transfers.advanceWithdrawals();
        monitor.reviewMembers(termsCredits);
    }

    /** These messages follow the entry's grants and recalls in each channel, so their recipients have those first. */
    private void reportProgress() {
        deferrals.reviewFeeds();
        corrector.sendNotice();
        receiver.completeChanges();
        authority.advanceRollouts();
        // Shard 0 applies a rollout's first stage at once, also one that has waited for a settlement.
        publishFills();
        monitor.endEntry();
        lateMembers.endEntry();
        warnings.endEntry();
    }

    /** Updates the pools of the members with new fills or confirmations. Must precede any use of those. */
    private void publishFills() {
        members.drainChangedMembers(monitor::onMarginChanged);
        termsCredits.updateChangedAccounts();
        creditHolds.updateHolds(monitor::onFiguresChanged);
        fillHolds.releaseReportedFills();
    }

    private void onRevalued(LedgerMember member) {
        monitor.onFiguresChanged(member);
        termsCredits.onRevalued(member);
        creditHolds.reviewMember(member);
        deferrals.tryEndDeferral(member);
    }

    /** A claim may need the margin that a change frees, so it is not denied until the member's figures have that change. */
    private void onCreditRequest(int holder, CreditRequestDecoder request) {
        if (request.smallestClaim() > 0 && ResourceIds.isFunds(request.resource())) {
            LedgerMember member = members.getMember(ResourceIds.getOwner(request.resource()));
            deferrals.onClaim(member, holder);
            monitor.onClaim(member);
        }
    }

    @Override
    public long getNextDeadlineNs() {
        long timerNs = Math.min(
                Math.min(leases.getNextDeadlineNs(), authority.getNextDeadlineNs()),
                Math.min(transfers.getNextDeadlineNs(), monitor.getNextDeadlineNs()));
        timerNs = Math.min(timerNs, deferrals.getNextDeadlineNs());
        timerNs = Math.min(timerNs, receiver.getExceededLimits().getNextDeadlineNs());
        timerNs = Math.min(timerNs, lateMembers.getNextDeadlineNs());
        timerNs = Math.min(timerNs, creditHolds.getNextDeadlineNs());
        timerNs = Math.min(timerNs, warnings.getNextDeadlineNs());
        return Math.min(timerNs, Math.min(corrector.getNextDeadlineNs(), shard.lender.getNextDeadlineNs()));
    }

    @Override
    public void writeSnapshot(DataOutput output) throws IOException {
        Set<Long> writtenVersions = new HashSet<>();
        output.writeByte(Snapshots.STATE_VERSION);
        shard.writeSnapshot(output);
        marks.writeSnapshot(output);
        members.writeSnapshot(output, writtenVersions);
        corrector.writeSnapshot(output, writtenVersions);
        leases.writeSnapshot(output);
        stepPermits.writeSnapshot(output);
        monitor.writeSnapshot(output);
        feeds.writeSnapshot(output);
        confirmations.writeSnapshot(output);
        termsCredits.writeSnapshot(output);
        fillHolds.writeSnapshot(output);
        creditHolds.writeSnapshot(output);
        monitor.unreachableEngines.writeSnapshot(output);
        Snapshots.writeBits(output, monitor.upgradingGateways);
        deferrals.writeSnapshot(output);
        changeLog.writeSnapshot(output);
        transfers.writeSnapshot(output);
        settlement.writeSnapshot(output);
        receiver.writeSnapshot(output);
        authority.writeSnapshot(output);
        review.writeSnapshot(output);
        assembler.writeSnapshot(output);
        recorder.writeSnapshot(output);
        deficits.writeSnapshot(output);
        receiver.getExceededLimits().writeSnapshot(output);
        lateMembers.writeSnapshot(output);
        warnings.writeSnapshot(output);
    }

    @Override
    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.checkVersion(input, "ledger snapshot", Snapshots.STATE_VERSION);
        Map<Long, Valuation> readVersions = new HashMap<>();
        shard.readSnapshot(input);
        marks.readSnapshot(input);
        members.readSnapshot(input, readVersions);
        corrector.readSnapshot(input, readVersions);
        leases.readSnapshot(input);
        stepPermits.readSnapshot(input);
        monitor.readSnapshot(input);
        feeds.readSnapshot(input);
        confirmations.readSnapshot(input);
        termsCredits.readSnapshot(input);
        fillHolds.readSnapshot(input);
        creditHolds.readSnapshot(input);
        monitor.unreachableEngines.readSnapshot(input);
        Snapshots.readBits(input, monitor.upgradingGateways);
        deferrals.readSnapshot(input);
        changeLog.readSnapshot(input);
        transfers.readSnapshot(input);
        settlement.readSnapshot(input);
        receiver.readSnapshot(input);
        authority.readSnapshot(input);
        review.readSnapshot(input);
        assembler.readSnapshot(input);
        recorder.readSnapshot(input);
        deficits.readSnapshot(input);
        receiver.getExceededLimits().readSnapshot(input);
        lateMembers.readSnapshot(input);
        warnings.readSnapshot(input);
    }

    public ReferenceData getReferenceData() {
        return shard.getReferenceData();
    }

    /** Returns the pool of a resource that this shard owns, for checks of conservation. Changes no state. */
    public Pool peekPool(long resource) {
        return shard.lender.peekPool(resource);
    }

    public int getFirstUnfencedEpoch(int gateway) {
        return shard.lender.getFirstUnfencedEpoch(gateway);
    }

    public int getFirstUnreclaimedEpoch(int gateway) {
        return shard.lender.getFirstUnreclaimedEpoch(gateway);
    }

    /** Returns the replicated part of the archive, for reads only. */
    public ArchiveState getArchive() {
        return recorder.getArchive();
    }

    /** Returns whether the statements of {@code tradingDay} are recent enough to be in memory, besides the archive. */
    public boolean hasStatements(int tradingDay) {
        return tradingDay < getTradingDay()
                && tradingDay >= Math.max(1, getTradingDay() - Settlement.RETAINED_DAY_COUNT);
    }

    public int getTradingDay() {
        return settlement.getTradingDay();
    }

    /** Returns, by limit, the expired lots that other shards have reported, and that stay held until this shard has settled. */
    public Map<Long, Long> getEarlyExpiredLots() {
        return settlement.expiredPositions.getEarlyLots();
    }

    public long getMark(int contract) {
        return marks.getPrice(contract);
    }

    /** Returns the positions of the accounts whose members this shard owns, for reads only. */
    public PositionStore getPositions() {
        return members.getAccountPositions();
    }

    /** Returns the positions against which this shard grants hedge credit, for reads only. */
    public PositionStore getConfirmedPositions() {
        return members.getHedgeCredits().getConfirmedPositions();
    }

    /** Returns the latest gateway epoch of the account's fills and confirmations. */
    public int getAccountEpoch(int account) {
        AccountCredit credit = members.getHedgeCredits().findCredit(account);
        return credit == null ? 0 : credit.epoch;
    }

    public long getWithheldCredit(int account) {
        AccountCredit credit = members.getHedgeCredits().findCredit(account);
        return credit == null ? 0 : credit.withheldCredit;
    }

    /** Returns the requirement of the reported positions of a member that this shard owns. */
    public long getRequirement(int member) {
        return members.computeRequirement(members.getMember(member));
    }

    /** Returns the cash of a member that this shard owns. */
    public long getCash(int member) {
        return members.getMember(member).getCash();
    }

    /** Returns whether a withdrawal has been requested and is not decided yet. */
    public boolean isWithdrawalPending(int member, long transferId) {
        return transfers.isWithdrawalPending(member, transferId);
    }

    /** Returns the pools that have been used. */
    public List<Pool> getPools() {
        return shard.lender.listPools();
    }

    /** Returns the lots on one side of an account whose member this shard owns. */
    public long getLots(int account, int contract, boolean longSide) {
        return members.getAccountPositions().getLots(account, contract, longSide);
    }

    @Override
    public Counters getCounters() {
        Map<String, Long> metrics = reports.collectMetrics();
        metrics.put("members_in_margin_call", (long) monitor.getMarginCallCount());
        metrics.put("stale_engines", (long) feedMonitor.getStaleEngines().cardinality());
        metrics.put("stale_contracts", (long) feedMonitor.getStaleContracts().cardinality());
        metrics.put("changes_in_progress", (long) authority.getRolloutCount());
        return new Counters(metrics, Map.of());
    }

    @Override
    public UserStore getUsers() {
        return shard.settings.getUsers();
    }

    @Override
    public UsageQuery.UsageReader getUsage() {
        return warnings.createReader();
    }

    @Override
    public Change getOutcome(LedgerRequest.Submit request) {
        if (changeLog.isKeyReused(request)) {
            throw new InvalidInputException(
                    "key " + Decimals.quote(request.key()) + " was already used for a different command");
        }
        return getChange(request.key());
    }

    public @Nullable Change findChange(String key) {
        Change change = changeLog.findCommand(key);
        return change == null ? null : authority.addProgress(change);
    }

    @Override
    public Change getChange(String key) {
        Change change = findChange(key);
        if (change == null) {
            throw new InvalidInputException(
                    shard.index == LedgerRequest.AUTHORITY_SHARD
                            ? "unknown key " + Decimals.quote(key)
                            : "commands go to shard " + LedgerRequest.AUTHORITY_SHARD + ", not to shard "
                                    + shard.index);
        }
        return change;
    }

    @Override
    public boolean isSuperseded(Command command) {
        return authority.isSuperseded(command);
    }

    @Override
    public TransferRecord getTransfer(LedgerRequest.GetTransfer query) {
        return transfers.describeTransfer(shard.getReferenceData().requireMember(query.member()), query.transferId());
    }

    @Override
    public List<Change> listChanges(LedgerRequest.ListChanges query) {
        return changeLog.listChanges(query.beforeTimeUs(), query.maxCount()).stream()
                .map(authority::addProgress)
                .toList();
    }

    @Override
    public Page<LedgerFunds> listFunds(LedgerRequest.ListFunds query) {
        return reports.listFunds(query);
    }

    @Override
    public Page<ExchangeInfo.AccountInfo> listAccounts(LedgerRequest.ListAccounts query, IntPredicate accountFilter) {
        return reports.listAccounts(query, accountFilter);
    }

    @Override
    public Page<UserInfo> listUsers(LedgerRequest.ListUsers query) {
        return reports.listUsers(query);
    }

    @Override
    public List<ExchangeInfo.ProtectionInfo> listProtections(LedgerRequest.ListProtections query) {
        return new ProtectionReport(shard.getReferenceData(), shard.settings.getProtections()).listRows(query.member());
    }

    @Override
    public int checkAccountLimits(LedgerRequest.CheckAccountLimits query) {
        return new AccountLimitPlanner(shard.settings, query.command()).countAccounts();
    }

    /** Returns the limits of all accounts if this is shard 0, for reads only. */
    public AccountLimitStore getAccountLimits() {
        return shard.settings.getAccountLimits();
    }

    @Override
    public Page<AccountLimit.Row> listAccountLimits(LedgerRequest.ListAccountLimits query) {
        return new AccountLimitReport(shard.getReferenceData(), shard.settings.getAccountLimits()).readPage(query);
    }

    @Override
    public List<Change> listMemberChanges(String member, LedgerRequest.ListChanges query) {
        return changeLog.listMemberChanges(member, query.beforeTimeUs(), query.maxCount()).stream()
                .map(authority::addProgress)
                .toList();
    }

    @Override
    public Page<LedgerLimit> listLimits(LedgerRequest.ListLimits query) {
        return new LimitReport(shard, limits, query).readPage();
    }

    @Override
    public Page<Statement> listStatements(LedgerRequest.ListStatements query) {
        return settlement.listStatements(
                query.tradingDay(), Math.max(0, query.start().index()));
    }

    @Override
    public List<SettlementEffect> previewSettlement(LedgerRequest.PreviewSettlement query) {
        return review.previewSettlement(query.command());
    }

    @Override
    public Statement getStatement(LedgerRequest.GetStatement query) {
        return settlement.getStatement(query.member(), query.tradingDay());
    }

    @Override
    public ExchangeInfo.MemberLocation locateMember(LedgerRequest.LocateMember query) {
        return reports.locateMember(query);
    }

    @Override
    public ExchangeInfo getExchange() {
        return reports.describeExchange(settlement.getTradingDay());
    }

    @Override
    public List<ExchangeInfo.KillSwitchInfo> listKillSwitches() {
        return reports.listKillSwitches();
    }

    @Override
    public List<ExchangeInfo.LeadInfo> listLeads() {
        return reports.listLeads();
    }

    @Override
    public Page<ExchangeInfo.SpreadInfo> listSpreads(LedgerRequest.ListSpreads query) {
        return reports.listSpreads(query);
    }

    @Override
    public long getLogTimeNs() {
        return shard.getNowNs();
    }

    @Override
    public LedgerProgress getProgress() {
        return new LedgerProgress(feeds.listPositions(), marks.getVersion(), corrector.computeCorrectedVersion());
    }
}
