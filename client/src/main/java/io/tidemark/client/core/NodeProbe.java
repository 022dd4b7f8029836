package io.tidemark.client.core;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.DirectoryDecoder;
import io.tidemark.protocol.wire.DirectoryRequestEncoder;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.HandoverRequestEncoder;
import io.tidemark.protocol.wire.NodeStatusDecoder;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Blocking queries of individual nodes, all in parallel, so that a paused node costs one timeout. Not thread-safe. */
public final class NodeProbe implements Closeable {
    /** A large cluster has hundreds of replicas, and all members may be connecting at once. */
    private static final int SEED_BATCH_SIZE = 4 * Directory.REPLICA_COUNT;

    private final ClientConfig config;
    private final Selector selector = Selector.open();
    private final List<ProbedNode> nodes;
    private @Nullable Directory directory;

    public NodeProbe(ClientConfig config, List<Endpoint> endpoints) throws IOException {
        this.config = config;
        nodes = endpoints.stream().map(ProbedNode::new).toList();
    }

    /** Returns the directory of the first seed that answers. */
    public static Directory fetchDirectory(ClientConfig config) throws IOException {
        return fetchDirectory(config, /* omitsAccounts= */ false);
    }

    /** If no seed can check the token, asks the other groups that a seed has named. */
    public static Directory fetchDirectory(ClientConfig config, boolean omitsAccounts) throws IOException {
        try {
            return fetchDirectory(config, config.seeds(), status -> true, omitsAccounts);
        } catch (SessionRefusedException refusal) {
            List<Endpoint> seeds = refusal.listAlternateSeeds();
            long deadlineNs = System.nanoTime() + config.requestTimeout().toNanos();
            for (int first = 0; first < seeds.size() && System.nanoTime() - deadlineNs < 0; first += SEED_BATCH_SIZE) {
                List<Endpoint> batch = seeds.subList(first, Math.min(seeds.size(), first + SEED_BATCH_SIZE));
                try {
                    return fetchDirectory(config, batch, status -> true, omitsAccounts);
                } catch (SessionRefusedException | ConnectException error) {
                    if (error instanceof SessionRefusedException other
                            && other.getErrorCode() != ErrorCode.LIMIT_EXCEEDED) {
                        throw other;
                    }
                    refusal.addSuppressed(error);
                }
            }
            throw refusal;
        }
    }

    /** Returns the directory of the first of {@code endpoints} whose status satisfies {@code isEligible}. */
    public static Directory fetchDirectory(
            ClientConfig config, List<Endpoint> endpoints, Predicate<NodeStatus> isEligible, boolean omitsAccounts)
            throws IOException {
        try (NodeProbe probe = new NodeProbe(config, endpoints)) {
            return probe.requestDirectory(isEligible, omitsAccounts);
        }
    }

    /** Returns the status of each node, which is empty if it refuses the connection or does not answer in time. */
    public List<Optional<NodeStatus>> queryStatuses(Duration timeout) throws IOException {
        return queryStatusesUntil(timeout, statuses -> false);
    }

    /**
     * Returns the status of each group's leader, by group, without waiting for the followers. The probe's endpoints
     * must be all nodes, in order.
     */
    public Map<Integer, NodeStatus> queryLeaders(Duration timeout) throws IOException {
        int groupCount = nodes.size() / Directory.REPLICA_COUNT;
        return selectLeaders(
                queryStatusesUntil(timeout, statuses -> selectLeaders(statuses).size() == groupCount));
    }

    /** Of the statuses of all nodes, returns for each group the one that claims to lead in the highest term. */
    public static Map<Integer, NodeStatus> selectLeaders(List<Optional<NodeStatus>> statuses) {
        Map<Integer, NodeStatus> leaders = new HashMap<>();
        for (int node = 0; node < statuses.size(); node++) {
            int group = node / Directory.REPLICA_COUNT;
            statuses.get(node)
                    .filter(NodeStatus::isLeader)
                    .ifPresent(status -> leaders.merge(
                            group, status, (first, second) -> first.term() > second.term() ? first : second));
        }
        return leaders;
    }

    /** Also returns as soon as the statuses received so far satisfy {@code isSufficient}. */
    public List<Optional<NodeStatus>> queryStatusesUntil(
            Duration timeout, Predicate<List<Optional<NodeStatus>>> isSufficient) throws IOException {
        NodeConnection.pollAll(selector, 0);
        nodes.forEach(ProbedNode::requestStatus);
        pollUntil(timeout, () -> nodes.stream().noneMatch(ProbedNode::isPending) || isSufficient.test(listStatuses()));
        return listStatuses();
    }

