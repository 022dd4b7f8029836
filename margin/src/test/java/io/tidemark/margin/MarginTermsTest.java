package io.tidemark.margin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.model.Product;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarginTermsTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
        ZT,  2000,     0.00390625, 102.87890625, 205757.81
        ZF,  1000,     0.00390625, 107.00390625, 107003.91
        ZN,  1000,     0.015625,   110.515625,   110515.63
        6J,  12500000, 0.0000005,  0.0066425,    83031.25
        6E,  125000,   0.00005,    1.08535,      135668.75
        SR3, 2500,     0.0025,     94.6537,      236634.25
        ZQ,  4167,     0.0025,     94.6725,      394500.31
        ZQ,  4166.67,  0.0025,     94.671,       394462.82
        VX,  1000,     0.05,       18.1504,      18150.40
        MBT, 0.1,      5,          67123.45,     6712.35
        CL,  0.1,      0.01,       -37.65,       -3.77
        """)
    void valuesALotOfARealContractToTheCent(
            String name, String multiplier, String tickSize, String price, BigDecimal expectedValue) {
        String upperLimit = Long.toString(5 * (Math.abs(Prices.parse(price)) / Prices.ONE + 1));
        ReferenceData data = ReferenceData.builder()
                .addProduct("P", "0.05", "0", 1, 1)
                .addContract(name, "P", 0, multiplier, tickSize, price, "-100", upperLimit, "0", 1)
                .build();

        assertThat(BigDecimal.valueOf(data.computeLotValue(0, Prices.parse(price)), MarginMath.VALUE_SCALE))
                .isEqualByComparingTo(expectedValue);
    }

    @Test
    void agreesWithUnboundedDecimalsAtAnyPriceAndMultiplier() {
        Random random = new Random(7);
        for (int round = 0; round < 5_000; round++) {
            long multiplier = 1 + (random.nextLong(100_000 * Prices.ONE) >> random.nextInt(46));
            long limit = 100_000 * Prices.ONE;
            long price = random.nextLong(-4 * limit, 4 * limit) >> random.nextInt(46);
            ReferenceData data = ReferenceData.builder()
                    .addProduct(new Product("P", random.nextInt(Bounds.RATE_ONE + 1), 0, 1, 1, 1))
                    .addContract(new Contract("C", 0, 0, multiplier, 1, 0, -limit, limit, 0, 1))
                    .build();
            PlainMargin plain = new PlainMargin(data, List.of(price));

            assertThat(BigDecimal.valueOf(data.computeLotValue(0, price), MarginMath.VALUE_SCALE))
                    .isEqualByComparingTo(plain.computeLotValue(0, price));
            assertThat(BigDecimal.valueOf(data.computeLotMargin(0, price), 2))
                    .isEqualByComparingTo(plain.computeLotMargin(0));
        }
    }
}
