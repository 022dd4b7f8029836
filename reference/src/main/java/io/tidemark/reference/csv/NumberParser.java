package io.tidemark.reference.csv;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the numbers of one file, including the forms that spreadsheets write: digit grouping, a decimal comma, an
 * exponent, a percent or currency sign, and parentheses for a negative number.
 *
 * <p>{@code 1,234} has two readings, and so has {@code 1.234} in a file that is not separated by commas. Such a number
 * is accepted only if an earlier one has shown which decimal separator the file uses. A file has only one.
 */
final class NumberParser {
    private static final char UNKNOWN = 0;
    private static final Pattern DECORATED = Pattern.compile(
            "(?:\\p{Sc}(?=[-\u2212]))?(?<sign>[-+\u2212]?)\\p{Sc}?\\h?(?<digits>[\\d.,\\h]{1,60}?)(?:[eE](?<exponent>[-+]?\\d{1,2}))?\\h?(?:(?<percent>%)|\\p{Sc})?");
    private static final Pattern WITH_DECIMAL_POINT =
            Pattern.compile("(?=.*\\d)(\\d*|[1-9]\\d{0,2}([,\\h]\\d{3})+)(\\.\\d*)?");
    private static final Pattern WITH_DECIMAL_COMMA = Pattern.compile("(\\d+|[1-9]\\d{0,2}([.\\h]\\d{3})+)(,\\d+)?");

    /** Scientific notation does not group digits, so this separator is the decimal one. */
    private static final Pattern MANTISSA = Pattern.compile("\\d[.,]\\d+");

    private final boolean pointMayGroupDigits;
    private char decimalSeparator;

    NumberParser(char fieldSeparator) {
        this(fieldSeparator != ',', UNKNOWN);
    }

    private NumberParser(boolean pointMayGroupDigits, char decimalSeparator) {
        this.pointMayGroupDigits = pointMayGroupDigits;
        this.decimalSeparator = decimalSeparator;
    }

    NumberParser copy() {
        return new NumberParser(pointMayGroupDigits, decimalSeparator);
    }

    /** Adopts the decimal separator of {@code later}, which has parsed later rows of the same file. */
    void mergeWith(NumberParser later) {
        if (later.decimalSeparator != UNKNOWN) {
            setDecimalSeparator(later.decimalSeparator, "a number before this line");
        }
    }

    private void setDecimalSeparator(char separator, String subject) {
        if (decimalSeparator != UNKNOWN && decimalSeparator != separator) {
            throw new InvalidInputException(
                    "%s requires the decimal separator '%c', but an earlier number was read with '%c': use one in the whole file, and no digit grouping"
                            .formatted(subject, separator, decimalSeparator));
        }
        decimalSeparator = separator;
    }

    long parse(CharSequence text, int scale) {
        int pointCount = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == '.') {
                pointCount++;
            } else if ((character < '0' || character > '9') && character != '-') {
                return parseFormatted(text.toString(), scale);
            }
        }
        if (pointCount > 1
                || (pointCount == 1 && decimalSeparator != '.' && (pointMayGroupDigits || decimalSeparator == ','))) {
            return parseFormatted(text.toString(), scale);
        }
        if (pointCount == 1) {
            decimalSeparator = '.';
        }
        return Decimals.parse(text, scale);
    }

    private long parseFormatted(String text, int scale) {
        if (text.indexOf('\'') > 0 || text.indexOf('\u2019') > 0) {
            throw new InvalidInputException(Decimals.quote(text)
                    + " has an apostrophe, which may mean 32nds or thousands: write a plain decimal");
        }
        boolean parenthesized = text.startsWith("(") && text.endsWith(")");
        Matcher parts = DECORATED.matcher(parenthesized ? "-" + text.substring(1, text.length() - 1) : text);
        if (!parts.matches()) {
            throw new InvalidInputException(Decimals.quote(text) + " is not a number");
        }
        int exponent = parts.group("exponent") == null ? 0 : Integer.parseInt(parts.group("exponent"));
        String digits = parts.group("digits");
        boolean isScientific =
                parts.group("exponent") != null && MANTISSA.matcher(digits).matches();
        BigDecimal magnitude = (isScientific ? new BigDecimal(digits.replace(',', '.')) : parseDigits(text, digits))
                .scaleByPowerOfTen(parts.group("percent") == null ? exponent : exponent - 2);
        return Decimals.parse(parts.group("sign").replace('\u2212', '-') + magnitude.toPlainString(), scale);
    }

    private BigDecimal parseDigits(String text, String digits) {
        boolean fitsPoint = WITH_DECIMAL_POINT.matcher(digits).matches();
        boolean fitsComma = WITH_DECIMAL_COMMA.matcher(digits).matches();
        if (!fitsPoint && !fitsComma) {
            throw new InvalidInputException(Decimals.quote(text) + " is not a number");
        }
        if (fitsPoint != fitsComma) {
            setDecimalSeparator(fitsPoint ? '.' : ',', Decimals.quote(text));
        } else if (decimalSeparator == UNKNOWN && (digits.contains(".") || digits.contains(","))) {
            throw new InvalidInputException(Decimals.quote(text) + " is ambiguous: write "
                    + digits.replaceAll("\\D", "") + " or " + digits.replace(',', '.') + "0");
        }
        return new BigDecimal(
                decimalSeparator == ','
                        ? digits.replaceAll("[^\\d,]", "").replace(',', '.')
                        : digits.replaceAll("[^\\d.]", ""));
    }
}
