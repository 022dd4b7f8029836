package io.tidemark.simulation.policy;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.OrderEvent;
import io.tidemark.escrow.AllocationPolicy;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.workload.generate.Preset;
import io.tidemark.workload.generate.Scenario;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.WorkloadOptions;
import io.tidemark.workload.history.HistoryType;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Guards the false-reject and message counts, which a bad policy raises without breaking any safety test. */
@Disabled("Fails on realistic limits until engines hold slices of them")
class AllocationPolicyTest {
    private static final int GATEWAY_COUNT = 8;
    private static final AllocationPolicy PRODUCTION = AllocationPolicy.createDefault();
    private static final Duration ROUND_TRIP = Duration.ofMillis(3);

    /** An answer from the slice then takes about 20 ms, and a refill 40 ms. */
    private static final Duration SLOW_ROUND_TRIP = Duration.ofMillis(12);

    @ParameterizedTest
    @ValueSource(ints = {70, 90})
    void drainingMarketMakerHasNoFalseRejects(int utilizationPercent) {
        PolicyTrial trial = runScenario(Scenario.MARKET_MAKER_DRAIN, utilizationPercent, PRODUCTION);

        assertThat(trial.countFalseRejects().getTotal().falseRejectCount()).isZero();
        // Requests follow the number of slices, not of orders, so this short tape needs 10 to 12 for 1,000 orders.
        assertThat(trial.getLedgerRequestCount()).isLessThan(420);
    }

    @Test
    void marketMakerBeyondItsCreditGetsPromptTrueRejects() {
        PolicyTrial trial = runScenario(Scenario.MARKET_MAKER_DRAIN, 150, PRODUCTION);

        assertThat(trial.getExchange().getEvents())
                .filteredOn(event -> event.type() == HistoryType.REJECTED)
                .extracting(OrderEvent::reason)
                .hasSizeGreaterThan(500)
                .containsOnly(Reason.INSUFFICIENT_FUNDS);
        // A growing queue reaches 500 ms, the shortest lifetime of a quote.
        assertThat(trial.getAnswerLatency(100)).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void switchOfGatewayCostsAboutOneRefillOnASlowNetwork() {
        PolicyTrial trial = runWorkload(createOptions(Scenario.MARKET_MAKER_DRAIN, 90), PRODUCTION, SLOW_ROUND_TRIP);

        assertThat(countMarketMakerFalseRejects(trial)).isZero();
        assertThat(trial.getAnswerLatency(99)).isLessThan(Duration.ofMillis(80));
    }

    @Test
    void lateReleasesOfShortLivedQuotesCauseNoFalseRejects() {
        var options = createOptions(Scenario.ORDINARY, 80).gatewayCount(16).quoteLifetime(Duration.ofMillis(200));
        PolicyTrial trial = runWorkload(options, PRODUCTION, SLOW_ROUND_TRIP);

        assertThat(countMarketMakerFalseRejects(trial)).isZero();
    }

    @Test
    void tightLimitsCauseFewRequests() {
        var options =
                createOptions(Scenario.ORDINARY, 70).ordersPerSecond(4_000).limitRoomOrders(0);
        PolicyTrial trial = runWorkload(options, PRODUCTION, ROUND_TRIP);

        assertThat(trial.countFalseRejects().getTotal().falseRejectCount()).isZero();
        assertThat(trial.getLedgerRequestCount()).isLessThan(170);
    }

    @Test
    void staticSplitRejectsTheSameDrain() {
        PolicyTrial trial =
                runScenario(Scenario.MARKET_MAKER_DRAIN, 70, PolicyVariant.STATIC_SPLIT.createPolicy(false));

        assertThat(trial.countFalseRejects().getTotal().getFalseRejectRatio()).isGreaterThan(0.01);
    }

    @Test
    void ordinaryTrafficStaysLocalAndAnUnfundedFloodAddsOneRequestPerGateway() {
        PolicyTrial ordinary = runScenario(Scenario.ORDINARY, 70, PRODUCTION);
        PolicyTrial flood = runScenario(Scenario.UNFUNDED_FLOOD, 70, PRODUCTION);

        assertThat(ordinary.getSliceHitRatio()).isGreaterThanOrEqualTo(0.999);
        assertThat(ordinary.getLedgerRequestsPerThousandOrders()).isLessThan(10);
        assertThat(flood.getExchange().getEvents())
                .filteredOn(event -> event.reason() == Reason.INSUFFICIENT_FUNDS)
                .hasSizeGreaterThan(9_000);
        // The flood also shifts the entry boundaries, which changes the other members' count by a few requests.
        assertThat(flood.getLedgerRequestCount() - ordinary.getLedgerRequestCount())
                .isLessThan(3L * GATEWAY_COUNT);
    }

    @Test
    void racersOnEveryGatewayGetExactlyTheLimit() {
        PolicyTrial trial = runScenario(Scenario.POSITION_LIMIT_RACE, 70, PRODUCTION);

        ReferenceData referenceData = trial.getExchange().getReferenceData();
        Map<String, Long> acceptedLotsByRace = trial.getExchange().getEvents().stream()
                .filter(event -> event.type() == HistoryType.ACCEPTED)
                .map(event -> referenceData.getContract(event.contract()).name())
                .filter(contract -> contract.startsWith("RACE"))
                .collect(groupingBy(contract -> contract, counting()));
        assertThat(acceptedLotsByRace.values()).hasSize(8).containsOnly(10L * GATEWAY_COUNT + 1);
        assertThat(trial.countFalseRejects().getTotal().falseRejectCount()).isZero();
    }

    private static long countMarketMakerFalseRejects(PolicyTrial trial) {
        return trial.countFalseRejects().countsByMember().get("MAKER").falseRejectCount();
    }

    private static PolicyTrial runScenario(Scenario scenario, int utilizationPercent, AllocationPolicy policy) {
        return runWorkload(createOptions(scenario, utilizationPercent), policy, ROUND_TRIP);
    }

    private static PolicyTrial runWorkload(
            WorkloadOptions.Builder options, AllocationPolicy policy, Duration roundTrip) {
        return PolicyTrial.runTrial(WorkloadGenerator.generate(options.build()), policy, roundTrip);
    }

    private static WorkloadOptions.Builder createOptions(Scenario scenario, int utilizationPercent) {
        return WorkloadOptions.builder(Preset.SMALL, scenario)
                .gatewayCount(GATEWAY_COUNT)
                .ordersPerSecond(15_000)
                .duration(Duration.ofSeconds(2))
                .utilizationPercent(utilizationPercent);
    }
}
