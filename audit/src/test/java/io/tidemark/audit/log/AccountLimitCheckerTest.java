package io.tidemark.audit.log;

import static io.tidemark.audit.log.CheckedCluster.LEDGER;
import static io.tidemark.audit.promise.ViolationAssertions.assertViolation;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.engine.Engine;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.wire.PlaceOrderEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.limits.AccountLimitStore;
import io.tidemark.reference.limits.LimitLevels;
import io.tidemark.reference.limits.LimitTable;
import io.tidemark.reference.limits.OrderProtections;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccountLimitCheckerTest {
    private final CheckedCluster cluster = new CheckedCluster();

    @ParameterizedTest
    @CsvSource({
        "CREDIT, 39999, credit in cents",
        "MAX_LONG, 3, position limit",
        "MAX_ORDER_QUANTITY, 1, max_order_quantity",
        "MAX_ORDER_VALUE, 199999, max_order_value"
    })
    void detectsAGatewayThatForgetsALimit(Kind kind, long limit, String expectedName) {
        var limits = new LimitLevels(
                LimitTable.EMPTY,
                LimitTable.EMPTY.toBuilder()
                        .setLimit(kind, LimitTable.ALL_PRODUCTS, limit)
                        .build());
        byte[] update = AccountLimitStore.encodeUpdates(0, Map.of(0, limits)).get(0);
        cluster.getGroup(0).observeReceived(LEDGER, new UnsafeBuffer(update), 0);
        cluster.sendOrder(0, Side.BUY, 1);
        cluster.sendOrder(0, Side.BUY, 1);

        assertViolation(
                AuditedPromise.POSITION_LIMITS, "beyond its " + expectedName, () -> cluster.sendOrder(0, Side.BUY, 2));
    }

    @Test
    void detectsAGatewayThatForgetsAMaximumOrderValue() {
        byte[] update = OrderProtections.encodeUpdate(OrderProtections.Kind.MAX_ORDER_VALUE, 0, 1_999_99);
        cluster.getGroup(0).observeReceived(LEDGER, new UnsafeBuffer(update), 0);
        cluster.sendOrder(0, Side.BUY, 1);

        assertViolation(
                AuditedPromise.POSITION_LIMITS, "product's max_order_value", () -> cluster.sendOrder(0, Side.BUY, 2));
    }

    @Test
    void detectsAGatewayThatForgetsAPriceBand() {
        byte[] update = OrderProtections.encodeUpdate(OrderProtections.Kind.PRICE_BAND, 0, -1);
        cluster.getGroup(0).observeReceived(LEDGER, new UnsafeBuffer(update), 0);

        assertViolation(AuditedPromise.POSITION_LIMITS, "price band", () -> cluster.sendOrder(0, Side.BUY, 1));
    }

    @Test
    void detectsAnEngineThatForgetsASelfMatchId() {
        var checker = new SelfMatchChecker(
                (Engine) cluster.getGroup(CheckedCluster.ENGINE).getStateMachine());
        cluster.channel = message -> {
            var copy = new UnsafeBuffer(new byte[message.buffer().capacity()]);
            copy.putBytes(0, message.buffer(), 0, copy.capacity());
            if (message.getTemplateId() == PlaceOrderEncoder.TEMPLATE_ID) {
                Messages.wrapEncoder(new PlaceOrderEncoder(), copy, 0).selfMatchKey(7);
                checker.observeReceived(message.source(), copy, 0);
            }
            checker.observeSent(message.destination(), copy, 0);
            return List.of(message);
        };
        cluster.sendOrder(0, Side.BUY, 1);

        assertViolation(AuditedPromise.POSITION_LIMITS, "self-match id 7", () -> cluster.sendOrder(1, Side.SELL, 1));
    }
}
