package io.tidemark.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AgentTest {
    private final List<String> calls = new ArrayList<>();
    private boolean isSuspended = true;

    @Test
    void suspensionRunsOnlyTheFirstPollerAndDefersTasksInOrder() throws IOException {
        try (var loop = new EventLoop()) {
            var agent = new Agent(loop, failure -> calls.add("failure"));
            agent.suspendWhile(() -> isSuspended);
            agent.addPoller(nowNs -> recordPoll("first poller"));
            agent.addPoller(nowNs -> recordPoll("second poller"));
            SocketHandler socket = agent.wrapHandler(() -> calls.add("socket"));

            agent.runTask(() -> calls.add("task 1"));
            socket.onSelected();
            agent.runTask(() -> calls.add("task 2"));
            agent.poll(0);
            assertThat(calls).containsExactly("first poller");

            calls.clear();
            isSuspended = false;
            agent.wakeUp();
            assertThat(agent.poll(1)).as("the tasks make the pollers due again").isEqualTo(1);
            socket.onSelected();
            assertThat(calls).containsExactly("first poller", "task 1", "task 2", "second poller", "socket");
        }
    }

    @Test
    void urgentPollerRunsOnceBeforeThePollersAndKeepsItsDeadline() throws IOException {
        try (var loop = new EventLoop()) {
            var agent = new Agent(loop, failure -> calls.add("failure"));
            agent.setUrgentPoller(nowNs -> Math.min(nowNs + 10, recordPoll("urgent poller")));
            agent.addPoller(nowNs -> recordPoll("poller"));

            agent.startPoll(0);
            assertThat(calls).containsExactly("urgent poller");
            assertThat(agent.poll(1)).isEqualTo(10);
            agent.startPoll(8);
            assertThat(agent.poll(9)).isEqualTo(10);
            assertThat(calls).containsExactly("urgent poller", "poller");

            assertThat(agent.poll(10)).isEqualTo(20);
            assertThat(calls).containsExactly("urgent poller", "poller", "urgent poller", "poller");
        }
    }

    private long recordPoll(String name) {
        calls.add(name);
        return Poller.NO_DEADLINE;
    }
}
