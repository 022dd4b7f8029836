package io.tidemark.gateway.close;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.credit.FundingProofs;
import io.tidemark.gateway.order.RelayedCancels;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.exchange.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Cancels closes until an account's close reserve fits a cap. Opening orders are closes here. It visits them from the oldest, and keeps each that fits together with
 * those kept before it. So a close that adds nothing stays. An account with more orders than one entry allows takes several batches.
 *
 * <p>An order of a fenced epoch, or on an unreachable engine, may have filled. So those come first, and count even if they are cancelled. The
 * next review omits them, so that no order stays only because one of them needs more.
 */
public final class CloseCancels {
    /** Each visit takes time linear in the portfolio. */
    private static final int MAX_VISITS_PER_ENTRY = 64;

    private static final class Review {
        final AccountState account;

        /** The keys of the closes that are not visited yet. */
        final Queue<Long> keys = new ArrayDeque<>();

        PositionStore keptClosingLots = new PositionStore();
        PositionStore keptOpeningLots = new PositionStore();

        /** In cents. */
        PositionStore keptRetentions = new PositionStore();

        long maxCents;
        Reason reason = Reason.NONE;

        /** Whether the cap has fallen since the first close was visited. */
        boolean isRepeatDue;

        Review(AccountState account) {
            this.account = account;
        }
    }

    private final Contracts contracts;
    private final OrderTable orders;
    private final Holder holder;
    private final ReserveNeeds needs;
    private final FundingProofs proofs;
    private final BatchScheduler batches;
    private final EngineChannels engines;
    private final RelayedCancels relayedCancels;

    /** At most one for each account. They take turns. */
    private final Queue<Review> reviews = new ArrayDeque<>();

    public CloseCancels(
            Contracts contracts,
            OrderTable orders,
            Holder holder,
            ReserveNeeds needs,
            FundingProofs proofs,
            BatchScheduler batches,
            EngineChannels engines,
            RelayedCancels relayedCancels) {
        this.relayedCancels = relayedCancels;
        this.contracts = contracts;
        this.orders = orders;
        this.holder = holder;
        this.needs = needs;
        this.proofs = proofs;
        this.batches = batches;
        this.engines = engines;
    }

    /** Cancels the closes of {@code account} that need a reserve of more than {@code maxCents}. */
    void cancelExcess(AccountState account, long maxCents, Reason reason) {
        for (Review review : reviews) {
            if (review.account == account) {
                review.isRepeatDue |= maxCents < review.maxCents;
                review.maxCents = Math.min(review.maxCents, maxCents);
                return;
            }
        }
        var review = new Review(account);
        review.maxCents = maxCents;
        review.reason = reason;
        startReview(review);
        if (review.keys.size() <= MAX_VISITS_PER_ENTRY && batches.trySpend(review.keys.size(), account.orderCount)) {
            review.keys.forEach(key -> visitClose(review, key));
        } else {
            reviews.add(review);
        }
    }

    /** Cancels the closes of {@code account} that may undo a hidden hedge whose gross margin its member lacks. */
    void cancelBehindHiddenHedge(AccountState account) {
        if (proofs.hasUnfundedHiddenHedge(account, /* isLong= */ true)
                || proofs.hasUnfundedHiddenHedge(account, /* isLong= */ false)) {
            cancelExcess(account, /* maxCents= */ Long.MAX_VALUE, Reason.INSUFFICIENT_FUNDS);
        }
    }

    public boolean isActive() {
        return !reviews.isEmpty();
    }

    /** Returns whether the account has orders that are being cancelled, and the engines have confirmed all of those cancels through a shard. */
    boolean areCancelsRelayed(AccountState account) {
        List<Order> endingOrders = isActive()
                ? List.of()
                : orders.streamOrders(account)
                        .filter(order -> order.isCountedByReserve() && order.isBeingCancelled())
                        .toList();
        return !endingOrders.isEmpty() && endingOrders.stream().noneMatch(relayedCancels::canTrade);
    }

