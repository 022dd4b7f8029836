package io.tidemark.engine.matching;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.engine.book.BookOrderTable;
import io.tidemark.engine.book.Books;
import io.tidemark.engine.book.DeskOrders;
import io.tidemark.engine.book.SelectedOrders;
import io.tidemark.engine.feed.MarkReporter;
import io.tidemark.engine.feed.Reporter;
import io.tidemark.engine.limits.DeferredOrders;
import io.tidemark.engine.limits.EngineLots;
import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.holder.Slice;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.base.SelfMatchKeys;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Matches orders in price-time priority. An opening order trades only once its freeze, plus a top-up from the engine's
 * slice, covers the margin at the trade price. While it waits for the top-up it is off the book, and only the later
 * orders of its account wait with it. The id of its claim is the account.
 *
 * <p>A resting order trades at its own price, so it is short only after a rise of the margin rate. It then stays on the book,
 * and the incoming order waits for that top-up as it would for its own.
 *
 * <p>An order that has more makers than the budget allows becomes one of the {@link HeldOrders}, and continues in steps.
 */
public final class Matcher {
    /** The outcome of an order that waits for a top-up. */
    private static final Reason WAITING = Reason.NULL_VAL;

    /** The outcome of an order that waits for a step. It is never reported. */
    private static final Reason HELD = Reason.ENGINE_UNAVAILABLE;

    /** An order may visit this many makers without a budget, so that an ordinary one never waits for a sweep of another contract. */
    private static final int MAX_GUARANTEED_MAKER_COUNT = 8;

    /** A channel selects another route about 400 ms after a link has broken. */
    private static final long TOP_UP_EXTENSION_NS = TimeUnit.MILLISECONDS.toNanos(600);

    private final int engine;
    private final int engineCount;
    private final BookOrderTable orders;
    private final Holder holder;
    private final EngineLots lots;
    private final Reporter reporter;
    private final MarkReporter marks;
    private final Books books;
    private final WaitingOrders waitingOrders;
    private final HeldOrders heldOrders;
    private final DeferredOrders deferredOrders;
    private final DeskOrders deskOrders;
    private final SelectedOrders selected;
    private final BatchScheduler pacer;
    private final int guaranteedMakerCount;
    /** Set and restored by the {@code DayCloser}. */
    private final BitSet suspendedContracts;

    private ReferenceData referenceData;
    private long tradeCount;

    /** False between entries. */
    private boolean isRecovering;

    /** The granted top-up that the order being matched has not spent yet. It is 0 between calls. */
    private long reservedCredit;

    // The same for the resting orders of one member.
    private long reservedMakerCredit;
    private int reservedMakerMember;

    public Matcher(
            int engine,
            ReferenceData referenceData,
            BookOrderTable orders,
            Books books,
            WaitingOrders waitingOrders,
            HeldOrders heldOrders,
            DeferredOrders deferredOrders,
            DeskOrders deskOrders,
            SelectedOrders selected,
            BatchScheduler pacer,
            Holder holder,
            EngineLots lots,
            Reporter reporter,
            MarkReporter marks,
            BitSet suspendedContracts) {
        this.engine = engine;
        this.engineCount = referenceData.getEngineCount();
        this.referenceData = referenceData;
        this.orders = orders;
        this.holder = holder;
        this.lots = lots;
        this.reporter = reporter;
        this.marks = marks;
        this.suspendedContracts = suspendedContracts;
        this.books = books;
        this.waitingOrders = waitingOrders;
        this.heldOrders = heldOrders;
        this.deferredOrders = deferredOrders;
        this.deskOrders = deskOrders;
        this.selected = selected;
        this.pacer = pacer;
        guaranteedMakerCount = Math.min(MAX_GUARANTEED_MAKER_COUNT, pacer.getBatchSize());
    }

    ReferenceData getReferenceData() {
        return referenceData;
    }

    public void setReferenceData(ReferenceData referenceData) {
        books.addContracts(referenceData.getContractCount());
        this.referenceData = referenceData;
    }

    public long getTradeCount() {
        return tradeCount;
    }

    public void endEntry() {
        isRecovering = false;
    }

    /** Skips the trade ids of the lost interval. Nothing trades in this entry, in which a grant can precede the recovery's halt. */
    public void beginRecovery(long skippedCount) {
        isRecovering = true;
        tradeCount += skippedCount;
    }

