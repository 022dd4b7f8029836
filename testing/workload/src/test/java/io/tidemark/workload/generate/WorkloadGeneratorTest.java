package io.tidemark.workload.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidemark.margin.opening.ExchangeReader;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.workload.generate.market.Market;
import io.tidemark.workload.generate.market.Timeline;
import io.tidemark.workload.generate.scenario.OrderSizes;
import io.tidemark.workload.generate.scenario.Population;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.PriceMovePattern;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import io.tidemark.workload.tape.TapeReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadGeneratorTest {
    private static final int ORDER_COUNT = 8_000;

    @ParameterizedTest
    @EnumSource
    void everyScenarioWritesValidAndReproducibleFiles(Scenario scenario, @TempDir Path first, @TempDir Path second)
            throws IOException {
        generate(scenario).writeTo(first);
        generate(scenario).writeTo(second);

        assertThat(ExchangeReader.read(first).referenceData().getGatewayCount()).isEqualTo(3);
        assertThat(listOrders(TapeReader.read(first.resolve("tape.csv"))).count())
                .isGreaterThanOrEqualTo(ORDER_COUNT);
        for (String file : List.of("tape.csv", "members.csv", "positions.csv")) {
            assertThat(Files.mismatch(first.resolve(file), second.resolve(file)))
                    .isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyContractCarriesAsManyLongAsShortLots(Scenario scenario) {
        Exchange exchange = generate(scenario).exchange();
        CarriedPositions positions = exchange.positions();
        long[] netLots = new long[exchange.referenceData().getContractCount()];
        for (int row = 0; row < positions.getRowCount(); row++) {
            netLots[positions.getContract(row)] += positions.getLongLots(row) - positions.getShortLots(row);
        }

        assertThat(netLots).containsOnly(0);
    }

    @Test
    void marketMakerSendsFortyPercentAndMostOrdersAreCancelled() {
        Workload workload = generate(Scenario.ORDINARY);
        Tape tape = workload.tape();

        assertThat(listMarketMakerOrders(workload).count() / (double) ORDER_COUNT)
                .isBetween(0.38, 0.42);
        assertThat(IntStream.range(0, tape.getRowCount())
                        .filter(row -> tape.getAction(row) == Action.CANCEL)
                        .count())
                .isGreaterThan(ORDER_COUNT * 3 / 4);
    }

    @Test
    void marketMakerQuotesFarMoreOnSomeGatewaysAndReplacesItsQuotes() {
        Workload workload = WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY)
                .gatewayCount(16)
                .build());
        Tape tape = workload.tape();
        long[] orderCounts = new long[16];
        listMarketMakerOrders(workload)
                .forEach(row ->
                        orderCounts[workload.exchange().referenceData().getAccountGateway(tape.getAccount(row))]++);
        Arrays.sort(orderCounts);

        assertThat(orderCounts[0]).isBetween(1L, orderCounts[15] / 10);
        assertThat(IntStream.range(0, tape.getRowCount())
                        .filter(row -> tape.getAction(row) == Action.REPLACE)
                        .count())
                .isGreaterThan(listOrders(tape).count() * 9 / 10);
    }

    @Test
    void marketMakerReplacesIncreaseAndDecreaseTheQuantityEquallyOften() {
        Workload workload = generate(Scenario.ORDINARY);
        Tape tape = workload.tape();
        var quantityByOrder = new HashMap<List<Long>, Long>();
        var countBySign = new HashMap<Integer, Integer>();
        for (int row = 0; row < tape.getRowCount(); row++) {
            boolean hasQuantity = tape.getAction(row) == Action.NEW || tape.getAction(row) == Action.REPLACE;
            if (hasQuantity && workload.exchange().referenceData().getAccountMember(tape.getAccount(row)) == 0) {
                Long previousQuantity = quantityByOrder.put(
                        List.of((long) tape.getAccount(row), tape.getOrderId(row)), tape.getQuantity(row));
                if (previousQuantity != null) {
                    countBySign.merge(Long.signum(tape.getQuantity(row) - previousQuantity), 1, Integer::sum);
                }
            }
        }

        assertThat((double) countBySign.getOrDefault(1, 0) / countBySign.getOrDefault(-1, 0))
                .isBetween(0.9, 1.1);
    }

    @Test
    void marketMakerQuotesWithEffectAutoAgainstAnInventoryThatSpreadsLink() {
        Workload workload = generate(Scenario.ORDINARY);
        ReferenceData data = workload.exchange().referenceData();
        var positions = workload.exchange().positions();

        assertThat(listMarketMakerOrders(workload).mapToObj(workload.tape()::getEffect))
                .containsOnly(Effect.AUTO);
        assertThat(positions.getEndRow(0) - positions.getStartRow(0)).isEqualTo(data.getContractCount());
        assertThat(IntStream.range(1, data.getProductCount()))
                .allMatch(product -> data.getSpreads().stream()
                        .anyMatch(spread -> spread.productA() == product - 1 && spread.productB() == product));
    }

    @Test
    void limitRoomChangesOnlyTheLimitsAndTheDefaultHasNoneForEachGateway() {
        var options = WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY)
                .gatewayCount(16)
                .duration(Duration.ofSeconds(1));
        Workload tight = WorkloadGenerator.generate(options.build());
        Workload roomy = WorkloadGenerator.generate(options.limitRoomOrders(1).build());

        assertThat(listOrders(roomy.tape()).mapToLong(roomy.tape()::getQuantity).toArray())
                .isEqualTo(listOrders(tight.tape())
                        .mapToLong(tight.tape()::getQuantity)
                        .toArray());
        assertThat(roomy.exchange().referenceData().getMembers())
                .isEqualTo(tight.exchange().referenceData().getMembers());
        long largestQuotes = 16 * OrderSizes.QUOTE.getMaxWeightedLots();
        assertThat(tight.exchange().referenceData().getPositionLimit(LimitScope.MEMBER, 0, 0))
                .isLessThan(largestQuotes / 2);
        assertThat(roomy.exchange().referenceData().getPositionLimit(LimitScope.MEMBER, 0, 0))
                .isGreaterThan(largestQuotes);
    }

    @Test
    void exchangeWithoutSpreadsHasTheSameTapeAndFundsTheHigherRequirements(@TempDir Path first, @TempDir Path second)
            throws IOException {
        var options = WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY).duration(Duration.ofSeconds(1));
        WorkloadGenerator.generate(options.build()).writeTo(first);
        WorkloadGenerator.generate(options.hasSpreads(false).build()).writeTo(second);

        ReferenceData withoutSpreads = ExchangeReader.read(second).referenceData();
        assertThat(Files.mismatch(first.resolve("tape.csv"), second.resolve("tape.csv")))
                .isEqualTo(-1);
        assertThat(withoutSpreads.getSpreads()).isEmpty();
        assertThat(withoutSpreads.getMember(0).equityCents())
                .isGreaterThan(
                        ExchangeReader.read(first).referenceData().getMember(0).equityCents());
    }

    @Test
    void partitionedTapeIsReproducibleAndHasTheSharesOfAnUnpartitionedOne(@TempDir Path first, @TempDir Path second)
            throws IOException {
        var options = WorkloadOptions.builder(Preset.SMALL, Scenario.PRICE_MOVE).duration(Duration.ofSeconds(1));
        Tape unpartitioned = WorkloadGenerator.generate(
                        options.ordersPerSecond(99_999).build())
                .tape();
        Workload partitioned =
                WorkloadGenerator.generate(options.ordersPerSecond(100_000).build());
        partitioned.writeTo(first);
        WorkloadGenerator.generate(options.build()).writeTo(second);

        for (String file : List.of("tape.csv", "members.csv", "limits.csv")) {
            assertThat(Files.mismatch(first.resolve(file), second.resolve(file)))
                    .isEqualTo(-1);
        }
        for (Action action : List.of(Action.NEW, Action.REPLACE, Action.CANCEL, Action.MARK)) {
            assertThat(countRows(partitioned.tape(), action))
                    .isCloseTo(countRows(unpartitioned, action), withinPercentage(2));
        }
    }

    @Test
    void partitionedTapeNumbersEachAccountsOrdersConsecutivelyBeforeTheirOtherRows() {
        Tape tape = WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, Scenario.MARKET_MAKER_DRAIN)
                        .ordersPerSecond(1_000_000)
                        .quoteLifetime(Duration.ofMillis(1))
                        .duration(Duration.ofMillis(200))
                        .build())
                .tape();
        long[] lastOrderIds = new long[tape.getAccountNames().size()];

        assertThat(IntStream.range(0, tape.getRowCount())
                        .filter(row -> tape.getAction(row) == Action.NEW
                                ? tape.getOrderId(row) != ++lastOrderIds[tape.getAccount(row)]
                                : tape.getOrderId(row) > lastOrderIds[tape.getAccount(row)]))
                .isEmpty();
        assertThat(countRows(tape, Action.NEW)).isEqualTo(200_000);
    }

    private static long countRows(Tape tape, Action action) {
        return IntStream.range(0, tape.getRowCount())
                .filter(row -> tape.getAction(row) == action)
                .count();
    }

    @Test
    void drainFreezesAboutAnEvenSliceOnOneGatewayWithinFortyMilliseconds() {
        // One drain is about 30 quotes of heavy-tailed size, so only the mean of many is stable.
        double meanSliceCount = IntStream.rangeClosed(1, 100)
                .mapToObj(seed ->
                        WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, Scenario.MARKET_MAKER_DRAIN)
                                .seed(seed)
                                .duration(Duration.ofSeconds(4))
                                .build()))
                .mapToDouble(WorkloadGeneratorTest::computeDrainedSliceCount)
                .average()
                .orElseThrow();

        assertThat(meanSliceCount).isBetween(0.75, 1.25);
    }

    private static double computeDrainedSliceCount(Workload workload) {
        ReferenceData data = workload.exchange().referenceData();
        Tape tape = workload.tape();
        long[] frozenCents = new long[data.getGatewayCount()];
        listMarketMakerOrders(workload)
                .filter(row -> tape.getTimeUs(row) < 40_000 && tape.getTimeInForce(row) == TimeInForce.DAY)
                .forEach(row -> frozenCents[data.getAccountGateway(tape.getAccount(row))] +=
                        tape.getQuantity(row) * data.computeLotMargin(tape.getContract(row), tape.getPrice(row)));

        double sliceCents = (double) data.getMember(0).equityCents() / data.getGatewayCount();
        return Arrays.stream(frozenCents).max().orElseThrow() / sliceCents;
    }

    @Test
    void unfundedFloodLeavesTheOtherTrafficUnchanged() {
        Tape ordinary = generate(Scenario.ORDINARY).tape();
        Tape flood = generate(Scenario.UNFUNDED_FLOOD).tape();
        IntStream otherOrders = listOrders(flood)
                .filter(row ->
                        flood.getAccount(row) < ordinary.getAccountNames().size());

        assertThat(listOrders(flood).count()).isEqualTo(ORDER_COUNT + ORDER_COUNT / 3);
        assertThat(otherOrders.mapToLong(flood::getPrice).toArray())
                .isEqualTo(listOrders(ordinary).mapToLong(ordinary::getPrice).toArray());
    }

    @Test
    void openingBurstRunsAtSevenTimesTheMeanRate() {
        Tape tape = generate(Scenario.OPENING_BURST).tape();

        assertThat(listOrders(tape).filter(row -> tape.getTimeUs(row) < 250_000).count() / (ORDER_COUNT / 16.0))
                .isBetween(6.3, 7.7);
    }

    @Test
    void priceMoveDoublesTheOrdersAndTriplesTheFills() {
        WorkloadOptions options = WorkloadOptions.builder(Preset.SMALL, Scenario.PRICE_MOVE)
                .ordersPerSecond(20_000)
                .duration(Duration.ofSeconds(8))
                .build();
        var random = new SplittableRandom(1);
        var population = new Population(options, random);
        var pattern = new PriceMovePattern(options, population);
        var exchange = new Exchange(population.getReferenceData(), pattern.createCarriedPositions());
        var market = new Market(exchange, 1);
        var timeline = new Timeline();
        pattern.schedulePriceChanges(timeline, market);
        List<Long> fillCounts = new ArrayList<>();
        timeline.scheduleEvenly(4, options.getDurationUs(), timeUs -> fillCounts.add(market.getFillCount()));

        var flow = new OrderFlow(exchange, pattern, market, timeline, random);
        var arrivals = new ArrivalFlow(pattern, random);
        IntStream.range(0, arrivals.getChunkCount()).forEach(chunk -> arrivals.generateChunk(flow));

        Tape tape = WorkloadGenerator.generate(options).tape();
        long[] orderCounts = new long[4];
        listOrders(tape).forEach(row -> orderCounts[(int) (tape.getTimeUs(row) / 2_000_000)]++);
        assertThat(orderCounts[1]).isBetween(38_000L, 42_000L);
        assertThat(orderCounts[2]).isBetween(76_000L, 84_000L);
        assertThat(orderCounts[3]).isBetween(38_000L, 42_000L);
        assertThat(fillCounts.get(2) - fillCounts.get(1)).isBetween(3_800L, 4_200L);
        assertThat(fillCounts.get(3) - fillCounts.get(2)).isBetween(11_400L, 12_600L);
    }

    @Test
    void refusesFewerAccountsThanTheMembersAndGatewaysNeed() {
        assertThatThrownBy(
                        WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY).accountCount(5)::build)
                .hasMessageStartingWith("account count 5 must be between 27");
    }

    private static Workload generate(Scenario scenario) {
        return WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, scenario)
                .duration(Duration.ofSeconds(4))
                .build());
    }

    private static IntStream listOrders(Tape tape) {
        return IntStream.range(0, tape.getRowCount()).filter(row -> tape.getAction(row) == Action.NEW);
    }

    private static IntStream listMarketMakerOrders(Workload workload) {
        return listOrders(workload.tape())
                .filter(row -> workload.exchange()
                                .referenceData()
                                .getAccountMember(workload.tape().getAccount(row))
                        == Population.MARKET_MAKER);
    }
}
