package io.tidemark.gateway.fix;

import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** What the FIX acceptor needs of its gateway. */
public interface OrderEntry {
    /** The account or contract of a mass cancel that selects all. */
    int ALL = -1;

    /** The confirmed state of a live order. */
    interface OrderState {
        int getQuantity();

        int getFilledQuantity();

        /** Returns {@link Messages#NO_PRICE} for a market order. */
        long getLimitPrice();

        /** Returns the mean price of the filled lots, rounded toward zero, or 0 if there are none. */
        long getAveragePrice();
    }

    ReferenceData getReferenceData();

    /**
     * Applies a {@code NewOrder}, {@code CancelOrder} or {@code ReplaceOrder}. Its events may arrive during the call.
     * Client, request and order ids are negative, which keeps them apart from those of the binary protocol.
     */
    void applyRequest(long clientId, long requestId, DirectBuffer request);

    /** Returns {@code NONE}, or why nothing was cancelled. {@code side} is {@code NULL_VAL} for both sides. */
    Reason cancelOrders(int member, int account, int contract, Side side);

    /** During an event, returns the state that includes the event. */
    @Nullable
    OrderState findOrder(int account, long orderId);

    /** Registers the client for cancel on disconnect. It may need {@code detectionTimeNs} to notice a lost leader. */
    void onConnected(long clientId, long detectionTimeNs);

    /** Cancels the client's orders if it is registered. */
    void onDisconnected(long clientId);
}
