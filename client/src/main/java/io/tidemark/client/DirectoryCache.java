package io.tidemark.client;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.core.NodeStatus;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves names, and reloads the directory on a miss, since contracts, members and accounts can be added. Thread-safe. */
final class DirectoryCache {
    private static final int MAX_PROBED_GATEWAY_COUNT = 4;

    private final ClientConfig config;
    private final boolean omitsAccounts;
    private volatile Directory directory;

    DirectoryCache(ClientConfig config, boolean omitsAccounts) throws IOException {
        this.config = config;
        this.omitsAccounts = omitsAccounts;
        directory = NodeProbe.fetchDirectory(config, omitsAccounts);
    }

    Directory getDirectory() {
        return directory;
    }

    Directory.Contract resolveContract(String name) {
        return requireKnown(findOrReload(current -> current.findContract(name)), "contract", name);
    }

    Directory.Member resolveMember(String name) {
        return requireKnown(findOrReload(current -> current.findMember(name)), "member", name);
    }

    Directory.Account resolveAccount(String name) {
        return requireKnown(findOrReload(current -> current.findAccount(name)), "account", name);
    }

    /** Takes over the addresses of {@code reloaded}, and whatever it adds. */
    synchronized void addDirectory(Directory reloaded) {
        directory = directory.withNamesOf(reloaded).withNewerContracts(reloaded).withNodes(reloaded.getNodes());
    }

    synchronized void addAccounts(Collection<Directory.Account> accounts) {
        directory = directory.withAccounts(accounts);
    }

    /** Loads the contracts from a replica of shard 0 that has reached {@code minVersion}. It applies every change before any other group. */
    void reloadContracts(long minVersion) throws IOException {
        reloadDirectory(status -> status.contractVersion() >= minVersion, /* omitsAccounts= */ true);
    }

    private void reloadDirectory(Predicate<NodeStatus> isEligible, boolean omitsAccounts) throws IOException {
        int group = directory.getLayout().getShardGroup(LedgerRequest.AUTHORITY_SHARD);
        Set<Endpoint> endpoints = new LinkedHashSet<>(directory.getReplicas(group));
        // The eligible replica may have moved to another host, whose address the others know.
        endpoints.addAll(fetchAddresses(List.copyOf(endpoints)).getReplicas(group));
        addDirectory(NodeProbe.fetchDirectory(config, List.copyOf(endpoints), isEligible, omitsAccounts));
    }

    /** A member's client has no connection to the shard, so all of {@code replicas} may have moved unnoticed. Gateway 0 is tracked. */
    private Directory fetchAddresses(List<Endpoint> replicas) throws IOException {
        try {
            return NodeProbe.fetchDirectory(config, replicas, status -> true, /* omitsAccounts= */ true);
        } catch (ConnectException unreachable) {
            List<Endpoint> others = Stream.concat(directory.getReplicas(0).stream(), config.seeds().stream())
                    .distinct()
                    .filter(endpoint -> !replicas.contains(endpoint))
                    .toList();
            try {
                Directory current = NodeProbe.fetchDirectory(config, others, status -> true, /* omitsAccounts= */ true);
                if (!current.getNodes().containsAll(replicas)) {
                    return current;
                }
            } catch (IOException error) {
                unreachable.addSuppressed(error);
            }
            throw unreachable;
        }
    }

    private <T> @Nullable T findOrReload(Function<Directory, @Nullable T> lookup) {
        T entry = lookup.apply(directory);
        if (entry != null) {
            return entry;
        }
        try {
            reloadDirectory(NodeStatus::isLeader, omitsAccounts);
            return lookup.apply(directory);
        } catch (IOException shardError) {
            return findAtGateways(lookup, shardError);
        }
    }

    /** A gateway has the names of all completed changes. Only shard 0 can tell that a name does not exist. */
    private <T> T findAtGateways(Function<Directory, @Nullable T> lookup, IOException shardError) {
        List<Endpoint> endpoints = IntStream.concat(
                        directory.listAccounts().stream().mapToInt(Directory.Account::gateway), IntStream.of(0))
                .distinct()
                .limit(MAX_PROBED_GATEWAY_COUNT)
                .mapToObj(directory::getReplicas)
                .flatMap(List::stream)
                .toList();
        try {
            addDirectory(NodeProbe.fetchDirectory(config, endpoints, NodeStatus::isLeader, omitsAccounts));
        } catch (IOException error) {
            shardError.addSuppressed(error);
        }
        T entry = lookup.apply(directory);
        if (entry == null) {
            throw new UncheckedIOException(shardError);
        }
        return entry;
    }

    private static <T> T requireKnown(@Nullable T entry, String field, String name) {
        if (entry == null) {
            throw new InvalidInputException("unknown " + field + " " + Decimals.quote(name));
        }
        return entry;
    }
}
