package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that meet a denial, a setting or an unconfirmed replace which no longer holds. */
class OutdatedStateTest extends ScriptedTest {
    @Test
    void orderThatFitsAfterACancelAtAnotherGatewayIsAccepted() {
        for (int round = 0; round < 20; round++) {
            var resting = createBuy(1, 10, "100");
            assertSucceeds(resting);
            assertResponse(createBuy(0, 5, "100"), Reason.INSUFFICIENT_FUNDS);
            runForMs(100);
            assertResponse(createCancel(resting), Reason.NONE);

            var order = createBuy(0, 5, "100");
            assertSucceeds(order, createCancel(order));
        }
    }

    @Test
    void floodThatOnlyACancelElsewhereCouldFundSendsFewRequests() {
        assertSucceeds(createBuy(1, 10, "100"));
        long requestCount = exchange.getGateway(0).getHolder().getRequestCount();

        exchange.enableSnapshotChecks();
        List<Call> orders = new ArrayList<>();
        for (int attempt = 0; attempt < 500; attempt++) {
            orders.add(exchange.sendRequest(createBuy(0, 5, "100")));
            runForMs(2);
        }
        runForMs(70);

        assertThat(orders).allMatch(order -> order.isAnswered() && order.getReason() == Reason.INSUFFICIENT_FUNDS);

        assertThat(exchange.getGateway(0).getHolder().getRequestCount() - requestCount)
                .isLessThan(80);
    }

    @Test
    void orderThatFitsAfterAFloodAndACancelAtAnotherGatewayIsAccepted() {
        for (int round = 0; round < 5; round++) {
            var resting = createBuy(1, 10, "100");
            assertSucceeds(resting);
            for (int attempt = 0; attempt < 100; attempt++) {
                exchange.executeRequest(createBuy(0, 5, "100"));
            }
            exchange.executeRequest(createCancel(resting));

            var order = createBuy(0, 5, "100");
            assertSucceeds(order, createCancel(order));
        }
    }

    @Test
    void orderThatFitsAfterACloseAtAnotherGatewayIsAccepted() {
        for (int round = 0; round < 20; round++) {
            assertSucceeds(createSell(COUNTERPARTY, 10, "100"), createBuy(1, 10, "100"));
            assertSucceeds(createClosingSell(1, 10, "100"));
            exchange.executeRequest(createBuy(0, 5, "100"));
            long eventCount = exchange.getEvents().stream()
                    .filter(event -> event.account() == 1)
                    .count();
            exchange.sendRequest(createOrder(COUNTERPARTY, 0, Side.BUY, Effect.CLOSE, 10, "100"));
            exchange.getCluster()
                    .getScheduler()
                    .runUntil(
                            () -> exchange.getEvents().stream()
                                            .filter(event -> event.account() == 1)
                                            .count()
                                    > eventCount,
                            TimeUnit.SECONDS.toNanos(1));

            var order = createBuy(0, 5, "100");
            assertSucceeds(order, createCancel(order));
        }
    }

    @Test
    void refusedConversionLeavesTheNextReplaceAClose() {
        assertSucceeds(createSell(COUNTERPARTY, 5, "100"), createBuy(0, 5, "100"), createDeposit("100000"));
        assertSucceeds(createSell(1, 45, "120"));
        var close = createOrder(0, 0, Side.SELL, Effect.AUTO, 5, "101");
        assertSucceeds(close);

        Call conversion = exchange.sendRequest(createReplace(close, 40, "101"));
        Call reduction = exchange.sendRequest(createReplace(close, 3, "101"));
        exchange.waitUntilQuiescent();
        assertSucceeds(createBuy(COUNTERPARTY, 5, "101"));

        assertThat(conversion.getReason()).isEqualTo(Reason.MEMBER_POSITION_LIMIT);
        assertThat(reduction.getReason()).isEqualTo(Reason.NONE);
        assertThat(exchange.getLedger(0).getLots(0, 0, true)).isEqualTo(2);
        assertThat(exchange.getLedger(0).getLots(0, 0, false)).isZero();
    }

