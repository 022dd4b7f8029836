package io.tidemark.client.core;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.DirectoryDecoder;
import io.tidemark.protocol.wire.DirectoryRequestEncoder;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.NodeStatusDecoder;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.Selector;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Stays connected to all three replicas of a group. A replica announces its election on every connection, so a
 * failover costs the client neither a timeout nor a TCP or TLS handshake.
 */
final class LeaderTracker {
    /** Receives the messages of the current leader. */
    interface Listener {
        /** The connection to the previous leader is closed, so nothing more arrives from it. */
        void onLeaderLost();

        default void onLeaderPosition(long leaderEventPosition) {}

        /** A connection to any replica has input or room, or has failed. */
        void onSelected();

        void onDirectory(Directory directory, boolean isFromLeader) throws IOException;

        void onLeaderMessage(UnsafeBuffer buffer, int offset, int length) throws IOException;
    }

    private static final long MIN_RECONNECT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_RECONNECT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Longer than a failover takes, so that an election causes no directory requests. */
    private static final long ADDRESS_REFRESH_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long ADDRESS_REFRESH_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    /** Ten of the leader's heartbeat intervals. */
    private static final long LEADER_SILENCE_TIMEOUT_NS =
            10 * TimeUnit.MILLISECONDS.toNanos(SessionProtocol.LEADER_HEARTBEAT_INTERVAL_MS);

    /** A longer interval between two timer runs is a pause of this process, which is not attributed to the group. */
    private static final long MAX_TIMER_STEP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final int group;
    private final ClientConfig config;
    private final Selector selector;
    private final AddressBook addressBook;
    private final long expectedClusterId;
    private final Listener listener;
    private final Replica[] replicas;
    private @Nullable Replica leader;
    private boolean isDirectoryRequestDue;
    private long leaderTerm;
    private long highestTerm;
    private long contractVersion;
    private long leaderSeenNs = System.nanoTime();
    private long timerRunNs = System.nanoTime();
    private long leaderlessNs;
    private long leaderSilenceNs;

    LeaderTracker(int group, ClientConfig config, AddressBook addressBook, Selector selector, Listener listener) {
        this.group = group;
        this.config = config;
        this.selector = selector;
        this.listener = listener;
        this.addressBook = addressBook;
        expectedClusterId = addressBook.getClusterId();
        replicas = addressBook.getReplicas(group).stream().map(Replica::new).toArray(Replica[]::new);
    }

    /** Returns the connection to the replica that claims to lead in the highest term, or null if there is none. */
    @Nullable
    NodeConnection selectLeader() {
        Replica candidate = null;
        for (Replica replica : replicas) {
            if (replica.isLeader
                    && replica.connection.isOpen()
                    && (candidate == null || replica.term > candidate.term)) {
                candidate = replica;
            }
        }
        if (leader != null && (leader != candidate || leader.term != leaderTerm)) {
            leader.connection.close();
            leader = null;
            listener.onLeaderLost();
            return selectLeader();
        }
        leader = candidate;
        if (candidate == null) {
            return null;
        }
        leaderTerm = candidate.term;
        return candidate.connection;
    }

    /** Returns whether some replica has reported a higher term than that of the selected leader. */
    boolean isLeaderDeposed() {
        return leaderTerm < highestTerm;
    }

    /** Returns whether a leader is selected and has not been silent for {@link #LEADER_SILENCE_TIMEOUT_NS}. */
    boolean isLeaderResponsive() {
        return leader != null && leader.connection.isOpen() && leaderSilenceNs < LEADER_SILENCE_TIMEOUT_NS;
    }

    /** Returns whether there is no leader, and either most connections have failed or that has lasted {@code timeoutNs}. */
    boolean isUnavailable(long timeoutNs) {
        if (leader != null) {
            return false;
        }
        long failedCount = Stream.of(replicas)
                .filter(replica -> replica.connection.getFailure() != null)
                .count();
        return failedCount > replicas.length / 2 || leaderlessNs >= timeoutNs;
    }

    /** Sends heartbeats and reconnects. Throws if a node has refused the client for a permanent reason. */
    void runTimers(long nowNs) throws SessionRefusedException {
        long elapsedNs = Math.min(nowNs - timerRunNs, MAX_TIMER_STEP_NS);
        timerRunNs = nowNs;
        leaderlessNs = leader == null ? leaderlessNs + elapsedNs : 0;
        leaderSilenceNs += elapsedNs;
        if (leader != null) {
            leaderSeenNs = nowNs;
            isDirectoryRequestDue = isDirectoryRequestDue
                    && !leader.connection.sendNow(Messages.encode(
                            new DirectoryRequestEncoder(), request -> request.omitAccounts(Flag.FALSE)));
        }
        for (Replica replica : replicas) {
            replica.runTimers(nowNs);
        }
        if (leader == null) {
            checkTokenRefusals();
        }
    }

    /** Asks the leader for its directory with the accounts. The request is sent once the connection has room. */
    void requestDirectory() {
        isDirectoryRequestDue = true;
    }

    long getContractVersion() {
        return contractVersion;
    }

    ClientConfig getConfig() {
        return config;
    }

