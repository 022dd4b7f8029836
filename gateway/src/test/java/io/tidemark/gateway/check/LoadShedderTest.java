package io.tidemark.gateway.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.AdmissionVerdictEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReplaceOrderEncoder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class LoadShedderTest extends GatewayFixture {
    static IntStream listNeededGroups() {
        return IntStream.of(0, LAYOUT.getEngineGroup(0), LAYOUT.getShardGroup(0));
    }

    @ParameterizedTest
    @MethodSource("listNeededGroups")
    void overloadOfANeededGroupRejectsAllButRiskReductions(int group) {
        placeOrder(ACCOUNT, 1, 3, 100);
        applyVerdict(group);

        sendOrder(ACCOUNT, 2, 1, 100);
        sendReplace(ACCOUNT, 1, 3, 101);
        expectEvents("rejected 2 overloaded", "replace_rejected 1 overloaded");

        sendReplace(ACCOUNT, 1, 2, 100);
        runEngine();
        assertThat(getLastEvent().type()).isEqualTo(EventType.REPLACED);
        sendCancel(ACCOUNT, 1);
        runEngine();
        assertThat(getLastEvent().type()).isEqualTo(EventType.CANCELLED);

        applyVerdict();
        placeOrder(ACCOUNT, 2, 1, 100);
    }

    @ParameterizedTest
    @EnumSource(names = {"CLOSE", "AUTO"})
    void oneCloseOfAPositionPassesAtATime(Effect effect) {
        applyVerdict(0);

        sendSell(1, 11, effect);
        sendSell(2, 4, Effect.OPEN);
        sendSell(3, 4, effect);
        sendSell(4, 4, effect);
        fillOrder(3, 4, 100);
        sendSell(5, 6, effect);

        expectEvents(
                "rejected 1 overloaded",
                "rejected 2 overloaded",
                "accepted 3 x4 0.00",
                "rejected 4 overloaded",
                "filled 3 x4 0.00",
                "accepted 5 x6 0.00");
    }

    /** B292. */
    @Test
    void reduceOnlyReplaceAppliesOnlyIfItLowersTheQuantity() {
        placeOrder(ACCOUNT, 1, 3, 100);

        sendReduceOnly(1, 4, 100);
        sendReduceOnly(1, 2, 101);
        sendReduceOnly(2, 2, 100);
        assertThat(results.values()).hasSize(3).containsOnly(Reason.INVALID_QUANTITY);

        sendReduceOnly(1, 2, 100);
        runEngine();
        assertThat(getLastEvent().type()).isEqualTo(EventType.REPLACED);
    }

    @Test
    void overloadOfAnotherGroupRejectsNothing() {
        applyVerdict(1);

        placeOrder(ACCOUNT, 1, 1, 100);
    }

    private void sendReduceOnly(long orderId, long quantity, long price) {
        sendRequest(Messages.encode(
                new ReplaceOrderEncoder(),
                replace -> replace.account(ACCOUNT)
                        .orderId(orderId)
                        .quantity(quantity)
                        .price(price * Prices.ONE)
                        .reduceOnly(Flag.TRUE)));
    }

    private void applyVerdict(int... groups) {
        applyCommand(Messages.encode(new AdmissionVerdictEncoder(), verdict -> {
            var rows = verdict.overloadedGroupsCount(groups.length);
            for (int group : groups) {
                rows.next().group(group);
            }
        }));
    }
}
