package io.tidemark.server.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.loop.Poller;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PollQueueTest {
    private final PollQueue<Connection> queue = new PollQueue<>();
    private final List<String> polledNames = new ArrayList<>();

    private final class Connection implements Poller {
        final PollQueue<Connection>.Entry entry = queue.addConnection(this);
        final String name;
        long deadlineNs;
        boolean isBlocked;

        Connection(String name, long deadlineNs) {
            this.name = name;
            this.deadlineNs = deadlineNs;
        }

        @Override
        public long poll(long nowNs) {
            polledNames.add(name);
            if (isBlocked) {
                entry.requestPoll();
            }
            deadlineNs = deadlineNs > nowNs ? deadlineNs : NO_DEADLINE;
            return deadlineNs;
        }
    }

    @Test
    void connectionIsPolledOnlyAtItsRequestOrItsDeadline() {
        var idle = new Connection("idle", Poller.NO_DEADLINE);
        var early = new Connection("early", 100);
        var late = new Connection("late", 200);
        assertThat(pollAt(0)).containsExactly(idle.name, early.name, late.name);

        assertThat(queue.poll(99)).isEqualTo(100);
        assertThat(pollAt(99)).isEmpty();
        assertThat(pollAt(100)).containsExactly(early.name);
        assertThat(queue.poll(101)).isEqualTo(200);

        idle.entry.requestPoll();
        idle.entry.requestPoll();
        assertThat(pollAt(102)).containsExactly(idle.name);
    }

    @Test
    void blockedConnectionsTakeTurnsAndKeepTheirDeadlines() {
        new Connection("first", 100).isBlocked = true;
        new Connection("second", 200).isBlocked = true;

        assertThat(pollAt(0)).containsExactly("first", "second");
        assertThat(pollAt(1)).containsExactly("second", "first");
        assertThat(queue.poll(2)).isEqualTo(100);
    }

    @Test
    void removedConnectionIsNotPolled() {
        var connection = new Connection("removed", 100);

        connection.entry.removeConnection();

        assertThat(pollAt(100)).isEmpty();
        assertThat(queue.listConnections()).isEmpty();
    }

    private List<String> pollAt(long nowNs) {
        polledNames.clear();
        queue.poll(nowNs);
        return polledNames;
    }
}
