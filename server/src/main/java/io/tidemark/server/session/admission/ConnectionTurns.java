package io.tidemark.server.session.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Shares one user's window among its connections. The loop polls them in a fixed order, in which the first would take all
 * room that becomes free. So the connection that has waited longest is overtaken by a bounded number of requests.
 */
final class ConnectionTurns {
    /** Busy connections alternate in runs of this many requests, which keeps the log entries large. */
    static final int MAX_OVERTAKING_COUNT = 1_024;

    /** A connection that has not asked again for this long waits for something else, such as its client. */
    private static final long REQUEST_TIMEOUT_NS = MILLISECONDS.toNanos(100);

    private final Queue<Participant> waitingParticipants = new ArrayDeque<>();

    /** The requests that others have submitted since the first waiting connection became the first. */
    private long overtakingCount;

    /** One connection. */
    final class Participant {
        private boolean isWaiting;
        private long lastRequestNs;

        /** Notes that the connection has a command, and returns false if another one goes first. */
        boolean requestTurn(long nowNs) {
            lastRequestNs = nowNs;
            Participant first = waitingParticipants.peek();
            if (first == null || first == this || overtakingCount < MAX_OVERTAKING_COUNT) {
                return true;
            }
            if (nowNs - first.lastRequestNs > REQUEST_TIMEOUT_NS) {
                first.stopWaiting();
                return true;
            }
            return false;
        }

        void startWaiting() {
            if (!isWaiting) {
                isWaiting = true;
                waitingParticipants.add(this);
            }
        }

        void recordSubmission(int requestCount) {
            overtakingCount += waitingParticipants.isEmpty() ? 0 : requestCount;
            stopWaiting();
        }

        void stopWaiting() {
            if (isWaiting) {
                isWaiting = false;
                overtakingCount = waitingParticipants.peek() == this ? 0 : overtakingCount;
                waitingParticipants.remove(this);
            }
        }
    }

    Participant createParticipant() {
        return new Participant();
    }
}