    /** Counts those without a logon for {@link #ADDRESS_REFRESH_DELAY_NS}. */
    int countUnreachableReplicas(long nowNs) {
        int count = 0;
        for (Replica replica : replicas) {
            count += nowNs - replica.loggedOnNs > ADDRESS_REFRESH_DELAY_NS ? 1 : 0;
        }
        return count;
    }

    Stream<NodeConnection> listLoggedOnConnections() {
        return Stream.of(replicas).filter(Replica::isLoggedOn).map(replica -> replica.connection);
    }

    /** Takes the address book's addresses for the replicas that are not logged on. */
    void updateAddresses() {
        List<Endpoint> endpoints = addressBook.getReplicas(group);
        for (int index = 0; index < replicas.length; index++) {
            if (!replicas[index].isLoggedOn() && !replicas[index].endpoint.equals(endpoints.get(index))) {
                replicas[index].connection.close();
                replicas[index] = new Replica(endpoints.get(index));
            }
        }
    }

    String describeState() {
        return Stream.of(replicas)
                .map(replica -> replica.connection.describeState())
                .collect(Collectors.joining("; "));
    }

    void close() {
        Stream.of(replicas).forEach(replica -> replica.connection.close());
    }

    /** One replica may have an outdated credentials file, so a token is invalid only if most refuse it and none accepts it. */
    private void checkTokenRefusals() throws SessionRefusedException {
        SessionRefusedException lastRefusal = null;
        int refusalCount = 0;
        for (Replica replica : replicas) {
            IOException failure = replica.connection.getFailure();
            if (failure == null) {
                return;
            }
            if (failure instanceof SessionRefusedException refusal
                    && refusal.getErrorCode() == ErrorCode.AUTHENTICATION_FAILED) {
                lastRefusal = refusal;
                refusalCount++;
            }
        }
        if (lastRefusal != null && refusalCount > replicas.length / 2) {
            throw lastRefusal;
        }
    }

    private final class Replica implements NodeConnection.Listener {
        final Endpoint endpoint;
        final NodeConnection connection;

        /** A node announces a new address once the replica has moved, so the request is repeated while there is no leader. */
        long nextAddressRequestNs;

        long loggedOnNs = System.nanoTime();
        boolean hasLoggedOn;
        boolean isLeader;
        long term;
        long connectTimeNs;
        long reconnectDelayNs;

        Replica(Endpoint endpoint) {
            this.endpoint = endpoint;
            connection = new NodeConnection(endpoint, this);
        }

        void runTimers(long nowNs) throws SessionRefusedException {
            loggedOnNs = isLoggedOn() ? nowNs : loggedOnNs;
            if (connection.isOpen()) {
                connection.runTimers(nowNs);
                if (hasLoggedOn
                        && nowNs - nextAddressRequestNs >= 0
                        && nowNs - leaderSeenNs > ADDRESS_REFRESH_DELAY_NS) {
                    // The leader may be a replica that has moved to another host.
                    nextAddressRequestNs = nowNs + ADDRESS_REFRESH_INTERVAL_NS;
                    connection.sendNow(AddressBook.encodeAddressRequest());
                }
            } else if (connection.getFailure() instanceof SessionRefusedException refusal && refusal.isPermanent()) {
                throw refusal;
            } else if ((reconnectDelayNs == 0 || nowNs - connectTimeNs >= reconnectDelayNs)
                    && endpoint.lookUpAddress().isDone()) {
                isLeader = false;
                hasLoggedOn = false;
                connectTimeNs = nowNs;
                reconnectDelayNs = Math.min(2 * reconnectDelayNs + MIN_RECONNECT_DELAY_NS, MAX_RECONNECT_DELAY_NS);
                connection.open(config, selector, nowNs);
            }
        }

        boolean isLoggedOn() {
            return hasLoggedOn && connection.isOpen();
        }

        @Override
        public void onLogon(long clusterId) throws IOException {
            if (clusterId != expectedClusterId) {
                throw new ProtocolException(String.format(
                        Locale.ROOT, "the node belongs to cluster %016x, not %016x", clusterId, expectedClusterId));
            }
            reconnectDelayNs = 0;
            hasLoggedOn = true;
            nextAddressRequestNs = System.nanoTime();
        }

        @Override
        public void onSelected() {
            listener.onSelected();
        }

        @Override
        public void onStatus(NodeStatusDecoder status) {
            isLeader = status.isLeader() == Flag.TRUE;
            term = status.term();
            highestTerm = Math.max(highestTerm, term);
            contractVersion = Math.max(contractVersion, status.contractVersion());
            selectLeader();
            if (this == leader) {
                leaderSilenceNs = 0;
                listener.onLeaderPosition(status.eventPosition());
            }
        }

        @Override
        public void onMessage(UnsafeBuffer buffer, int offset, int length) throws IOException {
            if (Messages.getTemplateId(buffer, offset) == DirectoryDecoder.TEMPLATE_ID) {
                var directory =
                        new Directory(expectedClusterId, Messages.wrapDecoder(new DirectoryDecoder(), buffer, offset));
                addressBook.updateAddresses(directory);
                listener.onDirectory(directory, this == leader);
            } else if (this == leader) {
                leaderSilenceNs = 0;
                listener.onLeaderMessage(buffer, offset, length);
            }
        }
    }
}