    /** Uses half of a batch, so that other large operations go on. */
    public void runBatch() {
        Review review = reviews.remove();
        for (int count = Math.min((batches.getBatchSize() + 1) / 2, MAX_VISITS_PER_ENTRY);
                count > 0 && !review.keys.isEmpty();
                count--) {
            Order order = visitClose(review, review.keys.remove());
            if (order != null) {
                batches.spendOrder(contracts.getEngineGroup(order.contract));
            }
        }
        if (review.keys.isEmpty() && review.isRepeatDue) {
            startReview(review);
        }
        if (!review.keys.isEmpty()) {
            reviews.add(review);
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, reviews, review -> {
            output.writeInt(review.account.index);
            Snapshots.writeEach(output, review.keys, output::writeLong);
            review.keptClosingLots.writeTo(output);
            review.keptOpeningLots.writeTo(output);
            review.keptRetentions.writeTo(output);
            output.writeLong(review.maxCents);
            output.writeShort(review.reason.value());
            output.writeBoolean(review.isRepeatDue);
        });
    }

    public void readSnapshot(DataInput input, AccountStates accounts) throws IOException {
        Snapshots.readEach(input, () -> {
            var review = new Review(accounts.getAccount(input.readInt()));
            Snapshots.readEach(input, () -> review.keys.add(input.readLong()));
            review.keptClosingLots = PositionStore.readFrom(input);
            review.keptOpeningLots = PositionStore.readFrom(input);
            review.keptRetentions = PositionStore.readFrom(input);
            review.maxCents = input.readLong();
            review.reason = Reason.get(input.readShort());
            review.isRepeatDue = input.readBoolean();
            reviews.add(review);
        });
    }

    private void startReview(Review review) {
        review.isRepeatDue = false;
        review.keptClosingLots = new PositionStore();
        review.keptOpeningLots = new PositionStore();
        review.keptRetentions = new PositionStore();
        orders.streamOrders(review.account)
                .filter(Order::isCountedByReserve)
                .sorted(Comparator.comparing(this::isReachable).thenComparingLong(order -> order.key))
                .forEach(order -> review.keys.add(order.key));
    }

    /** Returns null if the close has ended, or is being cancelled. */
    private @Nullable Order visitClose(Review review, long key) {
        Order order = orders.getBySlot(OrderTable.toSlot(key));
        if (order.key != key || !order.isCountedByReserve() || order.isBeingCancelled()) {
            return null;
        }
        addKeptLots(review, order, 1);
        long need = computeKeptNeed(review);
        if (need > review.maxCents) {
            addKeptLots(review, order, -1);
            boolean raisesNeed = need > computeKeptNeed(review);
            if (raisesNeed) {
                requestRemoval(review, order);
            }
            if (!raisesNeed || !isReachable(order)) {
                addKeptLots(review, order, 1);
            }
        }
        if (!order.isOpening && !order.isExempt && proofs.hasUnfundedHiddenHedge(review.account, order.isLongSide())) {
            requestRemoval(review, order);
        }
        return order;
    }

    private void requestRemoval(Review review, Order order) {
        engines.requestRemoval(order, order.epoch == holder.getEpoch() ? review.reason : Reason.GATEWAY_FENCED);
    }

    private boolean isReachable(Order order) {
        return order.epoch == holder.getEpoch() && engines.isResponsive(order.contract);
    }

    private long computeKeptNeed(Review review) {
        needs.loadPositions(review.account);
        return needs.computeRelaxedNeed(
                review.account, review.keptClosingLots, review.keptOpeningLots, review.keptRetentions);
    }

    private void addKeptLots(Review review, Order order, long sign) {
        review.keptClosingLots.addLots(
                order.account,
                order.contract,
                /* longSide= */ !order.isBuy,
                order.isOpening ? 0 : sign * order.heldLots);
        review.keptOpeningLots.addLots(
                order.account, order.contract, /* longSide= */ order.isBuy, sign * order.openingLots);
        needs.addRetention(order, sign, review.keptRetentions);
    }
}
