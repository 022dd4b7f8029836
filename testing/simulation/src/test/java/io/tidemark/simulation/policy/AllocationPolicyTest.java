package io.tidemark.simulation.policy;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.LimitPolicy;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.history.HistoryType;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Guards the false-reject and message counts, which a bad policy raises without breaking any safety test. */
class AllocationPolicyTest {
    private static final int GATEWAY_COUNT = 8;
    private static final CommitTimes COMMIT_TIME = CommitTimes.createWithoutStalls(Duration.ofMillis(2));

    /** A response from the slice then takes about 18 ms, and a refill 36 ms. */
    private static final CommitTimes SLOW_COMMIT_TIME = CommitTimes.createWithoutStalls(Duration.ofMillis(12));

    private final List<AuditedEvent> events = new ArrayList<>();

    @ParameterizedTest
    @EnumSource(names = {"ORDINARY", "OPENING_BURST"})
    void realisticLimitsCauseAtMostOneFalseReject(Scenario scenario) {
        PolicyTrial trial = runTrial(createOptions(scenario), COMMIT_TIME);

        verifyFalseRejects(trial);
        assertThat(trial.getCounts().requestCount()).isLessThan(350);
        assertThat(trial.getLaterCounts().getForwardedRatio()).isLessThan(0.02);
    }

    @Test
    void priceMoveCausesFewFalseRejects() {
        PolicyTrial trial = runTrial(createOptions(Scenario.PRICE_MOVE), COMMIT_TIME);

        assertThat(trial.countFalseRejects().getTotal().falseRejectCount()).isLessThanOrEqualTo(3);
        assertThat(trial.getCounts().requestCount()).isLessThan(350);
        assertThat(trial.getLaterCounts().getForwardedRatio()).isLessThan(0.02);
    }

    @Test
    @ExpectedToFail(
            value = "B570: a member in a margin call is refused closes in several spreads that its requirement allows",
            withExceptions = AssertionError.class)
    void priceMoveCausesAtMostOneFalseReject() {
        for (int seed = 1; seed <= 5; seed++) {
            events.clear();
            verifyFalseRejects(runTrial(createOptions(Scenario.PRICE_MOVE).seed(seed), COMMIT_TIME));
        }
    }

