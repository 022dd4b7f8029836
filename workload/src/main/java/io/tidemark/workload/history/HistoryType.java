package io.tidemark.workload.history;

import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TransferType;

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
    DEPOSIT_REJECTED;

    public boolean isSent() {
        return compareTo(MARK) <= 0;
    }

    /** Returns the {@code direction} column. */
    public String getDirection() {
        return isSent() ? "sent" : "received";
    }

    public static HistoryType fromEvent(EventType eventType) {
        return switch (eventType) {
            case ACCEPTED -> ACCEPTED;
            case REJECTED -> REJECTED;
            case REPLACED -> REPLACED;
            case REPLACE_REJECTED -> REPLACE_REJECTED;
            case FILLED -> FILLED;
            case CANCELLED -> CANCELLED;
            case CANCEL_REJECTED -> CANCEL_REJECTED;
            case NULL_VAL -> throw new IllegalArgumentException("eventType is absent");
        };
    }

    public static HistoryType fromTransferResult(TransferType transferType, Reason reason) {
        if (transferType == TransferType.DEPOSIT) {
            return reason == Reason.NONE ? DEPOSITED : DEPOSIT_REJECTED;
        }
        return reason == Reason.NONE ? WITHDRAWN : WITHDRAW_REJECTED;
    }
}
