package io.tidemark.audit.log;

import io.tidemark.audit.archive.ArchiveAudit;
import io.tidemark.audit.log.state.CashBook;
import io.tidemark.audit.log.state.ClusterDefinition;
import io.tidemark.audit.log.state.Descriptions;
import io.tidemark.audit.log.state.ExpectedCredits;
import io.tidemark.audit.log.state.ExpectedExpiries;
import io.tidemark.audit.log.state.ExpectedFigures;
import io.tidemark.audit.log.state.ExpectedPositions;
import io.tidemark.audit.log.state.FillSequence;
import io.tidemark.audit.log.state.LoanBook;
import io.tidemark.audit.promise.PositionResources;
import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.state.LedgerListener;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.BarrierDecoder;
import io.tidemark.protocol.wire.CorrectionResultDecoder;
import io.tidemark.protocol.wire.CreditReturnDecoder;
import io.tidemark.protocol.wire.DayClosedDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.ExpiredLotsDecoder;
import io.tidemark.protocol.wire.FillAckDecoder;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.HeldLotsChangeDecoder;
import io.tidemark.protocol.wire.LoggedTransferDecoder;
import io.tidemark.protocol.wire.PositionConfirmationDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferResultDecoder;
import io.tidemark.protocol.wire.WarningChangeDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.channel.Outbox;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Checks that a ledger shard never has more lent and settled than a resource's capacity, and that its positions, cash
 * and margin figures follow from the fills and transfers that it received.
 */
final class LedgerChecker extends GroupChecker {
    final LoanBook loanBook;
    final CashBook cashBook;
    final ArchiveAudit archive;

    private final int shard;
    private final Ledger ledger;
    private final FillSequence fills;
    private final FillReportDecoder fillDecoder = new FillReportDecoder();
    private final AllocationDecoder allocationDecoder = new AllocationDecoder();
    private final CreditReturnDecoder returnDecoder = new CreditReturnDecoder();
    private final PositionConfirmationDecoder confirmationDecoder = new PositionConfirmationDecoder();

    private final ExpectedFigures figures;
    private final ExpectedExpiries expiries;
    private final ExpectedCredits credits;
    private final WarningAudit warnings;

    private ExpectedPositions positions;
    private int tradingDay;
    private ReferenceData comparedData;
    private boolean hasSeenChangedRules;

    /** Before the end of the entry, in which shard 0 can settle and then change an account's group. */
    private ReferenceData settlementData;

    LedgerChecker(ClusterDefinition cluster, int group, Outbox outbox, LedgerListener listener) {
        super(cluster, group);
        ReferenceData opening = cluster.exchange().referenceData();
        shard = cluster.layout().getIndexInRole(group);
        fills = new FillSequence(cluster.layout());
        loanBook = new LoanBook(cluster);
        warnings = new WarningAudit(loanBook);
        positions = new ExpectedPositions(
                cluster.exchange().createPositionStore(account -> isOwnerOf(opening.getAccountMember(account))),
                opening.getAccountCount());
        ledger = new Ledger(
                shard,
                cluster.layout(),
                cluster.exchange(),
                cluster.opening(),
                cluster.policy(),
                observeOutbox(outbox),
                (buffer, offset, length) -> {
                    observeTransferResult(Messages.wrapDecoder(new TransferResultDecoder(), buffer, offset));
                    listener.onTransferResult(buffer, offset, length);
                });
        archive = new ArchiveAudit(cluster.exchange(), ledger);
        cashBook = new CashBook(cluster.layout(), ledger, loanBook);
        figures = new ExpectedFigures(ledger::getReferenceData, () -> positions.store);
        settlementData = ledger.getReferenceData();
        expiries = new ExpectedExpiries(cluster.layout(), shard, ledger, loanBook);
        credits = new ExpectedCredits(ledger, positions.store);
        tradingDay = ledger.getTradingDay();
        comparedData = opening;
    }

    @Override
    public Ledger getStateMachine() {
        return ledger;
    }

    ExpectedPositions getPositions() {
        return positions;
    }

    /** Returns whether products, contracts, spreads or limits have differed from the opening data after any checked entry, or the desk has corrected a position. */
    boolean hasSeenChangedRules() {
        compareRules();
        return hasSeenChangedRules;
    }