    public void placeOrder(BookOrder order) {
        if (order.isDeskOrder() && deskOrders.tryKeepOrder(order)) {
            return;
        }
        // Behind a held order it is held too, because that order may yet join the account's queue.
        boolean isQueued = waitingOrders.hasQueue(order.getAccount()) && !heldOrders.hasEarlierOrder(order);
        if (deferredOrders.hasEarlierRequest(order)) {
            deferredOrders.addOrder(order);
        } else if (isQueued || !tryCompleteOrder(order)) {
            waitingOrders.appendOrder(order, holder.getTimeNs());
        }
    }

    /** {@code quantity} exceeds the filled lots. */
    void amendOrder(BookOrder order, int quantity, long price, long lotMargin, long sequence) {
        reporter.reportAmendment(order, Reason.NONE);
        boolean heldClaim = holdsClaim(order);
        boolean losesPriority = price != order.getPrice() || quantity > order.getQuantity();
        if (losesPriority) {
            dequeueOrder(order);
            order.setSequence(sequence);
        }
        books.workingLots.countRestingLots(order, /* sign= */ -1);
        order.setQuantity(quantity);
        books.workingLots.countRestingLots(order, /* sign= */ 1);
        order.setPrice(price);
        order.setLotMargin(lotMargin);
        if (heldClaim) {
            restartQueue(order.getAccount());
        }
        if (losesPriority) {
            order.setDeadlineNs(holder.getParkDeadlineNs());
            placeOrder(order);
        }
    }

    void convertToOpening(BookOrder close) {
        close.setOpening(true);
        books.workingLots.countRestingLots(close, /* sign= */ 1);
    }

    public void cancelOrder(BookOrder order, Reason reason) {
        int account = order.getAccount();
        boolean heldClaim = holdsClaim(order);
        dequeueOrder(order);
        endOrder(order, reason);
        if (heldClaim) {
            restartQueue(account);
        }
    }

    /** Returns why the order must not trade any more, or {@code NONE}. */
    public Reason findEndReason(BookOrder order) {
        return selected.findReason(order);
    }

    /** Ends the order if it is one of the {@link SelectedOrders}, and returns whether it did. */
    public boolean cancelIfSelected(BookOrder order) {
        Reason reason = selected.findReason(order);
        if (reason != Reason.NONE) {
            cancelOrder(order, reason);
        }
        return reason != Reason.NONE;
    }

    public void anticipateTopUp(BookOrder order) {
        long amount = computeRestingTopUp(order);
        if (amount > 0) {
            holder.addExpectedDemand(getFundsSlice(order), amount);
        }
    }

    public boolean hasHeldOrders() {
        return !heldOrders.isEmpty();
    }

    public void resumeHeldOrders() {
        while (hasHeldOrders() && pacer.hasBudget()) {
            BookOrder order = heldOrders.removeNextOrder();
            pacer.spendOrder(order.getGateway());
            order.setDeadlineNs(holder.getParkDeadlineNs());
            placeOrder(order);
        }
    }

    /** Returns whether any order was ready. */
    public boolean resumeDeferredOrders() {
        boolean hasResumed = false;
        for (BookOrder order = deferredOrders.removeReadyOrder();
                order != null;
                order = deferredOrders.removeReadyOrder()) {
            order.setDeadlineNs(holder.getParkDeadlineNs());
            placeOrder(order);
            hasResumed = true;
        }
        return hasResumed;
    }

    /** Returns until when the account's claim waits on after its timeout, so that one broken link cancels no order. */
    public long extendDeadline(int account) {
        BookOrder order = waitingOrders.getFirstOrder(account);
        return reporter.isShardResponsive(waitingOrders.getMakerMember(account, getMember(order)))
                ? order.getDeadlineNs() + TOP_UP_EXTENSION_NS
                : 0;
    }

