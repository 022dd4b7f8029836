package io.tidemark.ledger.marks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each month trades at a price of its own, on both sides of a trade of the first lead. From then on, no sequence of rolls, trades and
 * operators' marks at those prices, listings and changed limits moves a mark. A final move of the lead moves no mark in the other direction.
 */
class BasisPropertyTest {
    private static final int ACTION_COUNT = 60;
    private static final List<String> TRADED_CONTRACTS = List.of("FRONT", "NEXT", "BACK");

    private final MarkFixture market = MarkFixture.createRolling(5_000, 3_000, 3_000);
    private final List<String> prices = new ArrayList<>(List.of("100"));
    private SplittableRandom random;

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("io.tidemark.ledger.marks.MarkPropertyTest#listSeeds")
    void rollsAtUnchangedPricesMoveNoMark(long seed) {
        random = new SplittableRandom(seed);
        for (String contract : TRADED_CONTRACTS.subList(1, 3)) {
            prices.add(Integer.toString(random.nextInt(92, 109)));
            market.openLots(contract, 1_000, prices.get(prices.size() - 1));
        }
        market.openLots("FRONT", random.nextInt(20, 600), "100");
        for (int action = 0; action < ACTION_COUNT; action++) {
            List<Long> expectedMarks = market.listMarks();
            String description = executeAction(expectedMarks);
            assertThat(market.listMarks().subList(0, expectedMarks.size()))
                    .as("marks after action %d, %s", action, description)
                    .isEqualTo(expectedMarks);
        }
        assertThatMarksFollowTheLead();
    }

    private String executeAction(List<Long> marks) {
        int index = random.nextInt(marks.size());
        String contract = market.exchange.getReferenceData().getContract(index).name();
        String mark = Prices.format(marks.get(index));
        switch (random.nextInt(16)) {
            case 0 -> {
                market.completeCommand(MarkFixture.createListing("N" + marks.size(), random.nextInt(2)));
                return "a listing";
            }
            case 1 -> {
                market.setLimits(contract, random.nextInt(70, 90), random.nextInt(111, 131));
                return "limits of " + contract;
            }
            case 2 -> {
                market.completeCommand(MarkFixture.createProductMark(contract, mark));
                return "a product's mark by " + contract;
            }
            case 3, 4, 5 -> {
                market.completeCommand(MarkFixture.createMark(contract, mark));
                return "a mark of " + contract;
            }
            default -> {
                return executeTrade(random.nextInt(TRADED_CONTRACTS.size()));
            }
        }
    }

    private String executeTrade(int index) {
        String contract = TRADED_CONTRACTS.get(index);
        long quantity = random.nextInt(1, random.nextInt(3) == 0 ? 20 : 2_500);
        if (random.nextBoolean() && market.getOpenInterest(index) >= quantity) {
            market.closeLots(contract, quantity, prices.get(index));
            return "a close of " + quantity + " " + contract;
        }
        market.openLots(contract, quantity, prices.get(index));
        return "a trade of " + quantity + " " + contract;
    }

    private void assertThatMarksFollowTheLead() {
        int lead = random.nextInt(TRADED_CONTRACTS.size());
        long totalLots = IntStream.range(0, TRADED_CONTRACTS.size())
                .mapToLong(market::getOpenInterest)
                .sum();
        market.openLots(TRADED_CONTRACTS.get(lead), totalLots + 1, prices.get(lead));
        List<Long> previousMarks = market.listMarks();
        long move = random.nextBoolean() ? Prices.ONE : -Prices.ONE;

        market.openLots(TRADED_CONTRACTS.get(lead), 1_000, Prices.format(Prices.parse(prices.get(lead)) + move));

        List<Long> marks = market.listMarks();
        assertThat(marks.get(lead)).isEqualTo(previousMarks.get(lead) + move);
        for (int contract = 0; contract < marks.size(); contract++) {
            assertThat(marks.get(contract) - previousMarks.get(contract))
                    .as("move of contract %d", contract)
                    .isBetween(Math.min(0, move), Math.max(0, move));
        }
    }
}
