package io.tidemark.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.Event;
import io.tidemark.gateway.GatewayFixture;
import io.tidemark.gateway.ScriptedEngine;
import io.tidemark.protocol.wire.CloseDayEncoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends FIX messages with few distinct ids and with damaged fields, while a binary client changes the same orders. The
 * acceptor is replicated state, so an exception in it would stop every replica.
 */
class FixRandomInputTest extends GatewayFixture {
    private static final int STEP_COUNT = 500;
    private static final List<String> TYPES = List.of("D", "D", "D", "D", "G", "G", "G", "F", "H", "q", "1", "2", "4");
    private static final List<String> UNUSUAL_VALUES = List.of(
            "",
            "0",
            "-1",
            "5",
            "A",
            "Y",
            ".",
            "1.5",
            "\u00ff\0",
            "9223372036854775807",
            "-9223372036.854775807",
            "9".repeat(256),
            "9".repeat(257));

    private final FixTestConnection dropCopy = new FixTestConnection(this, MEMBER, "COPY").logOn("9406=Y|");
    private FixTestConnection trader = new FixTestConnection(this, MEMBER, "TRADER").logOn("");
    private SplittableRandom random;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("tidemark.seedCount", 2));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void everyReplyIsWellFormed(long seed) {
        random = new SplittableRandom(seed);
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
            verifyMessages(trader);
            verifyMessages(dropCopy);
            if (trader.isDetached) {
                trader = new FixTestConnection(this, MEMBER, "TRADER")
                        .sendLogon(random.nextBoolean() ? "141=Y|" : "141=Y|8013=Y|");
            }
        }
        assertThat(events).map(Event::type).contains(EventType.ACCEPTED);
    }

    private void runStep() {
        switch (random.nextInt(20)) {
            case 0 -> runEngine();
            case 1 -> runLedger();
            case 2 -> advanceTime(Duration.ofMillis(random.nextInt(60)));
            case 3 -> sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(1));
            case 4 -> sendBinaryRequest();
            case 5, 6, 7 -> fillOrExpireOrder();
            default -> sendRandomMessage();
        }
    }

    private void sendRandomMessage() {
        long seqNum = trader.nextSeqNum++;
        List<String> fields = new ArrayList<>(List.of(
                "35=" + drawElement(TYPES),
                "49=TRADER",
                "56=TIDEMARK",
                "34=" + seqNum,
                "52=" + trader.formatTime(0),
                "11=" + random.nextInt(8),
                "41=" + random.nextInt(8),
                "38=" + random.nextInt(1, 40),
                "44=" + random.nextInt(90, 110),
                "36=" + (seqNum + 1)));
        fields.addAll(List.of("1=ACCOUNT", "55=MINI", "54=1", "40=2", "530=7", "112=id", "7=1", "16=0", "123=Y"));
        if (fields.get(0).equals("35=1")) {
            fields.removeIf(field -> !field.matches("(35|49|56|34|52|112)=.*"));
        }
        while (random.nextInt(4) == 0 && !fields.isEmpty()) {
            String removedField = fields.remove(random.nextInt(fields.size()));
            if (random.nextInt(4) > 0) {
                fields.add(removedField.substring(0, removedField.indexOf('=') + 1) + drawElement(UNUSUAL_VALUES));
            }
        }
        trader.sendFields(String.join("|", fields) + "|");
    }

    private void sendBinaryRequest() {
        long orderId = events.isEmpty() ? -1 : getLastEvent().orderId();
        long quantity = drawElement(List.of(Long.MIN_VALUE, 5L, Long.MAX_VALUE));
        switch (random.nextInt(3)) {
            case 0 -> sendOrder(ACCOUNT, orderId, quantity, 100);
            case 1 -> sendReplace(ACCOUNT, orderId, quantity, 100);
            default -> sendCancel(ACCOUNT, orderId);
        }
    }

    private void fillOrExpireOrder() {
        if (engine.listOrders().isEmpty()) {
            return;
        }
        ScriptedEngine.EngineOrder order = drawElement(engine.listOrders());
        if (random.nextBoolean()) {
            executeFill(order, 1, order.price);
        } else {
            engine.remove(order, Reason.EXPIRED);
        }
        deliverEngineReports();
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static void verifyMessages(FixTestConnection connection) {
        assertThat(connection.readMessages())
                .allSatisfy(message -> assertThat(message).matches("(38=-?\\d+\\||(?!38=)\\d+=[^|]+\\|)+"));
    }
}