    @Test
    void limitsWithoutAnyRoomCauseAtMostOneFalseReject() {
        PolicyTrial trial = runTrial(
                createOptions(Scenario.ORDINARY).limitRoomOrders(0).quoteLifetime(Duration.ofMillis(30)), COMMIT_TIME);

        verifyFalseRejects(trial);
        assertThat(trial.getCounts().requestCount()).isLessThan(500);
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDINARY", "OPENING_BURST", "MARKET_MAKER_DRAIN"})
    void hedgedMarketMakersHaveNoFalseRejects(Scenario scenario) {
        PolicyTrial trial = runTrial(createOptions(scenario).hedgesMarketMakers(true), COMMIT_TIME);

        assertThat(trial.countFalseRejects().getTotal().falseRejectCount()).isZero();
        assertThat(events).noneMatch(event -> event.reason() == Reason.INSUFFICIENT_POSITION);
        assertThat(trial.getCounts().getRequestsPerThousandOrders()).isLessThan(10);
    }

    @Test
    void hedgedMarketMakersCauseUnderOneRequestInAHundredOrders() {
        for (int seed = 1; seed <= 12; seed++) {
            PolicyTrial trial = runTrial(
                    createOptions(Scenario.ORDINARY).hedgesMarketMakers(true).seed(seed), COMMIT_TIME);

            assertThat(trial.getCounts().getRequestsPerThousandOrders()).isLessThan(10);
        }
    }

    @Test
    void slicesOfTheMarketMakerOutlastStalls() {
        PolicyTrial trial = runTrial(
                createOptions(Scenario.ORDINARY).ordersPerSecond(50_000),
                new CommitTimes(COMMIT_TIME.median(), /* hasStalls= */ true, /* stallSeed= */ 1));

        assertThat(trial.countFalseRejects().countsByMember().get("MAKER").falseRejectCount())
                .isZero();
    }

    @Test
    void failoverOfAThirdOfTheGroupsCausesNoFalseRejectOfTheMarketMaker() {
        var failover = new Failover(0, Duration.ofMillis(400), Duration.ofMillis(130));
        PolicyTrial trial = runTrial(
                createOptions(Scenario.ORDINARY).ordersPerSecond(100_000).duration(Duration.ofMillis(700)),
                new CommitTimes(
                        COMMIT_TIME.median(), /* hasStalls= */ false, /* stallSeed= */ 0, failover, Duration.ZERO));

        assertThat(trial.countFalseRejects().countsByMember().get("MAKER").falseRejectCount())
                .isZero();
    }

    @Test
    void slowDiskCausesFewFalseRejectsOfTheMarketMaker() {
        long falseRejectCount = 0;
        for (int seed = 1; seed <= 4; seed++) {
            PolicyTrial trial = runTrial(
                    createOptions(Scenario.ORDINARY)
                            .hedgesMarketMakers(true)
                            .ordersPerSecond(50_000)
                            .duration(Duration.ofMillis(1_500))
                            .seed(seed),
                    new CommitTimes(
                            COMMIT_TIME.median(), /* hasStalls= */ false, seed, Failover.NONE, Duration.ofMillis(6)));
            falseRejectCount +=
                    trial.countFalseRejects().countsByMember().get("MAKER").falseRejectCount();
        }

        // It is 14 to 69 under similar policies, and about 300 if a short grant lowers the level.
        assertThat(falseRejectCount).isLessThan(150);
    }

    @Test
    void slicesFollowADemandThatLasts() {
        Workload workload =
                WorkloadGenerator.generate(createOptions(Scenario.HOT_GATEWAY).build());
        var withoutReports = new LimitPolicy(25, 2, Integer.MAX_VALUE, 20, 2, 30);
        var fixedPolicy = new AllocationPolicy(
                AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS, AllocationPolicy.DEFAULT_STEP_SIZE, withoutReports);

        PolicyTrial adaptive = PolicyTrial.runTrial(workload, COMMIT_TIME, event -> {});
        PolicyTrial fixed = PolicyTrial.runTrial(workload, fixedPolicy, COMMIT_TIME, event -> {});

        assertThat(adaptive.getLaterCounts().forwardedCount())
                .isLessThan(fixed.getLaterCounts().forwardedCount() / 4);
    }

    @Test
    void creditStopsMovingWhenOrdersStop() {
        PolicyTrial trial = runTrial(
                createOptions(Scenario.ORDINARY)
                        .limitRoomOrders(0)
                        .quoteLifetime(Duration.ofMillis(30))
                        .seed(3),
                SLOW_COMMIT_TIME);

        assertThat(trial.countIdleMessages(Duration.ofSeconds(30))).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 90})
    void drainingMarketMakerHasNoFalseRejects(int utilizationPercent) {
        PolicyTrial trial = runTrial(
                createOptions(Scenario.MARKET_MAKER_DRAIN).utilizationPercent(utilizationPercent), COMMIT_TIME);

        verifyFalseRejects(trial);
        // Requests follow the number of slices, not of orders, so this short tape needs 8 to 12 for 1,000 orders.
        assertThat(trial.getCounts().requestCount()).isLessThan(420);
    }

