package io.tidemark.simulation.funds;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.simulation.funds.ModelAccount.ModelOrder;
import io.tidemark.simulation.funds.ModelAccount.OrderVersion;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One member's funds, and the promise about them: whichever of its accepted orders fill, its requirement stays within its equity.
 *
 * <p>A new mark, rate or settlement is a <em>change</em>, which can itself take a member beyond its funds, and so can the later fill
 * of an order that preceded it. So the promise covers the orders that were sent once the latest change had to bind, and these may not
 * raise the requirement above the larger of the equity and the requirement at that change. Without a change, it covers every order.
 * From then on, the funds that the member can still spend must fit too.
 */
final class FundsModel {
    /** A mark binds within 2 s. The rest is for the commits of a recall. */
    static final long BINDING_TIME_NS = MILLISECONDS.toNanos(2_100);

    /** Added for a gateway that may be cut off from its shard. */
    static final long LEASE_NS = MILLISECONDS.toNanos(6_000);

    /** A member without funds may take one step of up to this many lots out of a hedge. */
    private static final int MAX_STEP_LOTS = 10;

    private static final long NEVER_NS = Long.MIN_VALUE / 2;

    final MarginModel margin;
    final List<ModelAccount> accounts;
    private final LongSupplier clock;

    /** The cash, less the cost of the positions. */
    private long balanceCents;

    /** What fills have lost within their tolerance, which needs no funds. */
    private long toleratedLossCents;

    /** Of the latest check. Only the end of an order lowers it without a new check. */
    private long worstRequirement;

    private long changeTimeNs = NEVER_NS;
    private long requirementAtChange;
    private int pendingCommandCount;
    private int leaseFaultCount;
    private long leaseFaultEndNs = NEVER_NS;
    private boolean isCheckDue;
    private long tightCheckCount;

    FundsModel(MarginModel margin, List<ModelAccount> accounts, long equityCents, LongSupplier clock) {
        this.margin = margin;
        this.accounts = accounts;
        this.clock = clock;
        balanceCents = equityCents - computePositionValue();
    }

    /** Returns the number of checks in which an order of 100 lots more would have exceeded the equity. */
    long getTightCheckCount() {
        return tightCheckCount;
    }

    boolean hasConstantTerms() {
        return changeTimeNs == NEVER_NS;
    }

    /** {@code sendTimeNs} is not later than the client's request. */
    void addOrder(ModelAccount account, ModelOrder order, long sendTimeNs) {
        order.isCurrent = isChangeBinding(sendTimeNs);
        account.orders.add(order);
        isCheckDue |= order.isCurrent;
    }

    void replaceOrder(ModelOrder order, OrderVersion version) {
        order.version = version;
        isCheckDue |= order.isCurrent;
    }

    void fillOrder(ModelAccount account, ModelOrder order, long lots, long price) {
        order.filledQuantity += lots;
        account.getLots(order.isLong())[order.contract] += order.version.isOpening() ? lots : -lots;
        balanceCents -= (order.isBuy ? lots : -lots) * MarginModel.computeLotValue(price);
        long lotLoss = margin.computeLotLoss(order.contract, order.isBuy, price);
        toleratedLossCents += lots * Math.max(0, Math.min(lotLoss, margin.computeToleratedLotLoss(order.contract)));
        // A margin call at the latest change excuses the same difference of requirement and equity.
        requirementAtChange -= lots * lotLoss;
        if (!order.isCurrent || (lotLoss > 0 && order.version.isOpening())) {
            recordChange();
        }
        isCheckDue = true;
    }

    void setMark(int contract, long price) {
        if (margin.marks[contract] != price) {
            margin.marks[contract] = price;
            recordChange();
        }
    }

    void expireContract(int contract, long price) {
        for (ModelAccount account : accounts) {
            long netLots = account.longLots[contract] - account.shortLots[contract];
            balanceCents += netLots * MarginModel.computeLotValue(price);
            account.longLots[contract] = 0;
            account.shortLots[contract] = 0;
        }
    }

    void addDeposit(long cents) {
        balanceCents += cents;
    }

    /** A withdrawal is decided at current marks, so once it is paid, no earlier change excuses anything. */
    void addWithdrawal(long cents, long sendTimeNs) {
        balanceCents -= cents;
        if (sendTimeNs > changeTimeNs && pendingCommandCount == 0) {
            requirementAtChange = 0;
            isCheckDue = true;
        }
    }

    /** Nothing is checked while a command is in progress, since each group applies it at another time. */
    void beginCommand() {
        pendingCommandCount++;
        recordChange();
    }

    void endCommand() {
        pendingCommandCount--;
        recordChange();
    }

    void beginLeaseFault() {
        leaseFaultCount++;
    }

    void endLeaseFault() {
        leaseFaultCount--;
        leaseFaultEndNs = clock.getAsLong();
    }

    /**
     * @param spendableCents what the shard can grant and the gateways with a lease have idle, all of which further orders could take
     * @throws AssertionError if the promise is broken
     */
    void verifyFunds(long spendableCents) {
        if (pendingCommandCount > 0) {
            return;
        }
        long maxLotMargin = 0;
        for (int contract = 0; contract < margin.marks.length; contract++) {
            maxLotMargin = Math.max(maxLotMargin, margin.computeLotMargin(contract));
        }
        long equity = balanceCents + computePositionValue();
        long tolerance = toleratedLossCents + MAX_STEP_LOTS * maxLotMargin;
        long maxRequirement = spendableCents > 0 && isChangeBinding(clock.getAsLong())
                ? equity + tolerance - spendableCents
                : Math.max(equity, requirementAtChange) + tolerance;
        if (!isCheckDue && worstRequirement <= maxRequirement) {
            return;
        }
        isCheckDue = false;
        worstRequirement = accounts.stream()
                .mapToLong(account -> account.computeWorstRequirement(margin))
                .sum();
        if (worstRequirement > maxRequirement) {
            throw new AssertionError("accepted orders can raise the requirement to " + worstRequirement
                    + " cents, above " + maxRequirement + ", on an equity of " + equity + " with " + spendableCents
                    + " spendable and a requirement of " + requirementAtChange + " at the latest change; time "
                    + clock.getAsLong() + " ns, marks " + Arrays.toString(margin.marks) + ", accounts " + accounts);
        }
        tightCheckCount += worstRequirement + 100 * maxLotMargin > equity ? 1 : 0;
    }

    private boolean isChangeBinding(long timeNs) {
        boolean mayRelyOnLease = leaseFaultCount > 0 || leaseFaultEndNs + BINDING_TIME_NS > timeNs;
        return pendingCommandCount == 0 && timeNs >= changeTimeNs + BINDING_TIME_NS + (mayRelyOnLease ? LEASE_NS : 0);
    }

    private void recordChange() {
        changeTimeNs = clock.getAsLong();
        isCheckDue = true;
        requirementAtChange = 0;
        for (ModelAccount account : accounts) {
            account.orders.forEach(order -> order.isCurrent = false);
            requirementAtChange += margin.computeRequirement(account.longLots, account.shortLots);
        }
    }

    private long computePositionValue() {
        long cents = 0;
        for (ModelAccount account : accounts) {
            for (int contract = 0; contract < margin.marks.length; contract++) {
                long netLots = account.longLots[contract] - account.shortLots[contract];
                cents += netLots * MarginModel.computeLotValue(margin.marks[contract]);
            }
        }
        return cents;
    }
}