    @Test
    void replaceThatCanTradeMoreIsRefusedWithoutCurrentMarks() {
        assertSucceeds(createSell(COUNTERPARTY, 2, "100"), createBuy(0, 2, "100"));
        var order = createBuy(0, 4, "60");
        var close = createClosingSell(0, 1, "140");
        assertSucceeds(order, close);
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        runForMs(3_000);

        List<Call> calls = Stream.of(
                        createReplace(order, 4, "100"),
                        createReplace(close, 1, "100"),
                        createReplace(close, 2, "140"),
                        createReplace(order, 3, "59"),
                        createReplace(close, 1, "141"))
                .map(exchange::sendRequest)
                .toList();
        runForMs(100);
        healFaults();

        assertThat(calls)
                .extracting(Call::getReason)
                .containsExactly(
                        Reason.ENGINE_UNAVAILABLE,
                        Reason.ENGINE_UNAVAILABLE,
                        Reason.ENGINE_UNAVAILABLE,
                        Reason.NONE,
                        Reason.NONE);
    }

    @Test
    void freezeThatSecuredTheLossOfAMarketOrderIsNotSpentBeforeTheShardHasTheFill() {
        assertSucceeds(createDeposit("500"), createBuy(COUNTERPARTY, 40, "86"));
        exchange.getCluster().blockGroupLink(getEngineGroup(0), getMemberShardGroup());

        // Each lot freezes 150, loses 140 and collects 86, of an equity of 1,500.
        for (int attempt = 0; attempt < 20; attempt++) {
            exchange.executeRequest(createMarketSell());
            runForMs(20);
        }
        healFaults();

        assertThat(exchange.getLedger(0).getLots(0, 0, false)).isBetween(5L, 10L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4})
    void marketOrdersThatRaceTheRecallLoseNoMoreThanTheEquity(int intervalMs) {
        assertSucceeds(createDeposit("500"), createBuy(COUNTERPARTY, 40, "86"));

        for (int attempt = 0; attempt < 100; attempt++) {
            exchange.sendRequest(createMarketSell());
            runForMs(intervalMs);
        }
        exchange.waitUntilQuiescent();

        assertThat(exchange.getLedger(0).getLots(0, 0, false)).isBetween(5L, 10L);
    }

    @Test
    void replaceThatKeepsItsFreezeTakesNoToleranceFromAHigherMarginRate() {
        var order = createSell(0, 10, "100");
        assertSucceeds(order, createCommand(new Command.SetMarginRate("P", 4_000)));

        // Each lot has frozen 100, which secures a loss of 50.
        assertResponse(createReplace(order, 10, "94.99"), Reason.INSUFFICIENT_FUNDS);
        assertResponse(createReplace(order, 10, "95"), Reason.NONE);
    }

    @Test
    void haltRefusesAReplaceThatWaitsForLotsAndLeavesItsOrder() {
        var order = createBuy(COUNTERPARTY, 1, "90");
        assertSucceeds(order);
        int shardGroup = exchange.getLayout().getShardGroup(1);
        var shardNodes = exchange.getCluster().getGroupNodes(shardGroup);
        shardNodes.forEach(SimulatedNode::pauseProcess);
        Call replace = exchange.sendRequest(createReplace(order, 50, "90"));
        runForMs(10);
        exchange.sendRequest(createCommand(new Command.SetHalt("P", true)));
        runForMs(20);
        shardNodes.forEach(SimulatedNode::resumeProcess);
        exchange.waitUntilQuiescent();

        assertThat(replace.getReason()).isEqualTo(Reason.HALTED);
        assertThat(describeEvents(order)).noneMatch(event -> event.startsWith("cancelled"));
    }

    @Test
    void fencedGatewayRejectsNoOrderByASettingThatItMayHaveMissed() {
        assertSucceeds(createCommand(new Command.SetHalt("P", true)));
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        runForMs(12_000);
        assertResponse(createCommand(new Command.SetHalt("P", false)), Reason.NONE);

        assertResponse(createBuy(0, 1, "100"), Reason.CREDIT_UNAVAILABLE);
    }
}
