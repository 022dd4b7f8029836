package io.tidemark.workload.replay.driver;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.ClientCore;
import io.tidemark.client.core.CoreListener;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A Tidemark cluster as the target of a replay. Each group is a connection. */
public final class ClusterTarget implements ReplayTarget {
    private final Directory directory;
    private final ClientConfig operatorConfig;
    private final Map<Integer, ClientConfig> gatewayConfigs = new HashMap<>();
    private final TapeRoutes routes;
    private final int maxRowCount;
    private final boolean awaitsFills;
    private final int clientIndex;
    private final int clientCount;
    private final int[] rowCountsByConnection;
    private final BitSet knownAccounts = new BitSet();
    private volatile Map<Integer, Long> finalEventPositions = Map.of();

    /** Plays the first {@code maxRowCount} rows: orders with {@code memberTokens}, and the rest as the operator. */
    public ClusterTarget(
            Tape tape,
            int maxRowCount,
            Directory directory,
            ClientConfig operatorConfig,
            Map<String, String> memberTokens,
            boolean awaitsFills) {
        this(tape, maxRowCount, directory, operatorConfig, memberTokens, awaitsFills, 0, 1);
    }

    private ClusterTarget(
            Tape tape,
            int maxRowCount,
            Directory directory,
            ClientConfig operatorConfig,
            Map<String, String> memberTokens,
            boolean awaitsFills,
            int clientIndex,
            int clientCount) {
        this.clientIndex = clientIndex;
        this.clientCount = clientCount;
        this.awaitsFills = awaitsFills;
        this.directory = directory;
        this.operatorConfig = operatorConfig;
        this.maxRowCount = maxRowCount;
        routes = new TapeRoutes(tape, directory);
        rowCountsByConnection = ConnectionPlan.countRowsByConnection(tape, this);
        directory.listAccounts().forEach(account -> knownAccounts.set(account.index()));
        selectTokens(memberTokens)
                .forEach((gateway, tokens) ->
                        gatewayConfigs.put(gateway, operatorConfig.withTokens(List.copyOf(tokens))));
    }

    /** Returns a target for the whole tape that divides the members among {@code clientCount} clients, each with its own connections. */
    public static ReplayTarget createClients(
            Tape tape,
            Directory directory,
            ClientConfig operatorConfig,
            Map<String, String> memberTokens,
            int clientCount) {
        List<ClusterTarget> clients = IntStream.range(0, clientCount)
                .mapToObj(index -> new ClusterTarget(
                        tape,
                        tape.getRowCount(),
                        directory,
                        operatorConfig,
                        memberTokens,
                        /* awaitsFills= */ true,
                        index,
                        clientCount))
                .toList();
        TapeRoutes routes = clients.get(0).routes;
        return clientCount == 1 ? clients.get(0) : new SplitTarget(clients, row -> routes.getClient(row, clientCount));
    }

    @Override
    public int getConnectionCount() {
        return routes.getUnroutableConnection() + 1;
    }

    /** A packet holds several requests, because one connection carries all of a gateway's. */
    @Override
    public int getRequestsPerSecondPerThread() {
        return 350_000;
    }

    @Override
    public int getConnection(int row) {
        return row < maxRowCount && (clientCount == 1 || routes.getClient(row, clientCount) == clientIndex)
                ? routes.getConnection(row)
                : NO_CONNECTION;
    }

    @Override
    public Driver openDriver(int[] connections, Listener listener) throws IOException {
        int[] groups = IntStream.of(connections)
                .filter(connection -> connection != routes.getUnroutableConnection())
                .filter(group -> rowCountsByConnection[group] > 0 || gatewayConfigs.containsKey(group))
                .toArray();
        var driver = new ClusterDriver(this, routes, groups, (BitSet) knownAccounts.clone(), listener);
        driver.awaitSessions();
        return driver;
    }

    @Override
    public void awaitQuiescence() throws IOException {
        if (awaitsFills) {
            finalEventPositions = Quiescence.awaitEventPositions(operatorConfig, directory);
        }
    }

    ClientCore createCore(CoreListener listener) throws IOException {
        return new ClientCore(
                group -> gatewayConfigs.getOrDefault(group, operatorConfig),
                SessionOptions.TRADING,
                directory,
                listener);
    }

    int getRowCount(int connection) {
        return rowCountsByConnection[connection];
    }

    long getFinalEventPosition(int group) {
        return finalEventPositions.getOrDefault(group, 0L);
    }

    /**
     * Returns the tokens for each gateway: those of the tape's members, and then of as many others as a logon takes,
     * because their resting orders may be the other side of a fill.
     */
    private Map<Integer, Set<String>> selectTokens(Map<String, String> memberTokens) {
        BitSet tapeAccounts = routes.listAccounts();
        List<Directory.Account> accounts = new ArrayList<>(directory.listAccounts());
        accounts.removeIf(account -> account.member().index() % clientCount != clientIndex);
        accounts.sort(Comparator.comparing(account -> !tapeAccounts.get(account.index())));
        Map<Integer, Set<String>> tokensByGateway = new HashMap<>();
        for (Directory.Account account : accounts) {
            boolean isRequired = tapeAccounts.get(account.index());
            String token = memberTokens.get(account.member().name());
            if (token != null) {
                Set<String> tokens = tokensByGateway.computeIfAbsent(account.gateway(), gateway -> new HashSet<>());
                if (isRequired || tokens.size() < SessionProtocol.MAX_TOKEN_COUNT) {
                    tokens.add(token);
                }
            } else if (isRequired) {
                throw new InvalidInputException("the credentials have no token for member "
                        + account.member().name() + ", whose account " + account.name() + " is on the tape");
            }
        }
        return tokensByGateway;
    }
}
