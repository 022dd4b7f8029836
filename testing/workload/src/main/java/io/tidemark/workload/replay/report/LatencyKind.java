package io.tidemark.workload.replay.report;

import io.tidemark.protocol.Codes;
import io.tidemark.workload.tape.Action;

/** What a latency of the report measures, always from the row's scheduled time. */
public enum LatencyKind {
    ACCEPT,
    REJECT,
    /** To {@code replaced} or {@code replace_rejected}. */
    REPLACE,
    /** To {@code cancelled} or {@code cancel_rejected}. */
    CANCEL,
    DEPOSIT,
    WITHDRAW,
    MARK,
    /** Until the request was queued: the part of every other latency that the load generator itself caused. */
    SEND;

    static LatencyKind fromResponse(Action action, boolean isRejected) {
        return switch (action) {
            case NEW -> isRejected ? REJECT : ACCEPT;
            case CANCEL -> CANCEL;
            case REPLACE -> REPLACE;
            case DEPOSIT -> DEPOSIT;
            case WITHDRAW -> WITHDRAW;
            case MARK -> MARK;
        };
    }

    String getReportKey() {
        return Codes.getCode(this) + "_latency_us";
    }
}
