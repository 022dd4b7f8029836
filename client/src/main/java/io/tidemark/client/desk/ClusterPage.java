package io.tidemark.client.desk;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.base.InvalidInputException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Part of a list that may span several groups. It has fewer than twice {@link Page#MAX_ROW_COUNT} rows.
 *
 * @param nextCursor opaque text that selects the following page, or null after the last page
 */
public record ClusterPage<T>(List<T> rows, @Nullable String nextCursor) {
    /** Where a page starts: in the first of the list's groups whose number is at least {@code group}. */
    public record Cursor(int group, Page.Cursor start) {
        public static final Cursor START = new Cursor(0, Page.Cursor.START);

        private static final Pattern FORMAT = Pattern.compile("([0-9]{1,4})-([0-9]{1,9})-([0-9a-f]{1,16})");

        /** Parses the {@code nextCursor} of a page. */
        public static Cursor parse(String text) {
            Matcher parts = FORMAT.matcher(text);
            if (!parts.matches()) {
                throw new InvalidInputException(Decimals.quote(text) + " is not the next_cursor of a page");
            }
            return new Cursor(
                    Integer.parseInt(parts.group(1)),
                    new Page.Cursor(Integer.parseInt(parts.group(2)), Long.parseUnsignedLong(parts.group(3), 16)));
        }

        String formatText() {
            return group + "-" + start.index() + "-" + Long.toHexString(start.key());
        }
    }
}
