package io.tidemark.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The member index identifies each event. */
class EventRingTest {
    private final EventRing ring = new EventRing(4);

    @Test
    void withheldEventsAreReadableOnlyAfterTheirRelease() {
        appendEvents(0, 10, 11, 12);
        ring.withholdEvents(3);
        appendEvents(3, 13, 14);
        assertThat(listMembers()).containsExactly(11, 12);

        ring.releaseWithheldEvents();

        assertThat(listMembers()).containsExactly(11, 12, 13, 14);
    }

    @Test
    void withheldEventsBeyondTheCapacityLeaveAnEmptyRange() {
        appendEvents(0, 10);
        ring.withholdEvents(1);

        appendEvents(1, 11, 12, 13, 14, 15);

        assertThat(ring.getStartPosition()).isOne();
        assertThat(ring.getEndPosition()).isOne();
    }

    @Test
    void withholdingAfterASnapshotMovesToItsPosition() {
        ring.withholdEvents(100);

        assertThat(ring.getStartPosition()).isEqualTo(100);
        assertThat(ring.getEndPosition()).isEqualTo(100);
    }

    @Test
    void discardedEventsAreNotReadableAtThePositionsThatTheyOverwrote() {
        appendEvents(0, 10, 11, 12, 13);
        ring.withholdEvents(4);
        appendEvents(4, 98, 99);

        ring.discardWithheldEvents();
        assertThat(listMembers()).isEmpty();
        assertThat(ring.getEndPosition()).isEqualTo(4);

        appendEvents(4, 14);
        assertThat(listMembers()).containsExactly(14);
    }

    @Test
    void replayAfterADiscardRefillsTheRing() {
        appendEvents(0, 10, 11, 12);
        ring.withholdEvents(3);
        appendEvents(3, 98, 99);
        ring.discardWithheldEvents();

        appendEvents(1, 11, 12, 13);

        assertThat(ring.getStartPosition()).isOne();
        assertThat(listMembers()).containsExactly(11, 12, 13);
    }

    private void appendEvents(long firstPosition, int... members) {
        var event = new UnsafeBuffer(new byte[EventRing.EVENT_LENGTH]);
        for (int i = 0; i < members.length; i++) {
            ring.appendEvent(firstPosition + i, members[i], event, 0, event.capacity());
        }
    }

    private List<Integer> listMembers() {
        return LongStream.range(ring.getStartPosition(), ring.getEndPosition())
                .mapToObj(ring::getMember)
                .toList();
    }
}
