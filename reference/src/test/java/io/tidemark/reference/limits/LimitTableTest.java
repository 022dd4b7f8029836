package io.tidemark.reference.limits;

import static io.tidemark.reference.limits.LimitTable.ALL_PRODUCTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.wire.Reason;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LimitTableTest {
    private static final int PRODUCT_COUNT = 140;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void effectiveLimitsAreTheStricterOnesAndTheirSummaryAllowsNoMore() {
        int clearCount = 0;
        for (int trial = 0; trial < 500; trial++) {
            var levels = new LimitLevels(drawTable(), drawTable());
            LimitTable limits =
                    Objects.requireNonNullElse(transmitLevels(levels).computeEffectiveLimits(), LimitTable.EMPTY);
            for (int product = 0; product < PRODUCT_COUNT; product++) {
                for (Kind kind :
                        List.of(Kind.MAX_ORDER_QUANTITY, Kind.MAX_ORDER_VALUE, Kind.MAX_LONG, Kind.MAX_SHORT)) {
                    assertThat(limits.getLimit(kind, product))
                            .isEqualTo(Math.min(
                                    levels.ofExchange().getLimit(kind, product),
                                    levels.ofMember().getLimit(kind, product)));
                }
                boolean mayOpen = levels.ofExchange().checkOpening(product) == Reason.NONE
                        && levels.ofMember().checkOpening(product) == Reason.NONE;
                assertThat(limits.checkOpening(product) == Reason.NONE).isEqualTo(mayOpen);
                assertThat(limits.getLowestOrderValue())
                        .isLessThanOrEqualTo(limits.getLimit(Kind.MAX_ORDER_VALUE, product));
                assertThat(limits.getLowestPositionLimit())
                        .isLessThanOrEqualTo(Math.min(
                                limits.getLimit(Kind.MAX_LONG, product), limits.getLimit(Kind.MAX_SHORT, product)));
                if (limits.isClearlyAllowed(product, 2)) {
                    clearCount++;
                    assertThat(mayOpen && limits.getLimit(Kind.MAX_ORDER_QUANTITY, product) >= 2)
                            .isTrue();
                }
            }
        }
        assertThat(clearCount).isPositive();
    }

    private static LimitLevels transmitLevels(LimitLevels levels) {
        var store = new AccountLimitStore();
        AccountLimitStore.encodeUpdates(0, Map.of(3, levels))
                .forEach(message -> store.applyUpdate(new UnsafeBuffer(message), 0));
        assertThat(store.getLevels(3)).isEqualTo(levels);
        return store.getLevels(3);
    }

    private LimitTable drawTable() {
        LimitTable.Builder builder = LimitTable.EMPTY.toBuilder();
        for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
            Kind kind = LimitTable.COLUMNS.get(random.nextInt(LimitTable.COLUMNS.size()));
            builder.setLimit(
                    kind,
                    kind.isPerProduct() && random.nextBoolean() ? random.nextInt(PRODUCT_COUNT) : ALL_PRODUCTS,
                    random.nextInt(4));
        }
        if (random.nextBoolean()) {
            var products = new BitSet();
            IntStream.range(0, random.nextInt(PRODUCT_COUNT))
                    .filter(product -> random.nextInt(4) > 0)
                    .forEach(products::set);
            builder.setAllowedProducts(products);
        }
        return builder.build();
    }
}
