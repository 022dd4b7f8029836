package io.tidemark.client.desk;

import io.tidemark.client.OutcomeUnknownException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link ClusterPage}, but without the rows of groups that did not respond.
 *
 * @param unreachableGroups the names of those groups, such as {@code gateway-2}
 */
public record PartialPage<T>(List<T> rows, @Nullable String nextCursor, List<String> unreachableGroups) {
    <R> PartialPage<R> withRows(List<R> otherRows) {
        return new PartialPage<>(otherRows, nextCursor, unreachableGroups);
    }

    /** Returns the page, or throws if the rows of a group are missing. */
    public ClusterPage<T> requireComplete() throws IOException {
        if (!unreachableGroups.isEmpty()) {
            throw new OutcomeUnknownException("no answer from " + String.join(", ", unreachableGroups), null);
        }
        return new ClusterPage<>(rows, nextCursor);
    }
}
