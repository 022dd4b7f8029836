package io.tidemark.server.connection;

import io.tidemark.server.loop.Poller;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Polls only those connections of a listener that have requested it or whose deadline has passed, so that an idle connection costs an
 * iteration nothing. A new connection is polled once.
 */
public final class PollQueue<C extends Poller> implements Poller {
    private final List<Entry> entries = new ArrayList<>();
    private final Queue<Entry> dueEntries = new ArrayDeque<>();
    /** At most the earliest deadline of the entries that are not due. */
    private long nextScanNs = NO_DEADLINE;

    /** One connection's membership in the queue. */
    public final class Entry {
        private final C connection;
        private long deadlineNs = NO_DEADLINE;
        private boolean isDue;
        private boolean isRemoved;

        private Entry(C connection) {
            this.connection = connection;
        }

        /** Includes the connection in the next {@link #poll}. This causes no iteration of the event loop. */
        public void requestPoll() {
            if (!isDue) {
                isDue = true;
                dueEntries.add(this);
            }
        }

        public void removeConnection() {
            isRemoved = true;
            entries.remove(this);
        }
    }

    public Entry addConnection(C connection) {
        var entry = new Entry(connection);
        entries.add(entry);
        entry.requestPoll();
        return entry;
    }

    public int getConnectionCount() {
        return entries.size();
    }

    /** Returns a copy. */
    public List<C> listConnections() {
        return entries.stream().map(entry -> entry.connection).toList();
    }

    public void requestAllPolls() {
        entries.forEach(Entry::requestPoll);
    }

    /** Starts with another connection each time, so that blocked connections take turns when the log has room again. */
    @Override
    public long poll(long nowNs) {
        if (nowNs >= nextScanNs) {
            requestExpiredPolls(nowNs);
        }
        long dueDeadlineNs = NO_DEADLINE;
        for (int count = dueEntries.size(); count > 0; count--) {
            Entry entry = dueEntries.remove();
            entry.isDue = false;
            if (entry.isRemoved) {
                continue;
            }
            entry.deadlineNs = entry.connection.poll(nowNs);
            if (entry.deadlineNs <= nowNs) {
                entry.requestPoll();
            }
            if (entry.isDue) {
                dueDeadlineNs = Math.min(dueDeadlineNs, entry.deadlineNs);
            } else {
                nextScanNs = Math.min(nextScanNs, entry.deadlineNs);
            }
        }
        if (dueEntries.size() > 1) {
            dueEntries.add(dueEntries.remove());
        }
        return Math.min(dueDeadlineNs, nextScanNs);
    }

    private void requestExpiredPolls(long nowNs) {
        nextScanNs = NO_DEADLINE;
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            if (entry.deadlineNs <= nowNs) {
                entry.requestPoll();
            } else {
                nextScanNs = Math.min(nextScanNs, entry.deadlineNs);
            }
        }
    }
}
