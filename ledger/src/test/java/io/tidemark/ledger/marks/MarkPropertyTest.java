package io.tidemark.ledger.marks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.reference.model.Contract;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A mark moves only with trades and operators' marks, in their order and direction. In each phase all contracts trade at one price or are
 * marked at it, among listings, changed limits and delayed engines. A mark may then only approach that price, and only a trade or an
 * operator's mark may move it. A phase does not mix the two, because a single mark states a spread, which a later move of the lead keeps.
 */
class MarkPropertyTest {
    private static final int PHASE_COUNT = 4;
    private static final int ACTIONS_PER_PHASE = 30;

    private SplittableRandom random;
    private MarkFixture market;
    private long price;
    private boolean isMarkedPhase;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("tidemark.seedCount", 20));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void marksOnlyApproachThePriceOfTradesAndOperatorsMarks(long seed) {
        random = new SplittableRandom(seed);
        long carriedLots = random.nextBoolean() ? 0 : 2_000;
        market = MarkFixture.createSlow(carriedLots + random.nextInt(20), carriedLots + random.nextInt(20), 0);
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            price = random.nextLong(80, 121) * Prices.ONE;
            isMarkedPhase = random.nextInt(4) == 0;
            for (int action = 0; action < ACTIONS_PER_PHASE; action++) {
                List<Long> previousMarks = market.listMarks();
                if (random.nextInt(3) == 0) {
                    changeTerms();
                    assertThat(market.listMarks().subList(0, previousMarks.size()))
                            .isEqualTo(previousMarks);
                } else if (!isMarkedPhase && random.nextInt(4) == 0) {
                    tradeWithDelayedEngine();
                    assertMarksApproachPrice(previousMarks);
                } else {
                    setPrice();
                    assertMarksApproachPrice(previousMarks);
                }
            }
            endPhase();
        }
    }

    private void changeTerms() {
        Contract contract = drawContract();
        switch (random.nextInt(4)) {
            case 0 -> listContract();
            case 1 -> executeTrade(contract, "C", "C", Effect.OPEN, random.nextInt(1, 1_000));
            default -> market.setLimits(contract.name(), random.nextInt(70, 101), random.nextInt(100, 131));
        }
    }

    private void setPrice() {
        Contract contract = drawContract();
        int index = market.exchange.getReferenceData().requireContract(contract.name());
        long quantity = random.nextInt(1, random.nextBoolean() ? 20 : 700);
        int account = market.exchange.getReferenceData().requireAccount("L");
        if (isMarkedPhase) {
            market.completeCommand(new Command.SetMark(contract.name(), price, /* allowOutsideLimits= */ true));
        } else if (random.nextBoolean()
                && market.cluster.getLedger(0).getLots(account, index, /* longSide= */ false) >= quantity) {
            executeTrade(contract, "L", "C", Effect.CLOSE, quantity);
        } else {
            executeTrade(contract, "C", "L", Effect.OPEN, quantity);
        }
    }

    private void tradeWithDelayedEngine() {
        int engine = random.nextInt(2);
        market.cluster.cutChannel(
                market.cluster.layout.getEngineGroup(1 - engine), market.cluster.layout.getEngineGroup(engine));
        for (int trade = 0; trade < 3; trade++) {
            Contract contract = drawContract();
            int quantity = random.nextInt(1, random.nextBoolean() ? 20 : 3_000);
            if (contract.isWithinDailyLimits(price)) {
                market.sendTrade(contract.name(), quantity, Prices.format(price), TestExchange.QUIESCENCE_DELAY);
            }
        }
        market.healChannels();
    }

    private void listContract() {
        List<Long> previousMarks = market.listMarks();
        market.completeCommand(MarkFixture.createListing("N" + previousMarks.size(), random.nextInt(2)));
        if (previousMarks.stream().allMatch(mark -> mark == price)) {
            assertThat(market.listMarks()).containsOnly(price);
        }
    }

    private void assertMarksApproachPrice(List<Long> previousMarks) {
        List<Long> marks = market.listMarks();
        for (int contract = 0; contract < marks.size(); contract++) {
            long previousMark = previousMarks.get(contract);
            assertThat(marks.get(contract))
                    .as("mark of contract %d", contract)
                    .isBetween(Math.min(previousMark, price), Math.max(previousMark, price));
        }
    }

    /** Brings every mark to the phase's price, by operators' marks or by trades. */
    private void endPhase() {
        boolean isMarked = isMarkedPhase || random.nextBoolean();
        for (Contract contract : market.exchange.getReferenceData().getContracts()) {
            if (isMarked) {
                market.completeCommand(new Command.SetMark(contract.name(), price, /* allowOutsideLimits= */ true));
            } else {
                market.setLimits(contract.name(), 80, 120);
                market.openLots(contract.name(), 1_000, Prices.format(price));
                market.closeLots(contract.name(), 1_000, Prices.format(price));
            }
        }
        assertThat(market.listMarks()).containsOnly(price);
    }

    private void executeTrade(Contract contract, String buyer, String seller, Effect effect, long quantity) {
        if (contract.isWithinDailyLimits(price)) {
            market.executeTrade(buyer, seller, contract.name(), effect, quantity, Prices.format(price));
        }
    }

    private Contract drawContract() {
        List<Contract> contracts = market.exchange.getReferenceData().getContracts();
        return contracts.get(random.nextInt(contracts.size()));
    }
}
