package io.tidemark.reference.csv;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.csv.RowBuffer.Field;
import io.tidemark.reference.csv.RowBuffer.Usage;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Finds an unquoted number such as {@code 250,000} that the commas of a file have split into two fields. The field count
 * does not show that if the header has a spare column. Two numbers such as {@code 90,110} are ordinary data, so the second
 * field must have a leading zero, or be in an ignored column that has no number of its own in any row.
 */
final class SplitNumberCheck {
    private static final Pattern FIRST_GROUP = Pattern.compile("\\D*[1-9]\\d{0,2}");
    private static final Pattern LATER_GROUP = Pattern.compile("\\d{3}(\\.\\d*)?\\h?[%\\p{Sc}]?");
    private static final Pattern PLAIN_NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");

    private final Path file;
    private final List<String> columnNames;
    private final Map<Integer, InvalidInputException> errorsByColumn = new LinkedHashMap<>();
    private final BitSet numericColumns = new BitSet();

    SplitNumberCheck(Path file, List<String> columnNames) {
        this.file = file;
        this.columnNames = columnNames;
    }

    /** Takes a row whose handler has run. Throws, without the file and line, if no other row could excuse it. */
    void addRow(RowBuffer row, long lineNumber) {
        for (int index = 1; index < row.getUsedFieldCount(); index++) {
            Field first = row.getField(index - 1);
            Field second = row.getField(index);
            if (first.usage != Usage.NUMBER || second.usage == Usage.TEXT || second.length() == 0) {
                continue;
            }
            if (second.charAt(0) == '0' && mayBeOneNumber(first, second)) {
                throw new InvalidInputException(describeProblem(row, index));
            }
            if (second.usage == Usage.IGNORED && !numericColumns.get(index)) {
                if (mayBeOneNumber(first, second)) {
                    errorsByColumn.computeIfAbsent(
                            index, column -> CsvReader.createError(file, lineNumber, describeProblem(row, column)));
                } else if (PLAIN_NUMBER.matcher(second).matches()) {
                    numericColumns.set(index);
                    errorsByColumn.remove(index);
                }
            }
        }
    }

    /** Throws for the first ambiguous row that no other one has excused. */
    void checkAllRows() {
        if (!errorsByColumn.isEmpty()) {
            throw errorsByColumn.values().iterator().next();
        }
    }

    private String describeProblem(RowBuffer row, int index) {
        return "%s %s and %s %s may be one number with a thousands separator: remove that comma, or if they are two values, quote one or delete an extra column"
                .formatted(
                        columnNames.get(index - 1),
                        Decimals.quote(row.getField(index - 1)),
                        columnNames.get(index),
                        Decimals.quote(row.getField(index)));
    }

    private static boolean mayBeOneNumber(Field first, Field second) {
        return second.length() >= 3
                && !first.isQuoted
                && !second.isQuoted
                && FIRST_GROUP.matcher(first).matches()
                && LATER_GROUP.matcher(second).matches();
    }
}
