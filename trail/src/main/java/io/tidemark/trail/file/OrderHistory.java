package io.tidemark.trail.file;

import io.tidemark.protocol.base.InvalidInputException;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of the events of one order id, by date and then in the order of their recording.
 *
 * @param from the first UTC date that was searched, such as 2027-01-10
 * @param completeUntilUs later events may not be recorded yet
 * @param gaps those that overlap the searched dates
 */
public record OrderHistory(
        List<TrailRow> rows,
        @Nullable String nextCursor,
        String from,
        String to,
        long completeUntilUs,
        List<Gap> gaps) {
    /** Selects the UTC dates from {@code from} to {@code to}, both included. */
    public record Query(
            String account,
            long orderId,
            LocalDate from,
            LocalDate to,
            @Nullable String cursor) {
        public static final int DEFAULT_DATE_COUNT = 7;
        private static final int MAX_DATE_COUNT = 31;

        public Query {
            long dateCount = ChronoUnit.DAYS.between(from, to) + 1;
            if (dateCount < 1 || dateCount > MAX_DATE_COUNT) {
                throw new InvalidInputException(
                        "from " + from + " and to " + to + " must span 1 to " + MAX_DATE_COUNT + " dates");
            }
        }
    }
}
