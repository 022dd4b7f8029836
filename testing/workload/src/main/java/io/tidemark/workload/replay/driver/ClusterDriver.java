package io.tidemark.workload.replay.driver;

import io.tidemark.client.core.ClientCore;
import io.tidemark.client.core.CoreListener;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Reason;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.Long2LongHashMap;

/** One replay thread's {@link ClientCore}, and the mapping of its request ids to tape rows. */
final class ClusterDriver implements ReplayTarget.Driver, CoreListener {
    /** After this the replay starts without an unavailable group, whose requests then wait in the client. */
    private static final long CONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long NANOS_PER_MILLI = 1_000_000;

    private final ClusterTarget target;
    private final TapeRoutes routes;
    private final int[] groups;
    private final ReplayTarget.Listener listener;
    private final BitSet tapeAccounts;
    private final BitSet recordedAccounts;
    /** By group, the rows sent as orders and marks. Their request ids count up from {@code firstRequestIds}. */
    private final IntArrayList[] sentRows;

    private final long[] firstRequestIds;
    private final long[] eventPositions;
    private final Long2LongHashMap transferRows = new Long2LongHashMap(ReplayTarget.Listener.NO_ROW);

    /** Pairs of a row that is not sent and its reason. */
    private final IntArrayQueue localResults = new IntArrayQueue();

    /** By group, the rows that the core's queue had no room for. */
    private final IntArrayQueue[] overflowRows;

    private final WindowedRows[] windowedRowsByGateway;
    private final GroupLayout layout;
    private final ClientCore core;

    ClusterDriver(
            ClusterTarget target,
            TapeRoutes routes,
            int[] groups,
            BitSet recordedAccounts,
            ReplayTarget.Listener listener)
            throws IOException {
        this.target = target;
        this.routes = routes;
        this.groups = groups;
        this.recordedAccounts = recordedAccounts;
        this.listener = listener;
        tapeAccounts = routes.listAccounts();
        sentRows = new IntArrayList[target.getConnectionCount()];
        firstRequestIds = new long[target.getConnectionCount()];
        eventPositions = new long[target.getConnectionCount()];
        core = target.createCore(this);
        layout = core.getLayout();
        overflowRows = new IntArrayQueue[target.getConnectionCount()];
        windowedRowsByGateway = new WindowedRows[layout.gatewayCount()];
        for (int group : groups) {
            overflowRows[group] = new IntArrayQueue();
            if (group < layout.gatewayCount()) {
                windowedRowsByGateway[group] = new WindowedRows(
                        routes.getTape(),
                        routes,
                        core.createBacklog(group, Long.MAX_VALUE),
                        row -> queueRow(group, row),
                        this::addLocalResult);
            }
            sentRows[group] = new IntArrayList(target.getRowCount(group), IntArrayList.DEFAULT_NULL_VALUE);
            core.openSession(group);
        }
    }

    void awaitSessions() throws IOException {
        long deadlineNs = System.nanoTime() + CONNECT_TIMEOUT_NS;
        while (!IntStream.of(groups).allMatch(core::isSessionOpen) && System.nanoTime() - deadlineNs < 0) {
            core.flush();
            core.poll(1);
        }
    }

    @Override
    public boolean sendRow(int connection, int row) {
        if (connection == routes.getUnroutableConnection()) {
            addLocalResult(row, routes.getUnroutableReason(row));
        } else if (!overflowRows[connection].isEmpty()) {
            return false;
        } else if (connection < windowedRowsByGateway.length) {
            windowedRowsByGateway[connection].addRow(row);
        } else {
            queueRow(connection, row);
        }
        return true;
    }

    private void addLocalResult(int row, Reason reason) {
        localResults.addInt(row);
        localResults.addInt(reason.value());
    }

    private void queueRow(int connection, int row) {
        if (!overflowRows[connection].isEmpty() || !trySendRow(connection, row)) {
            overflowRows[connection].addInt(row);
        }
    }

    private boolean trySendRow(int connection, int row) {
        long requestId = routes.sendRow(core, connection, row);
        if (requestId == ClientCore.QUEUE_FULL) {
            return false;
        }
        if (layout.getRole(connection) == Role.LEDGER) {
            transferRows.put(requestId, row);
        } else {
            firstRequestIds[connection] = requestId - sentRows[connection].size();
            sentRows[connection].addInt(row);
        }
        return true;
    }

    /** A selector waits in whole milliseconds, so the last one is spent in the shortest sleeps that the system has. */
    @Override
    public void poll(long deadlineNs) throws IOException {
        long nowNs = System.nanoTime();
        for (int group : groups) {
            while (!overflowRows[group].isEmpty() && trySendRow(group, overflowRows[group].peekInt())) {
                overflowRows[group].removeInt();
            }
            if (group < windowedRowsByGateway.length) {
                windowedRowsByGateway[group].poll(nowNs);
            }
        }
        core.flush();
        while (!localResults.isEmpty()) {
            listener.onResult(localResults.removeInt(), Reason.get((short) localResults.removeInt()));
        }
        long timeoutMs = Math.max(0, (deadlineNs - System.nanoTime()) / NANOS_PER_MILLI);
        if (core.poll(timeoutMs) == 0 && deadlineNs - System.nanoTime() > 0) {
            LockSupport.parkNanos(1_000);
        }
    }

    @Override
    public boolean isDrained() {
        return IntStream.of(groups).allMatch(group -> eventPositions[group] >= target.getFinalEventPosition(group));
    }

    @Override
    public void close() throws IOException {
        core.close();
    }

    @Override
    public void onEvent(int gateway, long requestId, AccountEventDecoder event) {
        if (requestId != NO_REQUEST) {
            listener.onEvent(getRow(gateway, requestId), event);
        } else if (event.requestId() != NO_REQUEST && !tapeAccounts.get(event.account())) {
            // Another client is trading this account, so its events belong to that client's history.
            recordedAccounts.clear(event.account());
        } else if (recordedAccounts.get(event.account())) {
            listener.onEvent(ReplayTarget.Listener.NO_ROW, event);
        }
    }

    @Override
    public void onRequestResult(int group, long requestId, Reason reason) {
        listener.onResult(getRow(group, requestId), reason);
    }

    @Override
    public void onTransferResult(long requestId, Reason reason) {
        listener.onResult((int) transferRows.remove(requestId), reason);
    }

    @Override
    public void onResumeGap(int gateway, int accountCount) {
        throw new UncheckedIOException(new IOException(
                layout.getGroupName(gateway) + " no longer retains events that the replay has not received"));
    }

    @Override
    public void onEventPosition(int gateway, long position) {
        eventPositions[gateway] = position;
    }

    private int getRow(int group, long requestId) {
        return sentRows[group].getInt((int) (requestId - firstRequestIds[group]));
    }
}
