package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.base.InvalidInputException;
import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecimalsTest {
    @ParameterizedTest
    @CsvSource({
        "0,0",
        "-0.05,-5",
        "+12.5,1250",
        ".5,50",
        "7.,700",
        "1.2300000000000000000000,123",
        "90000000000000.01,9000000000000001"
    })
    void parsesMoneyExactly(String text, long expectedCents) {
        assertThat(Money.parse(text)).isEqualTo(expectedCents);
    }

    @ParameterizedTest
    @CsvSource({
        "'',is not a number",
        "-,is not a number",
        ".,is not a number",
        "1.2.3,is not a number",
        "1e3,is not a number",
        "NaN,is not a number",
        "0.001,has more than 2 decimals",
        "99999999999999999999,is out of range",
        "1000000000000000.01,exceeds the maximum"
    })
    void refusesInvalidMoney(String text, String expectedMessage) {
        assertThatThrownBy(() -> Money.parse(text))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void formatsLikeBigDecimalAndParsesItsOwnOutput() {
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 10_000; index++) {
            long value = random.nextLong() >> random.nextInt(64);
            assertThat(Money.format(value))
                    .isEqualTo(BigDecimal.valueOf(value, 2).toPlainString());
            assertThat(Prices.format(value))
                    .isEqualTo(BigDecimal.valueOf(value, 9).stripTrailingZeros().toPlainString());
            assertThat(Prices.parse(Prices.format(value))).isEqualTo(value);
        }
    }
}
