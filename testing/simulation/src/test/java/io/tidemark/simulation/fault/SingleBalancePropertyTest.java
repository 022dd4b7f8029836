package io.tidemark.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.SimulationConfig;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Without contention or faults, escrow is invisible: the cluster answers as one balance per member would. */
class SingleBalancePropertyTest {
    private static final Duration CORRECTION_CYCLE = Duration.ofMillis(2250);

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("firstSeed", 1);
        LongStream seeds = LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 10));
        // In these two, a replace turns an auto close into an opening order, or fails to.
        return LongStream.concat(seeds, LongStream.of(13, 18)).distinct();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void clusterAnswersAsModelDoes(long seed) {
        var random = new SplittableRandom(seed);
        Exchange openingBooks = RandomExchange.createExchange(random);
        var model = new SingleBalanceModel(openingBooks);
        var exchange = new SimulatedExchange(openingBooks, SimulationConfig.withSeed(seed)).start();
        var workload = new RandomWorkload(random, exchange);

        for (int step = 0; step < 200; step++) {
            Call call = workload.sendRequest();
            SimulatedRequest request = call.getRequest();
            String context = "seed " + seed + ", step " + step + ", " + request;
            int eventCount = exchange.getEvents().size();
            exchange.waitUntil(context, call::isAnswered);
            Reason response = call.getReason();
            assertThat(response).as(context).isIn(model.predictResponses(request));

            exchange.runFor(CORRECTION_CYCLE);
            if (response == Reason.NONE) {
                model.applySuccess(request);
            }
            model.applyEvents(
                    exchange.getEvents().stream().skip(eventCount).toList(),
                    account -> exchange.getGateway(openingBooks.referenceData().getAccountGateway(account))
                            .getCloseReserve(account),
                    member -> exchange.getLedgerFunds(member).blocked());
            for (int member = 0; member < openingBooks.referenceData().getMemberCount(); member++) {
                assertFundsEqual(exchange, model, member, context + ", member " + member);
            }
        }
    }

    private static void assertFundsEqual(
            SimulatedExchange exchange, SingleBalanceModel model, int member, String context) {
        LedgerFunds funds = exchange.getLedgerFunds(member);
        assertThat(funds.markedEquity()).as("%s: marked equity", context).isEqualTo(model.computeMarkedEquity(member));
        assertThat(funds.requirement()).as("%s: requirement", context).isEqualTo(model.computeRequirement(member));
        assertThat(exchange.getAvailableFunds(member))
                .as("%s: available", context)
                .isEqualTo(model.computeAvailable(member));
        assertThat(exchange.getFrozenFunds(member))
                .as("%s: frozen", context)
                .isEqualTo(model.computeFrozen(member))
                .isLessThanOrEqualTo(Math.max(0, funds.markedEquity() - funds.requirement()));
    }
}
