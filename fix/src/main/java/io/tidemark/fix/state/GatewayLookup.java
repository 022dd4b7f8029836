package io.tidemark.fix.state;

import io.tidemark.protocol.user.UserStore;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.warning.WarningAudience;
import io.tidemark.reference.warning.WarningBoard;
import org.jspecify.annotations.Nullable;

/** What the FIX acceptor reads from its gateway. */
public interface GatewayLookup {
    /** The confirmed state of a live order. */
    interface OrderState {
        int getQuantity();

        int getSelfMatchKey();

        int getFilledQuantity();

        /** Returns {@link Messages#NO_PRICE} for a market order. */
        long getLimitPrice();

        /** Returns the mean price of the filled lots, rounded toward zero, or 0 if there are none. */
        long getAveragePrice();
    }

    ReferenceData getReferenceData();

    UserStore getUsers();

    /** Returns whether {@code account} is on this gateway, and is not moving. */
    boolean takesOrders(int account);

    WarningBoard getWarnings();

    WarningAudience getAudience();

    /** During an event, returns the state that includes the event. */
    @Nullable
    OrderState findOrder(int account, long orderId);
}
