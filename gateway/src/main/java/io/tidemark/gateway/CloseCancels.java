package io.tidemark.gateway;

import io.tidemark.escrow.Holder;
import io.tidemark.escrow.StepPacer;
import io.tidemark.margin.LiveOrders;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.UnfrozenLosses;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Cancels closes until an account's close reserve fits a cap. Opening orders are closes here. It visits them from the oldest, and keeps each that fits together with
 * those kept before it. So a close that adds nothing stays. An account with more orders than one entry allows takes several steps.
 */
final class CloseCancels {
    /** Each visit may take a search of the portfolio. */
    private static final int MAX_VISITS_PER_ENTRY = 64;

    private static final class Review {
        final AccountState account;

        /** The keys of the closes that are not visited yet, ascending. */
        final Queue<Long> keys = new ArrayDeque<>();

        LiveOrders keptOrders = LiveOrders.createEmpty();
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
    private final FencedHedges fencedHedges;
    private final StepPacer pacer;
    private final EngineChannels engines;

    /** At most one for each account. They take turns. */
    private final Queue<Review> reviews = new ArrayDeque<>();

    CloseCancels(
            Contracts contracts,
            OrderTable orders,
            Holder holder,
            FencedHedges fencedHedges,
            StepPacer pacer,
            EngineChannels engines) {
        this.contracts = contracts;
        this.orders = orders;
        this.holder = holder;
        this.fencedHedges = fencedHedges;
        this.pacer = pacer;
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
        if (review.keys.size() <= MAX_VISITS_PER_ENTRY && pacer.trySpend(review.keys.size(), account.orderCount)) {
            review.keys.forEach(key -> visitClose(review, key));
        } else {
            reviews.add(review);
        }
    }

    boolean isActive() {
        return !reviews.isEmpty();
    }

    /** Uses half of a step, so that other large operations go on. */
    void runStep() {
        Review review = reviews.remove();
        for (int count = Math.min((pacer.getStepSize() + 1) / 2, MAX_VISITS_PER_ENTRY);
                count > 0 && !review.keys.isEmpty();
                count--) {
            Order order = visitClose(review, review.keys.remove());
            if (order != null) {
                pacer.spendOrder(contracts.getEngineGroup(order.contract));
            }
        }
        if (review.keys.isEmpty() && review.isRepeatDue) {
            startReview(review);
        }
        if (!review.keys.isEmpty()) {
            reviews.add(review);
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, reviews, review -> {
            output.writeInt(review.account.index);
            Snapshots.writeEach(output, review.keys, output::writeLong);
            review.keptOrders.closing().writeTo(output);
            review.keptOrders.opening().writeTo(output);
            review.keptOrders.losses().writeAccount(review.account.index, output);
            output.writeLong(review.maxCents);
            output.writeShort(review.reason.value());
            output.writeBoolean(review.isRepeatDue);
        });
    }

    void readSnapshot(DataInput input, AccountStates accounts) throws IOException {
        Snapshots.readEach(input, () -> {
            var review = new Review(accounts.getAccount(input.readInt()));
            Snapshots.readEach(input, () -> review.keys.add(input.readLong()));
            review.keptOrders =
                    new LiveOrders(PositionStore.readFrom(input), PositionStore.readFrom(input), new UnfrozenLosses());
            review.keptOrders.losses().readAccount(review.account.index, input);
            review.maxCents = input.readLong();
            review.reason = Reason.get(input.readShort());
            review.isRepeatDue = input.readBoolean();
            reviews.add(review);
        });
    }

    private void startReview(Review review) {
        review.isRepeatDue = false;
        review.keptOrders = LiveOrders.createEmpty();
        orders.streamOrders(review.account)
                .filter(order -> order.isCountedByReserve() && order.epoch == holder.getEpoch())
                .mapToLong(order -> order.key)
                .sorted()
                .forEach(review.keys::add);
    }

    /** Returns null if the close has ended, or is being cancelled. */
    private @Nullable Order visitClose(Review review, long key) {
        Order order = orders.getBySlot(OrderTable.toSlot(key));
        if (order.key != key || !order.isCountedByReserve() || order.isBeingCancelled()) {
            return null;
        }
        addKeptLots(review, order, 1);
        if (fencedHedges.computeNeed(review.account, review.keptOrders) > review.maxCents) {
            addKeptLots(review, order, -1);
            engines.requestRemoval(order, review.reason);
        }
        return order;
    }

    private static void addKeptLots(Review review, Order order, long sign) {
        order.addLotsTo(review.keptOrders, sign);
        review.keptOrders
                .losses()
                .addLots(
                        order.account,
                        order.contract,
                        /* isLong= */ !order.isBuy,
                        order.reservedLotLoss,
                        sign * order.reservedLossLots);
    }
}
