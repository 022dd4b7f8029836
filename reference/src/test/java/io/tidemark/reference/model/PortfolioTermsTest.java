package io.tidemark.reference.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortfolioTermsTest {
    private static final int PRODUCT_COUNT = 100;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 64, 65, 512, 513})
    void findsTheSpreadsBetweenHeldProductsInPriorityOrder(int spreadCount) {
        var random = new SplittableRandom(spreadCount);
        List<Spread> spreads = Stream.generate(() -> random.nextInt(PRODUCT_COUNT))
                .map(first ->
                        new Spread(first, 1, (first + random.nextInt(1, PRODUCT_COUNT)) % PRODUCT_COUNT, 1, 5_000))
                .limit(spreadCount)
                .toList();
        var product = new Product("P", 1_000, 0, 1, 1, 1, Product.NO_LEAD, 1);
        var terms = new PortfolioTerms(Collections.nCopies(PRODUCT_COUNT, product), List.of(), spreads);

        for (int heldCount = 0; heldCount <= PRODUCT_COUNT; heldCount += 10) {
            int[] held =
                    random.ints(0, PRODUCT_COUNT).distinct().limit(heldCount).toArray();
            int[] indexes = new int[PRODUCT_COUNT];
            Arrays.fill(indexes, -1);
            IntStream.range(0, heldCount).forEach(index -> indexes[held[index]] = index);
            int[] result = new int[spreadCount];

            int count = terms.findSpreads(held, heldCount, indexes, result);

            assertThat(Arrays.copyOf(result, count))
                    .isEqualTo(IntStream.range(0, spreadCount)
                            .filter(index -> indexes[spreads.get(index).productA()] >= 0
                                    && indexes[spreads.get(index).productB()] >= 0)
                            .toArray());
        }
    }
}
