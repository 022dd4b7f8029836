package io.tidemark.gateway.request;

import io.tidemark.protocol.wire.Reason;

/** The figures of the limit that has denied a request, in cents or lots. Valid until the request is evaluated again. */
public final class LimitBreach {
    public long limit;
    public long used;
    public long needed;

    /** Returns {@code reason} and keeps the figures if {@code needed} does not fit, and otherwise returns {@code NONE}. */
    public Reason checkLimit(long limit, long used, long needed, Reason reason) {
        if (needed <= limit - used) {
            return Reason.NONE;
        }
        this.limit = limit;
        this.used = used;
        this.needed = needed;
        return reason;
    }
}
