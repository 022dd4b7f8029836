package io.tidemark.engine;

import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.CancelNoticeEncoder;
import io.tidemark.protocol.wire.Reason;

/** The orders of a member, of one of its accounts, or those with cancel on disconnect. */
record CancelScope(int member, int account) {
    /** The null value of both fields in the messages. */
    static final int ANY = CancelNoticeEncoder.accountNullValue();

    static final CancelScope ON_DISCONNECT = new CancelScope(ANY, ANY);

    boolean includesOrder(Order order, ReferenceData referenceData) {
        if (member == ANY) {
            return order.cancelsOnDisconnect();
        }
        return account == ANY
                ? referenceData.getAccountMember(order.getAccount()) == member
                : order.getAccount() == account;
    }

    Reason getReason() {
        return member == ANY ? Reason.DISCONNECTED : Reason.CANCEL_REQUESTED;
    }
}
