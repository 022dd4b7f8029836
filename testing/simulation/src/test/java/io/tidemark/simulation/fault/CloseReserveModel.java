package io.tidemark.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.margin.CreditRanges;
import io.tidemark.margin.MarginRanges;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The close reserves of the {@link SingleBalanceModel}. A reserve depends on the denials that preceded it, so the model adopts the
 * gateway's amount after checking it: it covers the worst fills, apart from a step, and is at most the reserve in range mode.
 */
final class CloseReserveModel {
    private static final int MAX_STEP_LOTS = 10;
    private static final int MAX_SMALL_ENTRY_COUNT = 16;

    /** The fills of this many orders are tried in every combination, and those of the others together. */
    private static final int MAX_COMBINED_ORDER_COUNT = 10;

    record OrderedLots(int contract, boolean isLong, boolean isOpening, long lots) {}

    private final ReferenceData data;
    private final PositionStore positions;
    private final PortfolioCalculator portfolio;
    private final IntFunction<List<OrderedLots>> ordersOfAccount;
    private final long[] reserves;
    private final long[] blockedAmounts;

    /** The accounts with a close that passed although its reserve in range mode did not fit. */
    private final BitSet accountsWithSteps = new BitSet();

    CloseReserveModel(
            ReferenceData data,
            PositionStore positions,
            PortfolioCalculator portfolio,
            IntFunction<List<OrderedLots>> ordersOfAccount) {
        this.data = data;
        this.positions = positions;
        this.portfolio = portfolio;
        this.ordersOfAccount = ordersOfAccount;
        reserves = new long[data.getAccountCount()];
        blockedAmounts = new long[data.getMemberCount()];
    }

    long sumReserves(int member) {
        return listAccounts(member).mapToLong(account -> reserves[account]).sum();
    }

    void allowStep(int account) {
        accountsWithSteps.set(account);
    }

    /** Returns whether no account of the member can have taken a step, so that one of one lot must pass. */
    boolean allowsFirstStep(int member) {
        return listAccounts(member).noneMatch(accountsWithSteps::get);
    }

    /** Returns the most that {@code further} may add to the account's reserve. */
    long computeMaxIncrease(int account, OrderedLots further) {
        List<OrderedLots> orders = new ArrayList<>(ordersOfAccount.apply(account));
        orders.add(further);
        return Math.max(0, computeRangeReserve(account, orders) - reserves[account]);
    }

    void adoptReserve(int account, long cents) {
        List<OrderedLots> orders = ordersOfAccount.apply(account);
        long stepCents = accountsWithSteps.get(account) ? computeMaxStep(account) : 0;
        int entryCount = positions.getEntryCount(account) + orders.size();
        long maxCents = entryCount > MAX_SMALL_ENTRY_COUNT
                ? portfolio.computeOffsetMargin(positions, account)
                : computeRangeReserve(account, orders);
        assertThat(cents)
                .as("close reserve of account %d with %s", account, orders)
                .isBetween(computeWorstRise(account, orders) - stepCents, maxCents);
        reserves[account] = cents;
    }

    long getBlocked(int member) {
        return blockedAmounts[member];
    }

    /** The shard blocks at most what the member's reserves lack in range mode. */
    void adoptBlocked(int member, long cents) {
        long maxCents = listAccounts(member)
                .mapToLong(account ->
                        Math.max(0, computeRangeReserve(account, ordersOfAccount.apply(account)) - reserves[account]))
                .sum();
        assertThat(cents).as("blocked funds of member %d", member).isBetween(0L, maxCents);
        blockedAmounts[member] = cents;
    }

    private long computeRangeReserve(int account, List<OrderedLots> orders) {
        var margins = new MarginRanges(data);
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            margins.setPrices(contract, portfolio.getMark(contract), portfolio.getMark(contract));
        }
        var ranges = new CreditRanges(margins);
        ranges.updateMargins();
        ranges.loadPositions(positions, account);
        orders.forEach(order -> ranges.addOrder(order.contract(), order.isLong(), order.isOpening(), order.lots()));
        return ranges.computeReserve();
    }

    /** Returns the largest rise of the requirement, beyond the margin of the opened lots, that complete fills cause. */
    private long computeWorstRise(int account, List<OrderedLots> orders) {
        long worstRise = 0;
        for (int subset = 1; subset < 1 << Math.min(orders.size(), MAX_COMBINED_ORDER_COUNT); subset++) {
            int selected = subset;
            List<OrderedLots> fills = IntStream.range(0, orders.size())
                    .filter(index -> (selected >> Math.min(index, MAX_COMBINED_ORDER_COUNT - 1) & 1) == 1)
                    .mapToObj(orders::get)
                    .toList();
            worstRise = Math.max(worstRise, computeRise(account, fills));
        }
        return worstRise;
    }

    private long computeRise(int account, List<OrderedLots> fills) {
        var filled = new PositionStore();
        filled.copyAccount(positions, account, account);
        long openedMargin = 0;
        for (OrderedLots fill : fills) {
            filled.addLots(account, fill.contract(), fill.isLong(), fill.isOpening() ? fill.lots() : -fill.lots());
            openedMargin += fill.isOpening() ? fill.lots() * portfolio.getLotMargin(fill.contract()) : 0;
        }
        return portfolio.computeRequirement(filled, account)
                - portfolio.computeRequirement(positions, account)
                - openedMargin;
    }

    /** A step takes the margin of a tenth of its leg, or what a single lot adds. */
    private long computeMaxStep(int account) {
        long cents = 0;
        for (int leg = 0; leg < 2 * data.getContractCount(); leg++) {
            var lot = new OrderedLots(leg / 2, /* isLong= */ leg % 2 == 0, /* isOpening= */ false, 1);
            long heldLots = positions.getLots(account, lot.contract(), lot.isLong());
            if (heldLots > 0) {
                long stepLots = Math.min(MAX_STEP_LOTS, (heldLots + 9) / 10);
                cents = Math.max(cents, stepLots * portfolio.getLotMargin(lot.contract()));
                cents = Math.max(cents, computeRise(account, List.of(lot)));
            }
        }
        return cents;
    }

    private IntStream listAccounts(int member) {
        return IntStream.range(0, reserves.length).filter(account -> data.getAccountMember(account) == member);
    }
}
