package io.tidemark.protocol.admin;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import java.util.List;

/**
 * A batch of an outside price feed. It goes to every engine, which applies the rows of the products that it owns. A product ignores a batch
 * that is not newer than its latest, so a repetition or a delay does no harm.
 *
 * @param timeUs the Unix time at which the prices were current
 */
public record FeedMarks(long timeUs, List<Mark> marks) implements AdminRequest<FeedMarks.Receipt> {
    /** The price may lie between ticks. */
    public record Mark(String contract, @FixedPoint.Price long price) {}

    /** A row that does not make its product's marks current. */
    public record Ignored(String contract, String cause) {}

    /** {@code unreachableGroups} names the engines that did not respond, whose rows are in neither of the other components. */
    public record Receipt(int appliedCount, List<Ignored> ignored, List<String> unreachableGroups) {}

    public FeedMarks {
        if (timeUs <= 0) {
            throw new InvalidInputException("time_us is " + timeUs + ", but must be a Unix time in microseconds");
        }
    }

    @Override
    public boolean isServedBy(Role role) {
        return role == Role.ENGINE;
    }

    @Override
    public Receipt readResult(GroupView view) {
        return ((GroupView.EngineView) view).describeFeedMarks(this);
    }
}
