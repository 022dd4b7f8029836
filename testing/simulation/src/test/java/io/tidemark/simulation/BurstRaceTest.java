package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One gateway still has a queue when the others, which were granted more than they need, have finished theirs. */
class BurstRaceTest {
    private static final int GATEWAY_COUNT = 4;
    private static final int GROUP_LIMIT = 700;

    @ParameterizedTest(name = "round trip {0} ms")
    @ValueSource(ints = {1, 5, 10})
    void unevenBurstsGetExactlyTheLimit(int roundTripMs) {
        SimulationConfig config = SimulationConfig.withSeed(1).withRoundTripTime(Duration.ofMillis(roundTripMs));
        SimulatedExchange exchange = new SimulatedExchange(createExchange(), config).start();
        SplittableRandom random = new SplittableRandom(1);

        for (int orderId = 1; orderId <= 2 * GROUP_LIMIT; orderId++) {
            int account = random.nextInt(10) < 7 ? 0 : random.nextInt(GATEWAY_COUNT);
            exchange.sendRequest(new SimulatedRequest.NewOrder(
                    account, orderId, 0, Side.BUY, Effect.OPEN, 1, 100 * Prices.ONE, TimeInForce.DAY));
            exchange.runFor(Duration.ofNanos(50_000));
        }
        exchange.waitUntilQuiescent();

        assertThat(exchange.getEvents())
                .map(AuditedEvent::reason)
                .filteredOn(reason -> reason != Reason.NONE)
                .hasSize(GROUP_LIMIT)
                .containsOnly(Reason.GROUP_POSITION_LIMIT);
    }

    private static Exchange createExchange() {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 1_000_000, GROUP_LIMIT)
                .addContract("C", "P", 0, "10", "1", "100", "50", "150", "0", 1)
                .addMember("M", "100000000");
        for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
            builder.addAccount("A" + gateway, "M", gateway, "G");
        }
        return new Exchange(builder.build());
    }
}