    @Test
    void marketMakerBeyondItsCreditGetsPromptTrueRejects() {
        PolicyTrial trial = runTrialBeyondCredit(/* seed= */ 1);

        assertThat(events)
                .filteredOn(event -> event.type() == HistoryType.REJECTED)
                .extracting(AuditedEvent::reason)
                .hasSizeGreaterThan(500)
                .containsOnly(Reason.INSUFFICIENT_FUNDS);
        // A growing queue reaches 500 ms, the shortest lifetime of a quote.
        assertThat(trial.getResponseLatency(100)).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void marketMakerBeyondItsCreditGetsEveryResponseWithin200Milliseconds() {
        for (int seed = 1; seed <= 12; seed++) {
            assertThat(runTrialBeyondCredit(seed).getResponseLatency(100)).isLessThan(Duration.ofMillis(200));
        }
    }

    @Test
    void switchOfGatewayCostsAboutOneRefillOnASlowNetwork() {
        Workload workload = WorkloadGenerator.generate(createOptions(Scenario.MARKET_MAKER_DRAIN)
                .utilizationPercent(90)
                .limitRoomOrders(16)
                .build());
        PolicyTrial trial = PolicyTrial.runTrial(workload, SLOW_COMMIT_TIME, events::add);

        assertThat(trial.countFalseRejects().countsByMember().get("MAKER").falseRejectCount())
                .isEqualTo(countBlockedReplaces(workload))
                .isLessThanOrEqualTo(3);
        assertThat(trial.getResponseLatency(99)).isLessThan(Duration.ofMillis(80));
    }

    @Test
    void lateReleasesOfShortLivedQuotesRejectFewRequestsBesidesBlockedReplaces() {
        var options = createOptions(Scenario.ORDINARY)
                .utilizationPercent(80)
                .gatewayCount(16)
                .quoteLifetime(Duration.ofMillis(200));
        int seedCount = 30;
        long falseRejectCount = 0;
        long blockedCount = 0;
        for (int seed = 1; seed <= seedCount; seed++) {
            events.clear();
            Workload workload = WorkloadGenerator.generate(options.seed(seed).build());
            PolicyTrial trial = PolicyTrial.runTrial(workload, SLOW_COMMIT_TIME, events::add);
            falseRejectCount +=
                    trial.countFalseRejects().countsByMember().get("MAKER").falseRejectCount();
            blockedCount += countBlockedReplaces(workload);
        }

        // One seed gives 0 to 11, and any further message redraws that. Release 0.3.0 had 64, of which 55 were blocked.
        assertThat(falseRejectCount).isLessThanOrEqualTo(3L * seedCount);
        // A ratio would also fail when only the blocked ones get fewer. Ten runs of 30 seeds had 7 to 16 others.
        assertThat(falseRejectCount - blockedCount).isLessThanOrEqualTo(16);
    }

    @Test
    @ExpectedToFail(value = "B102: the fixes of release 0.4.0 add false rejects", withExceptions = AssertionError.class)
    void lateReleasesOfShortLivedQuotesRejectOnlyReplacesThatMustNotOvertake() {
        var options = createOptions(Scenario.ORDINARY)
                .utilizationPercent(80)
                .gatewayCount(16)
                .quoteLifetime(Duration.ofMillis(200));
        // Any further message redraws the result of one seed.
        for (int seed = 1; seed <= 5; seed++) {
            events.clear();
            Workload workload = WorkloadGenerator.generate(options.seed(seed).build());
            PolicyTrial trial = PolicyTrial.runTrial(workload, SLOW_COMMIT_TIME, events::add);

            assertThat(trial.countFalseRejects().countsByMember().get("MAKER").falseRejectCount())
                    .isEqualTo(countBlockedReplaces(workload))
                    .isLessThanOrEqualTo(1);
        }
    }

    @Test
    void roomyLimitsStayLocalAndAnUnfundedFloodAddsFewRequests() {
        PolicyTrial ordinary = runTrial(createOptions(Scenario.ORDINARY).limitRoomOrders(16), COMMIT_TIME);
        PolicyTrial flood = runTrial(createOptions(Scenario.UNFUNDED_FLOOD).limitRoomOrders(16), COMMIT_TIME);

        assertThat(ordinary.getCounts().getForwardedRatio()).isLessThan(0.001);
        assertThat(ordinary.getSliceHitRatio()).isGreaterThanOrEqualTo(0.999);
        assertThat(ordinary.getCounts().getRequestsPerThousandOrders()).isLessThan(10);
        assertThat(events)
                .filteredOn(event -> event.reason() == Reason.INSUFFICIENT_FUNDS)
                .hasSizeGreaterThan(9_000);
        // Each gateway sends a burst of 20 requests, and 20 in each of the two seconds.
        long floodRequestCount = flood.countFundsRequests("UNFUNDED");
        assertThat(floodRequestCount).isBetween(1L, 63L * GATEWAY_COUNT);
        // The flood also shifts the entry boundaries, which changes the other members' count by a few requests.
        assertThat(flood.getCounts().requestCount() - ordinary.getCounts().requestCount() - floodRequestCount)
                .isLessThan(3L * GATEWAY_COUNT);
    }

    @Test
    void racersOnEveryGatewayGetExactlyTheLimit() {
        Workload workload = WorkloadGenerator.generate(
                createOptions(Scenario.POSITION_LIMIT_RACE).build());
        PolicyTrial trial = PolicyTrial.runTrial(workload, COMMIT_TIME, events::add);

        Map<String, Long> acceptedLotsByRace = events.stream()
                .filter(event -> event.type() == HistoryType.ACCEPTED)
                .map(event -> workload.exchange()
                        .referenceData()
                        .getContract(event.contract())
                        .name())
                .filter(contract -> contract.startsWith("RACE"))
                .collect(groupingBy(contract -> contract, counting()));
        assertThat(acceptedLotsByRace.values()).hasSize(8).containsOnly(10L * GATEWAY_COUNT + 1);
        verifyFalseRejects(trial);
    }

    /**
     * An order far larger than its gateway's share of the funds waits for them, and can lose to a cancel that follows within
     * milliseconds. That happens once in these 30,000 orders.
     */
    private void verifyFalseRejects(PolicyTrial trial) {
        long cancelledCount = events.stream()
                .filter(event -> event.type() != HistoryType.CANCELLED && event.reason() == Reason.CANCEL_REQUESTED)
                .count();
        assertThat(trial.countFalseRejects().getTotal().falseRejectCount())
                .isLessThanOrEqualTo(Math.min(1, cancelledCount));
        assertThat(trial.countFalseRejects().countsByMember().get("MAKER").falseRejectCount())
                .isZero();
    }

    /** Counts the market maker's replaces that it cancelled while an earlier order of their account and contract was undecided. */
    private long countBlockedReplaces(Workload workload) {
        ReferenceData referenceData = workload.exchange().referenceData();
        return events.stream()
                .filter(event ->
                        event.type() == HistoryType.REPLACE_REJECTED && event.reason() == Reason.CANCEL_REQUESTED)
                .filter(event ->
                        referenceData.getAccountMember(event.account()) == referenceData.requireMember("MAKER"))
                .filter(rejection -> {
                    long precedingOrderId = findPrecedingOrderId(workload.tape(), rejection);
                    return events.subList(events.indexOf(rejection), events.size()).stream()
                            .anyMatch(later -> later.type() == HistoryType.ACCEPTED
                                    && later.account() == rejection.account()
                                    && later.contract() == rejection.contract()
                                    && later.orderId() <= precedingOrderId);
                })
                .count();
    }

    /** Returns the id of the last order that the account sent before the rejected replace. */
    private static long findPrecedingOrderId(Tape tape, AuditedEvent rejection) {
        return IntStream.range(0, tape.getRowCount())
                .filter(row -> tape.getAccount(row) == rejection.account())
                .takeWhile(row -> tape.getAction(row) != Action.REPLACE
                        || tape.getOrderId(row) != rejection.orderId()
                        || tape.getQuantity(row) != rejection.quantity()
                        || tape.getPrice(row) != rejection.price())
                .mapToLong(tape::getOrderId)
                .max()
                .orElseThrow();
    }

    /** Seven members include only one market maker. */
    private PolicyTrial runTrialBeyondCredit(int seed) {
        return runTrial(
                createOptions(Scenario.MARKET_MAKER_DRAIN)
                        .utilizationPercent(150)
                        .memberCount(7)
                        .limitRoomOrders(16)
                        .seed(seed),
                COMMIT_TIME);
    }

    private PolicyTrial runTrial(WorkloadOptions.Builder options, CommitTimes commitTime) {
        return PolicyTrial.runTrial(WorkloadGenerator.generate(options.build()), commitTime, events::add);
    }

    private static WorkloadOptions.Builder createOptions(Scenario scenario) {
        return WorkloadOptions.builder(Preset.SMALL, scenario)
                .hedgesMarketMakers(false)
                .gatewayCount(GATEWAY_COUNT)
                .ordersPerSecond(15_000)
                .duration(Duration.ofSeconds(2));
    }
}
