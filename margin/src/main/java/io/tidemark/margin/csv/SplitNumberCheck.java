package io.tidemark.margin.csv;

import io.tidemark.margin.csv.RowBuffer.Field;
import io.tidemark.margin.csv.RowBuffer.Usage;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds an unquoted number such as {@code 250,000} that the commas of a file have split into two fields. The field count
 * does not show that if the header has a spare column. Two numbers such as {@code 90,110} are ordinary data, so the second
 * field must be ignored or have a leading zero.
 */
final class SplitNumberCheck {
    private static final Pattern FIRST_GROUP = Pattern.compile("\\D*[1-9]\\d{0,2}");
    private static final Pattern LATER_GROUP = Pattern.compile("\\d{3}(\\.\\d*)?\\h?[%\\p{Sc}]?");

    private SplitNumberCheck() {}

    /** Throws if {@code row}, whose handler has run, may hold such a number. */
    static void checkRow(RowBuffer row, List<String> columnNames) {
        for (int index = 1; index < row.getUsedFieldCount(); index++) {
            Field first = row.getField(index - 1);
            Field second = row.getField(index);
            if (mayBeOneNumber(first, second)) {
                throw new InvalidInputException(
                        "%s %s and %s %s may be one number with a thousands separator: remove that comma, or quote either field if they are two values"
                                .formatted(
                                        columnNames.get(index - 1),
                                        Decimals.quote(first),
                                        columnNames.get(index),
                                        Decimals.quote(second)));
            }
        }
    }

    private static boolean mayBeOneNumber(Field first, Field second) {
        return first.usage == Usage.NUMBER
                && second.length() >= 3
                && (second.usage == Usage.IGNORED || (second.usage == Usage.NUMBER && second.charAt(0) == '0'))
                && !first.isQuoted
                && !second.isQuoted
                && FIRST_GROUP.matcher(first).matches()
                && LATER_GROUP.matcher(second).matches();
    }
}
