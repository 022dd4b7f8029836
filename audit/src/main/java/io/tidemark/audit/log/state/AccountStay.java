package io.tidemark.audit.log.state;

import io.tidemark.audit.promise.AccountEventChecker;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.protocol.wire.MoveNoticeDecoder;
import io.tidemark.reference.exchange.PositionStore;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The time of an account at one gateway, as far as that gateway's log shows it. */
public final class AccountStay {
    public static final int UNKNOWN_MOVE_COUNT = -2;

    public final int moveCount;
    public final AccountEventChecker events;

    private final int account;

    // Each is null unless the log has that notice.
    private @Nullable PositionStore arrivalLots;
    private @Nullable PositionStore departureLots;

    private boolean isFromLostGateway;
    private boolean hasSeenSettlement;

    // The client's accepted ids: the lowest before the first settlement, and the highest since the last one.
    private long lowestOrderId = Long.MAX_VALUE;
    private long highestOrderId;

    public AccountStay(int account, int moveCount, AccountEventChecker events) {
        this.account = account;
        this.moveCount = moveCount;
        this.events = events;
    }

    public void addArrivalLots(MoveNoticeDecoder arrival) {
        isFromLostGateway = arrival.sourcePosition() < 0;
        arrivalLots = Objects.requireNonNullElseGet(arrivalLots, PositionStore::new);
        if (arrival.contract() >= 0) {
            arrivalLots.setLots(0, arrival.contract(), arrival.longLots(), arrival.shortLots());
        }
    }

    public void recordDeparture(PositionStore lots) {
        departureLots = new PositionStore();
        departureLots.copyAccount(lots, account, 0);
    }

    public boolean hasDeparted() {
        return departureLots != null;
    }

    public void recordAcceptedId(long orderId) {
        if (orderId > 0) {
            lowestOrderId = hasSeenSettlement ? lowestOrderId : Math.min(lowestOrderId, orderId);
            highestOrderId = Math.max(highestOrderId, orderId);
        }
    }

    public void recordSettlement() {
        if (!hasDeparted()) {
            hasSeenSettlement = true;
            highestOrderId = 0;
        }
    }

    /** Checks that each of the {@code stays} of one account, in the order of its moves, continues the previous one. */
    public static void checkContinuity(String accountName, List<AccountStay> stays) {
        long highestOrderId = 0;
        for (int index = 1; index < stays.size(); index++) {
            AccountStay previous = stays.get(index - 1);
            AccountStay stay = stays.get(index);
            if (previous.moveCount == UNKNOWN_MOVE_COUNT) {
                continue;
            }
            boolean isHandover = stay.arrivalLots != null
                    && !stay.isFromLostGateway
                    && previous.hasDeparted()
                    && stay.moveCount == previous.moveCount + 1;
            highestOrderId =
                    isHandover ? Math.max(previous.hasSeenSettlement ? 0 : highestOrderId, previous.highestOrderId) : 0;
            String subject = "account " + accountName + " after its move " + stay.moveCount;
            long firstSequence = stay.events.getFirstSequence();
            long nextSequence = previous.events.getNextSequence();
            if (isHandover ? firstSequence != nextSequence : firstSequence < nextSequence) {
                throw new Violation(
                        AuditedPromise.EVENT_ORDER,
                        subject + " continues with event " + firstSequence + ", but event " + nextSequence
                                + " is next");
            } else if (isHandover
                    && !Objects.requireNonNull(stay.arrivalLots)
                            .hasEqualLots(Objects.requireNonNull(previous.departureLots), 0)) {
                throw new Violation(AuditedPromise.EXACTLY_ONCE, subject + " has other positions than before");
            } else if (stay.lowestOrderId <= highestOrderId) {
                throw new Violation(
                        AuditedPromise.EXACTLY_ONCE,
                        subject + " has order " + stay.lowestOrderId + " accepted behind order " + highestOrderId);
            }
        }
    }
}