    public void onClaimResolved(int account, ClaimResult result) {
        BookOrder order = waitingOrders.getFirstOrder(account);
        int makerMember = waitingOrders.removeMakerMember(account);
        if (makerMember != WaitingOrders.NO_MEMBER) {
            onMakerClaimResolved(order, makerMember, result);
            resumeQueue(account);
        } else if (result == ClaimResult.GRANTED) {
            reservedCredit = order.getClaimedTopUp();
            resumeQueue(account);
        } else {
            cancelOrder(order, getReason(result));
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(tradeCount);
        books.writeSnapshot(output);
        waitingOrders.writeSnapshot(output);
        heldOrders.writeSnapshot(output);
        deferredOrders.writeSnapshot(output);
        waitingOrders.writeWaitStarts(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        tradeCount = input.readLong();
        books.readSnapshot(input, orders);
        waitingOrders.readSnapshot(input, orders);
        heldOrders.readSnapshot(input, orders);
        deferredOrders.readSnapshot(input, orders);
        waitingOrders.readWaitStarts(input);
    }

    /** The book may have changed during the wait, so a failure counts only against a maker that needs as much. */
    private void onMakerClaimResolved(BookOrder taker, int makerMember, ClaimResult result) {
        if (result == ClaimResult.DENIED) {
            // A sweep of many short orders may need a round trip for each, but waits for a silent ledger only once.
            taker.setDeadlineNs(holder.getParkDeadlineNs());
        }
        if (result == ClaimResult.GRANTED) {
            reservedMakerCredit = taker.getClaimedTopUp();
            reservedMakerMember = makerMember;
            return;
        }
        BookOrder maker = books.findMaker(taker);
        if (maker != null
                && getMember(maker) == makerMember
                && computeRestingTopUp(maker, Math.min(taker.getOpenQuantity(), maker.getOpenQuantity()))
                        >= taker.getClaimedTopUp()) {
            cancelOrder(maker, getReason(result));
        }
    }

    /** Trades, then rests, holds or ends the order. Returns false if it must wait for a top-up instead. */
    private boolean tryCompleteOrder(BookOrder taker) {
        Reason outcome = matchOrder(taker);
        releaseReservedMakerCredit();
        if (outcome == WAITING) {
            return false;
        }
        releaseReservedCredit(taker);
        if (taker.getOpenQuantity() == 0) {
            retireOrder(taker, Reason.NONE);
        } else if (outcome == HELD) {
            heldOrders.addOrder(taker);
        } else if (outcome != Reason.NONE) {
            endOrder(taker, outcome);
        } else if (taker.isImmediateOrCancel()) {
            endOrder(taker, Reason.IOC_UNFILLED);
        } else if (orders.isBeyondCapacity(taker.getGateway())) {
            endOrder(taker, Reason.OVERLOADED);
        } else {
            books.addOrder(taker);
        }
        return true;
    }

    /** Returns why the contract does not trade, or {@code NONE}. */
    public Reason getRefusal(int contract) {
        Reason refusal = referenceData.getRefusal(contract);
        return refusal == Reason.NONE && (isRecovering || suspendedContracts.get(contract)) ? Reason.HALTED : refusal;
    }

    /** Trades while {@code taker} crosses the book, and returns what stopped it, or {@code NONE}. */
    private Reason matchOrder(BookOrder taker) {
        Reason endReason = selected.findReason(taker);
        if (endReason != Reason.NONE) {
            return endReason;
        } else if (getRefusal(taker.getContract()) != Reason.NONE) {
            return getRefusal(taker.getContract());
        } else if (heldOrders.hasEarlierOrder(taker)) {
            return HELD;
        }
        int makerCount = 0;
        for (BookOrder maker = books.findMaker(taker);
                maker != null && taker.getOpenQuantity() > 0;
                maker = books.findMaker(taker)) {
            if (++makerCount > guaranteedMakerCount && !pacer.hasBudget()) {
                return HELD;
            }
            pacer.spendOrder(maker.getGateway());
            if (cancelIfSelected(maker)) {
                continue;
            }
            if (!referenceData.getContract(maker.getContract()).isWithinDailyLimits(maker.getPrice())) {
                // An operator has narrowed the limits since the order was accepted.
                cancelOrder(maker, Reason.PRICE_LIMIT);
                continue;
            }
            if (isSelfMatch(taker, maker)) {
                if (SelfMatchKeys.cancelsIncoming(taker.getSelfMatchKey())) {
                    return Reason.SELF_MATCH;
                }
                cancelOrder(maker, Reason.SELF_MATCH);
                continue;
            }
            if (!reporter.canReportFill(referenceData, taker)) {
                return Reason.OVERLOADED;
            }
            if (!reporter.canReportFill(referenceData, maker)) {
                cancelOrder(maker, Reason.OVERLOADED);
                continue;
            }
            int quantity = Math.min(taker.getOpenQuantity(), maker.getOpenQuantity());
            long lotMargin = referenceData.computeLotMargin(maker.getContract(), maker.getPrice());
            long takerTopUp = computeTopUp(taker, quantity, lotMargin);
            if (takerTopUp > reservedCredit) {
                ClaimResult result = reserveTopUp(taker, takerTopUp);
                if (result != ClaimResult.GRANTED) {
                    return result == ClaimResult.PENDING ? WAITING : getReason(result);
                }
            }

            long makerTopUp = computeTopUp(maker, quantity, lotMargin);
            ClaimResult makerResult =
                    makerTopUp == 0 ? ClaimResult.GRANTED : takeMakerTopUp(taker, takerTopUp, maker, makerTopUp);
            if (makerResult == ClaimResult.GRANTED) {
                reservedCredit -= takerTopUp;
                executeTrade(taker, maker, quantity, lotMargin);
                if (makerTopUp > 0) {
                    // Not at the grant: the taker's and the maker's can alternate without a trade.
                    taker.setDeadlineNs(holder.getParkDeadlineNs());
                }
            } else if (makerResult == ClaimResult.PENDING) {
                releaseReservedCredit(taker);
                return WAITING;
            } else {
                cancelOrder(maker, getReason(makerResult));
            }
        }
        return Reason.NONE;
    }

    private boolean isSelfMatch(BookOrder taker, BookOrder maker) {
        return taker.getSelfMatchKey() != SelfMatchKeys.NONE
                && SelfMatchKeys.getId(taker.getSelfMatchKey()) == SelfMatchKeys.getId(maker.getSelfMatchKey())
                && getMember(taker) == getMember(maker);
    }

    private ClaimResult reserveTopUp(BookOrder order, long amount) {
        Slice slice = getFundsSlice(order);
        if (holder.tryTake(slice, amount - reservedCredit)) {
            reservedCredit = amount;
            return ClaimResult.GRANTED;
        }
        // The slice and the pinned credit together are too little, so this claim is never granted at once.
        releaseReservedCredit(order);
        // A maker of the same member shares the slice. Separate claims would pass one grant back and forth for ever.
        long claimedAmount = amount;
        if (reservedMakerMember == getMember(order)) {
            claimedAmount += reservedMakerCredit;
            releaseReservedMakerCredit();
        }
        order.setClaimedTopUp(claimedAmount);
        return claimTopUp(order, slice, claimedAmount);
    }

    private ClaimResult takeMakerTopUp(BookOrder taker, long takerTopUp, BookOrder maker, long amount) {
        if (reservedMakerMember != getMember(maker)) {
            releaseReservedMakerCredit();
        }
        if (getMember(maker) == getMember(taker)) {
            reservedMakerMember = getMember(maker);
            reservedMakerCredit += reservedCredit - takerTopUp;
            reservedCredit = takerTopUp;
        }
        long reservedPart = Math.min(amount, reservedMakerCredit);
        Slice slice = getFundsSlice(maker);
        if (holder.tryTake(slice, amount - reservedPart)) {
            reservedMakerCredit -= reservedPart;
            return ClaimResult.GRANTED;
        }
        releaseReservedMakerCredit();
        taker.setClaimedTopUp(amount);
        ClaimResult result = claimTopUp(taker, slice, amount);
        if (result == ClaimResult.PENDING) {
            waitingOrders.setMakerMember(taker.getAccount(), getMember(maker));
        }
        return result;
    }

    /** One denial decides all top-ups of the orders that were waiting when it was requested. A later order asks again. */
    private ClaimResult claimTopUp(BookOrder taker, Slice slice, long amount) {
        return holder.isDeniedSince(slice, amount, waitingOrders.getWaitStartNs(taker))
                ? ClaimResult.DENIED
                : holder.claimCredit(slice, amount, taker.getAccount(), taker.getDeadlineNs());
    }

    private void releaseReservedMakerCredit() {
        if (reservedMakerCredit > 0) {
            holder.releaseCredit(
                    holder.getSlice(ResourceIds.getFunds(reservedMakerMember)), reservedMakerCredit, holder.getEpoch());
            reservedMakerCredit = 0;
        }
    }

    private void releaseReservedCredit(BookOrder order) {
        if (reservedCredit > 0) {
            holder.releaseCredit(getFundsSlice(order), reservedCredit, holder.getEpoch());
            reservedCredit = 0;
        }
    }

    private void executeTrade(BookOrder taker, BookOrder maker, int quantity, long lotMargin) {
        long tradeId = takeTradeId();
        maker.setFilledQuantity(maker.getFilledQuantity() + quantity);
        taker.setFilledQuantity(taker.getFilledQuantity() + quantity);
        pacer.spendOrder(taker.getGateway());
        lots.spendLots(maker, quantity);
        lots.spendLots(taker, quantity);
        books.workingLots.countIncomingFill(taker, quantity);
        reporter.reportFill(referenceData, maker, tradeId, maker.getPrice(), quantity, lotMargin, Reason.NONE);
        reporter.reportFill(
                referenceData, taker, tradeId, maker.getPrice(), quantity, lotMargin, deskOrders.getKind(taker));
        marks.recordTrade(maker, taker, quantity);
        if (maker.getOpenQuantity() == 0) {
            books.removeOrder(maker);
            retireOrder(maker, Reason.NONE);
        }
    }

    public long takeTradeId() {
        return tradeCount++ * engineCount + engine + 1;
    }

    /** Fills a waiting desk order completely. Its freeze covers {@code lotMargin}, and the trade is no evidence for a mark. */
    public void fillOffBook(BookOrder order, long tradeId, long lotMargin) {
        int quantity = order.getQuantity();
        order.setFilledQuantity(quantity);
        lots.spendLots(order, quantity);
        books.workingLots.countIncomingFill(order, quantity);
        reporter.reportFill(
                referenceData, order, tradeId, order.getPrice(), quantity, lotMargin, deskOrders.getKind(order));
        marks.recordOffBookFill(order);
        retireOrder(order, Reason.NONE);
    }

    private void resumeQueue(int account) {
        while (waitingOrders.hasQueue(account)) {
            BookOrder order = waitingOrders.getFirstOrder(account);
            if (!tryCompleteOrder(order)) {
                return;
            }
            waitingOrders.removeOrder(order);
        }
    }

    private void restartQueue(int account) {
        holder.abandonClaim(account);
        waitingOrders.removeMakerMember(account);
        resumeQueue(account);
    }

    private boolean holdsClaim(BookOrder order) {
        return !order.isResting()
                && waitingOrders.hasQueue(order.getAccount())
                && waitingOrders.getFirstOrder(order.getAccount()).getSlot() == order.getSlot();
    }

    private void dequeueOrder(BookOrder order) {
        if (order.isResting()) {
            books.removeOrder(order);
        } else if (heldOrders.containsOrder(order)) {
            heldOrders.removeOrder(order);
        } else if (!deferredOrders.tryRemoveOrder(order) && !deskOrders.isWaiting(order)) {
            waitingOrders.removeOrder(order);
        }
    }

    /** Ends an order that neither rests nor waits. */
    public void endOrder(BookOrder order, Reason reason) {
        reporter.reportRemoval(order, reason);
        retireOrder(order, reason);
    }

    private void retireOrder(BookOrder order, Reason reason) {
        if (order.isDeskOrder()) {
            deskOrders.onOrderEnded(order, reason);
        }
        lots.releaseOrder(order);
        orders.removeOrder(order);
    }

    private Slice getFundsSlice(BookOrder order) {
        return holder.getSlice(ResourceIds.getFunds(getMember(order)));
    }

    private int getMember(BookOrder order) {
        return referenceData.getAccountMember(order.getAccount());
    }

    private long computeRestingTopUp(BookOrder order) {
        return computeRestingTopUp(order, order.getOpenQuantity());
    }

    private long computeRestingTopUp(BookOrder order, int quantity) {
        return computeTopUp(order, quantity, referenceData.computeLotMargin(order.getContract(), order.getPrice()));
    }

    private static long computeTopUp(BookOrder order, int quantity, long lotMargin) {
        boolean isCovered = !order.isOpening() || lotMargin <= order.getLotMargin();
        return isCovered ? 0 : MarginMath.multiplySaturated(quantity, lotMargin - order.getLotMargin());
    }

    private static Reason getReason(ClaimResult failure) {
        return failure == ClaimResult.DENIED ? Reason.INSUFFICIENT_FUNDS : Reason.CREDIT_UNAVAILABLE;
    }
}
