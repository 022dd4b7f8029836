package io.tidemark.protocol.admin;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.FixedPoint.Cents;
import io.tidemark.protocol.admin.FixedPoint.Price;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A query of one member's accounts on a gateway. */
public sealed interface GatewayQuery<R> extends AdminRequest<R> {
    String member();

    @Override
    default boolean isServedBy(Role role) {
        return role == Role.GATEWAY;
    }

    /** Lists live orders by account index and order id. A null {@code account} selects all of the member's. */
    record ListOrders(String member, @Nullable String account, Page.Cursor start)
            implements GatewayQuery<Page<OpenOrder>> {
        @Override
        public Page<OpenOrder> readResult(GroupView view) {
            return ((GroupView.GatewayView) view).listOrders(this);
        }
    }

    /** Lists positions by account index and contract index. A null {@code account} selects all of the member's. */
    record ListPositions(String member, @Nullable String account, Page.Cursor start)
            implements GatewayQuery<Page<AccountPosition>> {
        @Override
        public Page<AccountPosition> readResult(GroupView view) {
            return ((GroupView.GatewayView) view).listPositions(this);
        }
    }

    /** An accepted order that has not ended. {@code price} is the daily limit for a market order. */
    record OpenOrder(
            String account,
            long orderId,
            String contract,
            Side side,
            Effect effect,
            TimeInForce timeInForce,
            @Price long price,
            long quantity,
            long filledQuantity,
            @Cents long frozen) {
        public BigDecimal decimalPrice() {
            return FixedPoint.convertPrice(price);
        }

        public BigDecimal decimalFrozen() {
            return FixedPoint.convertCents(frozen);
        }
    }

    record AccountPosition(String account, String contract, long longLots, long shortLots) {}
}
