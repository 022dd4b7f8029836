package io.tidemark.server;

import io.tidemark.protocol.net.FramedConnection;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.LostEntriesException;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.directory.LogOwnerFile;
import io.tidemark.server.loop.EventLoop;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.TcpListener;
import io.tidemark.server.loop.UnauthenticatedConnections;
import io.tidemark.server.peer.TcpNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one replica of a loop. The failure of one entry or one directory must not stop the other groups, so it stops only this
 * replica, and opens it again from its disk after a delay. Only the event loop may call, except where noted.
 */
final class ReplicaSupervisor implements LeaderBalancer.Group, Poller, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final long MIN_RESTART_DELAY_SECONDS = 10;

    /** The delay doubles up to this value, and returns to the minimum once a replica has run for as long. */
    private static final long MAX_RESTART_DELAY_SECONDS = 160;

    private final NodeSettings settings;
    private final ReplicaDefinition definition;
    private final ProcessContext process;
    private final ReplicaLoop loop;
    private final EventLoop eventLoop;
    private final UnauthenticatedConnections unauthenticated = new UnauthenticatedConnections();

    private volatile Resources resources = new Resources();
    private volatile boolean isClosed;
    private @Nullable HostedReplica replica;

    /** Opened in the background, and waits for its port. */
    private @Nullable HostedReplica reopenedReplica;

    /** Takes over the port of a failed replica, if the peers of the loop's other replicas connect to it. */
    private @Nullable TcpListener peerListener;

    /** The selector releases a closed port in the next iteration. */
    private long portReleaseIteration;

    private long startTimeNs;
    private long restartDelaySeconds;
    private long earlierAppliedByteCount;

    /** Opens and starts the replica, before the loop runs. */
    ReplicaSupervisor(NodeSettings settings, ProcessContext process, ReplicaLoop loop) throws IOException {
        this.settings = settings;
        this.process = process;
        this.loop = loop;
        definition = settings.node();
        eventLoop = loop.getEventLoop();
        process.resources().add(this);
        try {
            replica = new HostedReplica(settings, process, loop, resources, this::stopReplica);
            replica.startListeners();
        } catch (StorageException | AssertionError failure) {
            stopReplica(failure);
        }
    }

    /** Returns null while the replica is stopped. */
    @Nullable
    HostedReplica getReplica() {
        return replica;
    }

    /** Does what commits wait for. {@link #poll} follows in the same iteration. */
    void startPoll(long nowNs) {
        if (replica != null) {
            replica.startPoll(nowNs);
        }
    }

    @Override
    public long poll(long nowNs) {
        if (eventLoop.getIterationCount() < portReleaseIteration) {
            return nowNs;
        }
        if (reopenedReplica != null) {
            replica = reopenedReplica;
            reopenedReplica = null;
            startTimeNs = nowNs;
            process.sharedLog().markRestarted(definition);
            LOG.info("{} has restarted", definition.name());
            replica.startListenersOrFail();
            return nowNs;
        }
        if (replica != null) {
            return Math.min(replica.poll(nowNs), unauthenticated.poll(nowNs));
        }
        return definition.id() == loop.getAddress() ? pollPeerListener(nowNs) : NO_DEADLINE;
    }

    @Override
    public long getAppliedByteCount() {
        return earlierAppliedByteCount + (replica == null ? 0 : replica.getAppliedByteCount());
    }

    @Override
    public int getLeaderReplica() {
        return replica == null ? ReplicatedLog.NO_LEADER : replica.getLeaderReplica();
    }

    @Override
    public boolean canHandOver() {
        return replica == null || replica.canHandOver();
    }

    @Override
    public void setDeclinesLeadership(boolean declinesLeadership) {
        if (replica != null) {
            replica.setDeclinesLeadership(declinesLeadership);
        }
    }

    /** Waits for a restart that is opening the disk. Any thread may call. */
    @Override
    public synchronized void close() {
        isClosed = true;
        resources.close();
    }

    private void stopReplica(Throwable cause) {
        earlierAppliedByteCount = getAppliedByteCount();
        replica = null;
        portReleaseIteration = eventLoop.getIterationCount() + 1;
        // Not at once, since the other loops may still be opening.
        eventLoop.execute(() -> loop.getRouter().stopReplica(definition.id()));
        if (cause instanceof LostEntriesException loss) {
            process.restoreRequirement()
                    .setCause(loss.describeLoss(
                            definition.getGroup(), settings.topology().layout()::getGroupName));
            process.sharedLog().closeReplica(resources);
        } else {
            scheduleRestart(cause);
        }
    }

    private void scheduleRestart(Throwable cause) {
        boolean wasStable = eventLoop.nanoTime() - startTimeNs >= TimeUnit.SECONDS.toNanos(MAX_RESTART_DELAY_SECONDS);
        restartDelaySeconds = wasStable
                ? MIN_RESTART_DELAY_SECONDS
                : Math.min(MAX_RESTART_DELAY_SECONDS, Math.max(MIN_RESTART_DELAY_SECONDS, 2 * restartDelaySeconds));
        if (cause instanceof StorageException || cause instanceof IOException) {
            LOG.error(
                    "{} stops until its restart in {} s: {}",
                    definition.name(),
                    restartDelaySeconds,
                    cause.getMessage());
        } else {
            LOG.error(
                    "{} stops until its restart in {} s, after a fatal error",
                    definition.name(),
                    restartDelaySeconds,
                    cause);
        }
        process.sharedLog().retireReplica(definition, resources, this::reopenReplica, restartDelaySeconds);
    }

    /** Runs in the background. {@code --lost-node} vouched only for the disk at the start of the process. */
    private synchronized void reopenReplica() {
        if (isClosed) {
            return;
        }
        resources = new Resources();
        try {
            LogOwnerFile.checkExists(definition.dataDirectory());
            process.sharedLog().checkCanRestart(definition);
            var newSettings = new NodeSettings(settings.topology(), definition, LogConfig.NO_REPLICA);
            var newReplica = new HostedReplica(newSettings, process, loop, resources, this::stopReplica);
            eventLoop.execute(() -> onReopened(newReplica));
        } catch (IOException | RuntimeException | AssertionError failure) {
            eventLoop.execute(() -> {
                startTimeNs = eventLoop.nanoTime();
                stopReplica(failure);
            });
        }
    }

    private void onReopened(HostedReplica newReplica) {
        reopenedReplica = newReplica;
        portReleaseIteration = eventLoop.getIterationCount() + 1;
        if (peerListener != null) {
            peerListener.close();
            peerListener = null;
        }
    }

    private long pollPeerListener(long nowNs) {
        if (peerListener == null) {
            try {
                peerListener =
                        TcpListener.open(eventLoop, definition.getBindAddress(definition.address()), this::acceptPeer);
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }
        return Math.min(peerListener.poll(nowNs), unauthenticated.poll(nowNs));
    }

    private void acceptPeer(SocketChannel channel) throws IOException {
        var connection = FramedConnection.accept(
                channel, process.tlsContext(), eventLoop.getSelector(), TcpNetwork.HANDSHAKE_LIMITS);
        var isAuthenticated = loop.getConnections().adoptConnection(connection);
        unauthenticated.addConnection(
                connection, () -> !isAuthenticated.getAsBoolean() && !connection.isClosed(), eventLoop.nanoTime());
    }
}
