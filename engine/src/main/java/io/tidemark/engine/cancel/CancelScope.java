package io.tidemark.engine.cancel;

import io.tidemark.protocol.wire.CancelNoticeEncoder;

/** The orders of a member, of one of its accounts, or those with cancel on disconnect. */
record CancelScope(int member, int account) {
    /** The null value of both fields in the messages. */
    static final int ANY = CancelNoticeEncoder.accountNullValue();

    static final CancelScope ON_DISCONNECT = new CancelScope(ANY, ANY);
}
