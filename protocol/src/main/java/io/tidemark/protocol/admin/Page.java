package io.tidemark.protocol.admin;

import io.tidemark.protocol.base.InvalidInputException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Part of a list, so that no query occupies a node's event loop for long.
 *
 * @param next where the following page starts, or null after the last page
 */
public record Page<T>(List<T> rows, @Nullable Cursor next) {
    public static final int MAX_ROW_COUNT = 1_000;

    /** The first row to return, in a list that is sorted by a member's or an account's index and then by a key. */
    public record Cursor(int index, long key) {
        public static final Cursor START = new Cursor(0, 0);
    }

    static void checkRowCount(String field, int rowCount) {
        if (rowCount < 0 || rowCount > MAX_ROW_COUNT) {
            throw new InvalidInputException(
                    field + " asks for " + rowCount + " rows, and the range is 0 to " + MAX_ROW_COUNT);
        }
    }
}
