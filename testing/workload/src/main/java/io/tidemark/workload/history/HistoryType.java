package io.tidemark.workload.history;

import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.workload.tape.Action;

/** The {@code type} column of a history: the tape actions, then what a client receives. */
public enum HistoryType {
    NEW,
    CANCEL,
    REPLACE,
    DEPOSIT,
    WITHDRAW,
    MARK,
    ACCEPTED,
    REJECTED,
    REPLACED,
    REPLACE_REJECTED,
    FILLED,
    CANCELLED,
    CANCEL_REJECTED,
    DEPOSITED,
    WITHDRAWN,
    WITHDRAW_REJECTED,
    DEPOSIT_REJECTED,

    /** The close of a position at an expiry: a fill without an order or a trade. */
    EXPIRED;

    public boolean isSent() {
        return compareTo(MARK) <= 0;
    }

    /** Returns whether a row of this type belongs to an account, unlike a transfer or a mark. */
    public boolean isOrderType() {
        return switch (this) {
            case MARK, DEPOSIT, WITHDRAW, DEPOSITED, WITHDRAWN, DEPOSIT_REJECTED, WITHDRAW_REJECTED -> false;
            default -> true;
        };
    }

    /** Returns the {@code direction} column. */
    public String getDirection() {
        return isSent() ? "sent" : "received";
    }

    public static HistoryType fromEvent(EventType eventType, Reason reason) {
        return switch (eventType) {
            case ACCEPTED -> ACCEPTED;
            case REJECTED -> REJECTED;
            case REPLACED -> REPLACED;
            case REPLACE_REJECTED -> REPLACE_REJECTED;
            case FILLED -> FILLED.resolveExpiry(reason);
            case CANCELLED -> CANCELLED;
            case CANCEL_REJECTED -> CANCEL_REJECTED;
            case NULL_VAL -> throw new IllegalArgumentException("eventType is absent");
        };
    }

    /** An expiry's event is a fill with that reason, and the replay of release 0.3.0 records it as one. */
    HistoryType resolveExpiry(Reason reason) {
        return this == FILLED && reason == Reason.EXPIRED ? EXPIRED : this;
    }

    public static HistoryType fromAction(Action action) {
        return switch (action) {
            case NEW -> NEW;
            case CANCEL -> CANCEL;
            case REPLACE -> REPLACE;
            case DEPOSIT -> DEPOSIT;
            case WITHDRAW -> WITHDRAW;
            case MARK -> MARK;
        };
    }

    public static HistoryType fromResponse(Action action, boolean isRejected) {
        return switch (action) {
            case NEW -> isRejected ? REJECTED : ACCEPTED;
            case CANCEL -> isRejected ? CANCEL_REJECTED : CANCELLED;
            case REPLACE -> isRejected ? REPLACE_REJECTED : REPLACED;
            case DEPOSIT -> isRejected ? DEPOSIT_REJECTED : DEPOSITED;
            case WITHDRAW -> isRejected ? WITHDRAW_REJECTED : WITHDRAWN;
            case MARK -> throw new IllegalArgumentException("a mark has no received row");
        };
    }
}