    @SuppressWarnings("ReferenceEquality") // Each change creates a new instance.
    private void compareRules() {
        ReferenceData current = ledger.getReferenceData();
        if (current != comparedData && !hasSeenChangedRules) {
            ReferenceData opening = cluster.exchange().referenceData();
            comparedData = current;
            hasSeenChangedRules = !opening.getProducts().equals(current.getProducts())
                    || !opening.getContracts().equals(current.getContracts())
                    || !opening.getSpreads().equals(current.getSpreads())
                    || current.hasGroupChanges()
                    || IntStream.range(0, current.getAccountCount())
                            .anyMatch(account -> current.getMoveCount(account) > 0)
                    || !opening.getLimitOverrides().equals(current.getLimitOverrides());
        }
    }

    @Override
    public void onLeaderChange() {
        cashBook.observeLeaderChange(getLogTimeNs());
        super.onLeaderChange();
    }

    @Override
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == LoggedTransferDecoder.TEMPLATE_ID) {
            cashBook.observeRequest(Messages.wrapDecoder(new LoggedTransferDecoder(), buffer, offset));
        }
        super.onCommand(buffer, offset, length);
    }

    @Override
    void observeReceived(int sourceGroup, DirectBuffer buffer, int offset) {
        credits.followMoves(positions.store);
        switch (Messages.getTemplateId(buffer, offset)) {
            case FillReportDecoder.TEMPLATE_ID ->
                observeFill(sourceGroup, Messages.wrapDecoder(fillDecoder, buffer, offset));
            case CreditReturnDecoder.TEMPLATE_ID ->
                loanBook.addReturn(sourceGroup, Messages.wrapDecoder(returnDecoder, buffer, offset));
            case PositionConfirmationDecoder.TEMPLATE_ID ->
                observeConfirmation(sourceGroup, Messages.wrapDecoder(confirmationDecoder, buffer, offset));
            case FillAckDecoder.TEMPLATE_ID -> {
                FillAckDecoder ack = Messages.wrapDecoder(new FillAckDecoder(), buffer, offset);
                credits.tryEnterEpoch(ack.account(), ack.epoch());
            }
            case ExpiredLotsDecoder.TEMPLATE_ID ->
                expiries.observeReceived(Messages.wrapDecoder(new ExpiredLotsDecoder(), buffer, offset));
            case CorrectionResultDecoder.TEMPLATE_ID -> hasSeenChangedRules = true;
            case HeldLotsChangeDecoder.TEMPLATE_ID -> {
                HeldLotsChangeDecoder change = Messages.wrapDecoder(new HeldLotsChangeDecoder(), buffer, offset);
                loanBook.getLoans(change.resource()).heldLots += change.weightedLots();
            }
            case DayClosedDecoder.TEMPLATE_ID -> expiries.loadLimits(positions);
            case BarrierDecoder.TEMPLATE_ID -> {
                BarrierDecoder barrier = Messages.wrapDecoder(new BarrierDecoder(), buffer, offset);
                loanBook.addBarrier(cluster.layout().getIndexInRole(sourceGroup), barrier.gateway(), barrier.epoch());
            }
            default -> {}
        }
    }

    @Override
    void observeSent(int destinationGroup, DirectBuffer buffer, int offset) {
        if (destinationGroup == 0) {
            if (Messages.getTemplateId(buffer, offset) == WarningChangeDecoder.TEMPLATE_ID) {
                followSettlement();
            }
            warnings.observeSent(buffer, offset, getLogTimeNs());
        }
        if (Messages.getTemplateId(buffer, offset) == ExpiredLotsDecoder.TEMPLATE_ID) {
            expiries.observeSent(Messages.wrapDecoder(new ExpiredLotsDecoder(), buffer, offset));
        } else if (Messages.getTemplateId(buffer, offset) == AllocationDecoder.TEMPLATE_ID) {
            // The entry of a settlement may lend the lots that have expired.
            followSettlement();
            AllocationDecoder allocation = Messages.wrapDecoder(allocationDecoder, buffer, offset);
            loanBook.addAllocation(destinationGroup, allocation);
            // Only a grant raises the sum, which may exceed a limit that was lowered below the lots in use.
            if (allocation.amount() > 0 && !ResourceIds.isFunds(allocation.resource())) {
                LoanBook.Loans loans = loanBook.getLoans(allocation.resource());
                checkLimit(ledger.getReferenceData(), allocation.resource(), loans.heldLots + loans.getTotal());
            }
        }
    }

    @Override
    public void endEntry() {
        settlementData = ledger.getReferenceData();
        super.endEntry();
        compareRules();
        credits.followMoves(positions.store);
        credits.endEntry();
        warnings.endEntry();
        archive.observeSealedSegments();
        followSettlement();
        expiries.checkReports();
        listMembers().forEach(this::checkFunds);
    }

    @Override
    void restoreModel() {
        positions = new ExpectedPositions(
                ledger.getPositions(), ledger.getReferenceData().getAccountCount());
        tradingDay = ledger.getTradingDay();
        loanBook.restoreFrom(ledger);
        credits.restoreFromLedger();
        ledger.getEarlyExpiredLots().forEach((resource, lots) -> loanBook.getLoans(resource).heldLots -= lots);
        expiries.loadLimits(positions);
        listMembers().forEach(cashBook::restoreCash);
    }

    @Override
    void checkState() {
        ReferenceData referenceData = ledger.getReferenceData();
        for (int account = 0; account < referenceData.getAccountCount(); account++) {
            positions.checkAccount(referenceData, account, ledger.getPositions(), "ledger");
        }
        ledger.getPools().forEach(this::checkPool);
        if (ledger.getProgress().correctedVersion() == ledger.getProgress().latestVersion()) {
            checkFigures(referenceData);
        }
    }

    private void observeTransferResult(TransferResultDecoder result) {
        followSettlement();
        cashBook.observeResult(result, getLogTimeNs(), getWallTimeUs());
    }

    private void observeConfirmation(int gateway, PositionConfirmationDecoder message) {
        if (credits.observeConfirmation(gateway, message)) {
            long funds = ResourceIds.getFunds(ledger.getReferenceData().getAccountMember(message.account()));
            loanBook.spendLoan(funds, gateway, message.epoch(), message.spentReserve());
        }
    }

    private void observeFill(int engineGroup, FillReportDecoder fill) {
        ReferenceData referenceData = ledger.getReferenceData();
        int member = referenceData.getAccountMember(fill.account());
        int gateway = referenceData.getAccountGateway(fill.account());
        boolean opening = fill.effect() == Effect.OPEN;
        boolean longSide = (fill.side() == Side.BUY) == opening;
        long addedLots = opening ? fill.quantity() : -fill.quantity();
        boolean isBust = fill.reason() == Reason.TRADE_BUSTED;
        if (!isBust) {
            fills.addFill(engineGroup, fill.tradeId(), fill.side());
        }
        PositionResources.visitLimits(referenceData, fill.account(), fill.contract(), longSide, (resource, weight) -> {
            if (isOwnerOf(ResourceIds.getOwner(resource)) && isBust && opening) {
                loanBook.getLoans(resource).heldLots += addedLots * weight;
            } else if (isOwnerOf(ResourceIds.getOwner(resource))) {
                long engineLots = Math.max(0, fill.engineQuantity());
                loanBook.spendLoan(resource, engineGroup, 0, engineLots * weight);
                loanBook.spendLoan(resource, gateway, fill.epoch(), (addedLots - engineLots) * weight);
            }
        });
        if (isOwnerOf(member)) {
            long uncollectedFreeze = fill.actingVersion() >= 5 ? Math.max(0, fill.uncollectedFreeze()) : 0;
            loanBook.spendLoan(
                    ResourceIds.getFunds(member), gateway, fill.epoch(), fill.frozenAmount() + uncollectedFreeze);
            credits.observeFill(fill);
            loanBook.spendLoan(ResourceIds.getFunds(member), engineGroup, 0, fill.topUpAmount());
            positions.addLots(referenceData, fill.account(), fill.contract(), longSide, addedLots);
            figures.addFill(
                    member,
                    longSide ? addedLots : -addedLots,
                    referenceData.computeLotValue(fill.contract(), fill.price()));
        }
    }

    private void followSettlement() {
        if (tradingDay == ledger.getTradingDay()) {
            return;
        }
        tradingDay = ledger.getTradingDay();
        expiries.closePositions(settlementData, positions, figures);
        if (isRestored()) {
            listMembers().forEach(cashBook::restoreCash);
            return;
        }
        Long2LongCounterMap profits = figures.computeProfits(new PortfolioCalculator(ledger.getReferenceData()));
        listMembers().forEach(member -> {
            long cash = cashBook.getCash(member);
            cashBook.addCash(member, profits.get(member));
            figures.deductProfit(member, cashBook.getCash(member) - cash);
        });
    }

    private void checkFunds(int member) {
        long resource = ResourceIds.getFunds(member);
        Pool pool = ledger.peekPool(resource);
        long lentCents = loanBook.getLoans(resource).getTotal();
        cashBook.checkCash(member);
        if (lentCents + pool.getSettled() > pool.getCapacity()) {
            throw Descriptions.createViolation(
                    ledger.getReferenceData(),
                    resource,
                    "%s lent and %s collected exceed the recorded equity of %s",
                    lentCents,
                    pool.getSettled(),
                    pool.getCapacity());
        }
        if (pool.getCapacity() - pool.getPendingCapacity() > Math.max(0, cashBook.getCash(member))) {
            throw Descriptions.createViolation(
                    ledger.getReferenceData(),
                    resource,
                    "the recorded equity of %s exceeds the cash of %s",
                    pool.getCapacity(),
                    cashBook.getCash(member));
        }
    }

    private void checkLimit(ReferenceData referenceData, long resource, long committedLots) {
        long limit = OpeningAllocation.getPositionLimit(referenceData, resource);
        if (committedLots > limit) {
            throw Descriptions.createViolation(
                    ledger.getReferenceData(),
                    resource,
                    "%s are held or lent, but the limit is %s",
                    committedLots,
                    limit);
        }
    }

    private void checkPool(Pool pool) {
        long resource = pool.getResource();
        LoanBook.Loans loans = loanBook.getLoans(resource);
        for (Pool.LoanBalance expected : loans.listBalances()) {
            long actual = pool.getOutstanding(expected.holder(), expected.epoch());
            if (actual != expected.outstanding()) {
                throw Descriptions.createViolation(
                        ledger.getReferenceData(),
                        resource,
                        "the loan to " + cluster.layout().getGroupName(expected.holder())
                                + " is %s, but the messages give %s",
                        actual,
                        expected.outstanding());
            }
        }
        if (!ResourceIds.isFunds(resource)) {
            if (cluster.opening().getCommitted(resource) > 0) {
                checkLimit(
                        cluster.exchange().referenceData(),
                        resource,
                        cluster.opening().getCommitted(resource));
            }
            if (pool.getSettled() - ledger.getEarlyExpiredLots().getOrDefault(resource, 0L) != loans.heldLots) {
                throw Descriptions.createViolation(
                        ledger.getReferenceData(),
                        resource,
                        "%s count as held, but the fills give %s",
                        pool.getSettled(),
                        loans.heldLots);
            }
        }
    }

    /** Compares the incrementally maintained requirement and profit with a computation from scratch. */
    private void checkFigures(ReferenceData referenceData) {
        PortfolioCalculator calculator = new PortfolioCalculator(referenceData);
        IntStream.range(0, referenceData.getContractCount())
                .forEach(contract -> calculator.setMark(contract, ledger.getMark(contract)));
        Long2LongCounterMap requirements = figures.computeRequirements(calculator);
        Long2LongCounterMap collectedMargins = figures.computeCollectedMargins(calculator, credits);
        Long2LongCounterMap profits = figures.computeProfits(calculator);
        listMembers().forEach(member -> {
            Pool pool = ledger.peekPool(ResourceIds.getFunds(member));
            long requirement = ledger.getRequirement(member);
            if (requirement != requirements.get(member)) {
                throw Descriptions.createViolation(
                        referenceData,
                        pool.getResource(),
                        "the requirement is %s instead of %s",
                        requirement,
                        requirements.get(member));
            }
            long margin = pool.getSettled() + pool.getPendingSettled();
            // During a settlement, expired lots lose their credit account by account.
            if (margin != Math.max(0, collectedMargins.get(member)) && !ledger.isClosingDay()) {
                throw Descriptions.createViolation(
                        referenceData,
                        pool.getResource(),
                        "collected and pending margin are %s instead of %s",
                        margin,
                        collectedMargins.get(member));
            }
            long equity = pool.getCapacity() - pool.getPendingCapacity();
            long expectedEquity = Math.max(0, cashBook.getCash(member) + Math.min(0, profits.get(member)));
            if (!isRestored() && equity != expectedEquity) {
                throw Descriptions.createViolation(
                        referenceData,
                        pool.getResource(),
                        "recorded equity less pending loss is %s instead of %s",
                        equity,
                        expectedEquity);
            }
        });
    }

    private IntStream listMembers() {
        return IntStream.range(0, ledger.getReferenceData().getMemberCount()).filter(this::isOwnerOf);
    }

    private boolean isOwnerOf(int owner) {
        return cluster.layout().getOwnerShard(owner) == shard;
    }
}
