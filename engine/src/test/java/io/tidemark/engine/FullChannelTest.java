package io.tidemark.engine;

import static io.tidemark.engine.EngineFixture.FUNDED_ACCOUNT;
import static io.tidemark.engine.EngineFixture.LAYOUT;
import static io.tidemark.engine.EngineFixture.UNFUNDED_ACCOUNT;
import static io.tidemark.protocol.wire.Side.BUY;
import static io.tidemark.protocol.wire.Side.SELL;
import static io.tidemark.protocol.wire.TimeInForce.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullChannelTest {
    private final EngineFixture fixture = new EngineFixture();

    /** The groups are the gateway, the shard of the account's group, and the shard of its member. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 3})
    void orderTradesOnlyWhileEveryChannelOfItsFillsHasRoom(int fullGroup) {
        fixture.placeOrder(1, FUNDED_ACCOUNT, BUY, 1, 100, DAY);
        fixture.fullChannels.set(fullGroup);
        fixture.placeOrder(2, UNFUNDED_ACCOUNT, SELL, 1, 100, DAY);
        assertThat(fixture.shardOutput).isEmpty();

        fixture.fullChannels.clear();
        fixture.placeOrder(3, UNFUNDED_ACCOUNT, SELL, 1, 100, DAY);

        assertThat(fixture.gatewayOutput)
                .containsExactly("removed 2 overloaded", "filled 1 1@100 1000+0", "filled 3 1@100 1000+0");
    }

    @Test
    void restingOrderBehindAFullChannelIsCancelledAndOtherMembersTradeOn() {
        fixture.placeOrder(1, UNFUNDED_ACCOUNT, BUY, 1_000, 100, DAY);
        fixture.placeOrder(2, FUNDED_ACCOUNT, BUY, 1, 100, DAY);
        fixture.fullChannels.set(LAYOUT.getShardGroup(1));

        fixture.placeOrder(3, FUNDED_ACCOUNT, SELL, 1, 100, DAY);

        assertThat(fixture.gatewayOutput)
                .containsExactly("removed 1 overloaded", "filled 2 1@100 1000+0", "filled 3 1@100 1000+0");
    }
}