    /** Returns the error with which the node at {@code index} has refused the latest logon, if it has. */
    public Optional<SessionRefusedException> findRefusal(int index) {
        return nodes.get(index).connection.getFailure() instanceof SessionRefusedException refusal
                ? Optional.of(refusal)
                : Optional.empty();
    }

    /** Asks the node at {@code index} to pass leadership to a follower, and returns whether it no longer leads. */
    public boolean requestHandover(int index, Duration timeout) throws IOException {
        ProbedNode node = nodes.get(index);
        node.requestStatus();
        node.connection.sendNow(Messages.encode(new HandoverRequestEncoder(), request -> {}));
        BooleanSupplier isFollower = () -> node.status != null && !node.status.isLeader();
        pollUntil(timeout, () -> isFollower.getAsBoolean() || !node.connection.isOpen());
        return isFollower.getAsBoolean();
    }

    @Override
    public void close() throws IOException {
        nodes.forEach(node -> node.connection.close());
        selector.close();
    }

    /** A directory can take megabytes, so one node is asked at a time, and a further one after each second. */
    private Directory requestDirectory(Predicate<NodeStatus> isEligible, boolean omitsAccounts) throws IOException {
        long deadlineNs = System.nanoTime() + config.requestTimeout().toNanos();
        nodes.forEach(ProbedNode::requestStatus);
        List<ProbedNode> unqueriedNodes = new ArrayList<>(nodes);
        while (directory == null
                && System.nanoTime() - deadlineNs < 0
                && nodes.stream().anyMatch(node -> node.connection.isOpen())) {
            ProbedNode source = unqueriedNodes.stream()
                    .filter(node -> node.status != null && isEligible.test(node.status))
                    .findFirst()
                    .orElse(null);
            if (source == null) {
                pollOnce();
            } else {
                unqueriedNodes.remove(source);
                source.connection.sendNow(Messages.encode(
                        new DirectoryRequestEncoder(),
                        request -> request.omitAccounts(Messages.toFlag(omitsAccounts))));
                pollUntil(Duration.ofSeconds(1), () -> directory != null || !source.connection.isOpen());
            }
        }
        if (directory == null) {
            throw createUnreachableError();
        }
        return directory;
    }

    private IOException createUnreachableError() {
        for (ProbedNode node : nodes) {
            if (node.connection.getFailure() instanceof SessionRefusedException refusal) {
                return refusal;
            }
        }
        return new ConnectException("cannot reach the cluster ("
                + nodes.stream()
                        .limit(Directory.REPLICA_COUNT)
                        .map(node -> node.connection.describeState())
                        .collect(Collectors.joining("; "))
                + ")");
    }

    private List<Optional<NodeStatus>> listStatuses() {
        return nodes.stream().map(node -> Optional.ofNullable(node.status)).toList();
    }

    private void pollUntil(Duration timeout, BooleanSupplier condition) throws IOException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean() && System.nanoTime() - deadlineNs < 0) {
            pollOnce();
        }
    }

    private void pollOnce() throws IOException {
        if (Thread.currentThread().isInterrupted()) {
            throw new InterruptedIOException("interrupted while waiting for a node");
        }
        NodeConnection.pollAll(selector, 10);
        long nowNs = System.nanoTime();
        nodes.stream().filter(node -> node.connection.isOpen()).forEach(node -> node.connection.runTimers(nowNs));
    }

    private final class ProbedNode implements NodeConnection.Listener {
        final NodeConnection connection;

        @Nullable
        NodeStatus status;

        long clusterId;

        ProbedNode(Endpoint endpoint) {
            connection = new NodeConnection(endpoint, this);
        }

        boolean isPending() {
            return status == null && connection.isOpen();
        }

        void requestStatus() {
            status = null;
            if (connection.isOpen()) {
                connection.sendHeartbeat();
            } else {
                connection.open(config, selector, System.nanoTime());
            }
        }

        @Override
        public void onLogon(long clusterId) {
            this.clusterId = clusterId;
        }

        @Override
        public void onStatus(NodeStatusDecoder message) {
            status = NodeStatus.decode(message);
        }

        @Override
        public void onMessage(UnsafeBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == DirectoryDecoder.TEMPLATE_ID) {
                directory = new Directory(clusterId, Messages.wrapDecoder(new DirectoryDecoder(), buffer, offset));
            }
        }
    }
}
