package io.tidemark.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class WideSumTest {
    @Property(seed = "1", tries = 10_000)
    void quotientEqualsThatOfBigIntegers(
            @ForAll long first, @ForAll int second, @ForAll long third, @ForAll short fourth) {
        WideSum sum = new WideSum();
        sum.addProduct(first, second);
        sum.addProduct(third, fourth);

        BigDecimal exact = BigDecimal.valueOf(first)
                .multiply(BigDecimal.valueOf(second))
                .add(BigDecimal.valueOf(third).multiply(BigDecimal.valueOf(fourth)));
        BigDecimal bound = BigDecimal.valueOf(WideSum.MAX_RESULT);
        BigDecimal expected = exact.movePointLeft(6)
                .setScale(0, RoundingMode.FLOOR)
                .min(bound)
                .max(bound.negate());
        assertThat(sum.divideRoundingDown(1_000_000)).isEqualTo(expected.longValueExact());
    }
}
