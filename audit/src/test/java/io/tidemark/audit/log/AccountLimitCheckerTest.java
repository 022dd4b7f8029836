package io.tidemark.audit.log;

import static io.tidemark.audit.log.CheckedCluster.LEDGER;
import static io.tidemark.audit.promise.ViolationAssertions.assertViolation;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.limits.AccountLimitStore;
import io.tidemark.reference.limits.LimitLevels;
import io.tidemark.reference.limits.LimitTable;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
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
}
