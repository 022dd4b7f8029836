package io.tidemark.protocol.admin;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonFormat;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/**
 * Annotations for {@code long} fixed-point values, which JSON shows as exact decimal strings. In the result of a client's query,
 * each such component also has a {@code BigDecimal} accessor: {@code decimalPrice()} for {@code price()}.
 */
public final class FixedPoint {
    /** Rates count units of 10<sup>-4</sup>. */
    public static final int RATE_SCALE = 4;

    private FixedPoint() {}

    /** Returns the amount with two decimals. */
    public static BigDecimal convertCents(long cents) {
        return BigDecimal.valueOf(cents, Money.SCALE);
    }

    /** Returns the price or multiplier without trailing zeros in its fraction. */
    public static BigDecimal convertPrice(long price) {
        long digits = price;
        int scale = Prices.SCALE;
        for (; scale > 0 && digits % 10 == 0; scale--) {
            digits /= 10;
        }
        return BigDecimal.valueOf(digits, scale);
    }

    /** Returns the rate as a fraction, without trailing zeros. */
    public static BigDecimal convertRate(long rate) {
        return new BigDecimal(Decimals.format(rate, RATE_SCALE));
    }

    /** Money in cents. */
    @Retention(RetentionPolicy.RUNTIME)
    @JacksonAnnotationsInside
    @JsonSerialize(converter = CentsFormatter.class)
    @JsonDeserialize(using = CentsParser.class)
    public @interface Cents {}

    /** A price or a multiplier in units of 10<sup>-9</sup>. */
    @Retention(RetentionPolicy.RUNTIME)
    @JacksonAnnotationsInside
    @JsonSerialize(converter = PriceFormatter.class)
    @JsonDeserialize(using = PriceParser.class)
    public @interface Price {}

    /** A rate in units of 10<sup>-4</sup>. */
    @Retention(RetentionPolicy.RUNTIME)
    @JacksonAnnotationsInside
    @JsonSerialize(converter = RateFormatter.class)
    @JsonDeserialize(using = RateParser.class)
    public @interface Rate {}

    /** A {@code BigDecimal} whose scale depends on the row. */
    @Retention(RetentionPolicy.RUNTIME)
    @JacksonAnnotationsInside
    @JsonFormat(shape = JsonFormat.Shape.STRING)
    @JsonDeserialize(converter = BigDecimalParser.class)
    public @interface Decimal {}

    static final class BigDecimalParser extends StdConverter<String, BigDecimal> {
        @Override
        public BigDecimal convert(String text) {
            return new BigDecimal(text);
        }
    }

    static final class CentsFormatter extends StdConverter<Long, String> {
        @Override
        public String convert(Long cents) {
            return Money.format(cents);
        }
    }

    static final class CentsParser extends DecimalParser {
        CentsParser() {
            super(Money.SCALE);
        }
    }

    static final class PriceFormatter extends StdConverter<Long, String> {
        @Override
        public String convert(Long price) {
            return Prices.format(price);
        }
    }

    static final class PriceParser extends DecimalParser {
        PriceParser() {
            super(Prices.SCALE);
        }
    }

    static final class RateFormatter extends StdConverter<Long, String> {
        @Override
        public String convert(Long rate) {
            return Decimals.format(rate, RATE_SCALE);
        }
    }

    static final class RateParser extends DecimalParser {
        RateParser() {
            super(RATE_SCALE);
        }
    }

    /** Reads the text of a JSON string or number, so that no value passes through floating point. */
    private abstract static class DecimalParser extends ValueDeserializer<Long> {
        private final int scale;

        DecimalParser(int scale) {
            this.scale = scale;
        }

        @Override
        public Long deserialize(JsonParser parser, DeserializationContext context) {
            return Decimals.parse(parser.getString(), scale);
        }

        /** Only an optional field gets here: an absent primitive has already been refused. */
        @Override
        public @Nullable Object getAbsentValue(DeserializationContext context) {
            return null;
        }

        @Override
        public Object getNullValue(DeserializationContext context) {
            return context.reportInputMismatch(this, "a decimal is required");
        }
    }
}
