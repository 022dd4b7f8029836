package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The last cent and the last lot are usable from any gateway, and one more is refused. */
class ExactCreditTest extends ScriptedTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void lastCentIsUsableFromAnyGateway(int gateway) {
        assertSucceeds(createBuy((gateway + 1) % 3, 9, "100"));

        assertResponse(createBuy(gateway, 1, "100.01"), Reason.INSUFFICIENT_FUNDS);
        assertSucceeds(createBuy(gateway, 1, "100"));
    }

    @Test
    void memberLimitSpansGatewaysAndEngines() {
        assertSucceeds(createBuy(COUNTERPARTY, 30, "100"));

        assertResponse(
                createOrder(COUNTERPARTY_ON_GATEWAY_0, 1, Side.BUY, Effect.OPEN, 21, "100"),
                Reason.MEMBER_POSITION_LIMIT);
        assertSucceeds(createOrder(COUNTERPARTY_ON_GATEWAY_0, 1, Side.BUY, Effect.OPEN, 20, "100"));
    }

    @ParameterizedTest
    @CsvSource({"0, 10, INSUFFICIENT_FUNDS", FIRST_GROUP_ACCOUNT + ", 20, GROUP_POSITION_LIMIT"})
    void concurrentOrdersOnAllGatewaysGetExactlyWhatIsUnused(int firstAccount, long unusedLots, Reason rejection) {
        List<Call> calls = IntStream.range(0, 60)
                .mapToObj(index -> createOrder(firstAccount + index % 3, index % 2, Side.BUY, Effect.OPEN, 1, "100"))
                .map(exchange::sendRequest)
                .toList();
        exchange.waitUntilQuiescent();

        assertThat(calls.stream().collect(Collectors.groupingBy(Call::getReason, Collectors.counting())))
                .isEqualTo(Map.of(Reason.NONE, unusedLots, rejection, 60 - unusedLots));
    }

    @Test
    void restingOrderIsToppedUpAfterARiseOfTheMarginRate() {
        SimulatedRequest.NewOrder resting = createBuy(0, 3, "100");

        assertSucceeds(
                resting, createCommand(new Command.SetMarginRate("P", 1_200)), createSell(COUNTERPARTY, 3, "100"));

        assertThat(describeEvents(resting)).containsExactly("accepted 3", "filled 3");
        assertFunds("0", "360");
    }
}
