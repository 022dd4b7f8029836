package io.tidemark.client;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.core.NodeStatus;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Resolves names, and reloads the directory on a miss, since contracts, members and accounts can be added. Thread-safe. */
final class DirectoryCache {
    private final ClientConfig config;
    private final boolean omitsAccounts;
    private volatile Directory directory;

    DirectoryCache(ClientConfig config, boolean omitsAccounts) throws IOException {
        this.config = config;
        this.omitsAccounts = omitsAccounts;
        directory = NodeProbe.fetchDirectory(config, config.seeds(), status -> true, omitsAccounts);
    }

    Directory getDirectory() {
        return directory;
    }

    Directory.Contract resolveContract(String name) {
        return requireKnown(findOrReload(getAuthorityGroup(), current -> current.findContract(name)), "contract", name);
    }

    Directory.Member resolveMember(String name) {
        return requireKnown(findOrReload(getAuthorityGroup(), current -> current.findMember(name)), "member", name);
    }

    Directory.Account resolveAccount(String name) {
        return requireKnown(findOrReload(getAuthorityGroup(), current -> current.findAccount(name)), "account", name);
    }

    /** Resolves an index that {@code gateway} has sent. */
    Directory.Account resolveAccount(int gateway, int index) {
        return Objects.requireNonNull(findOrReload(gateway, current -> current.findAccount(index)));
    }

    /** Resolves an index that {@code gateway} has sent. */
    String getContractName(int gateway, int index) {
        return Objects.requireNonNull(findOrReload(
                        gateway,
                        current -> index < current.getContracts().size()
                                ? current.getContracts().get(index)
                                : null))
                .name();
    }

    /** Loads the contracts from a replica of shard 0 that has reached {@code minVersion}. It applies every change before any other group. */
    void reloadContracts(long minVersion) throws IOException {
        Directory reloaded = NodeProbe.fetchDirectory(
                config,
                directory.getReplicas(getAuthorityGroup()),
                status -> status.contractVersion() >= minVersion,
                /* omitsAccounts= */ true);
        synchronized (this) {
            directory = directory.withNewerContracts(reloaded);
        }
    }

    private int getAuthorityGroup() {
        return directory.getLayout().getShardGroup(LedgerRequest.AUTHORITY_SHARD);
    }

    private <T> @Nullable T findOrReload(int sourceGroup, Function<Directory, @Nullable T> lookup) {
        T entry = lookup.apply(directory);
        if (entry != null) {
            return entry;
        }
        try {
            Directory reloaded = NodeProbe.fetchDirectory(
                    config, directory.getReplicas(sourceGroup), NodeStatus::isLeader, omitsAccounts);
            synchronized (this) {
                directory = reloaded.withNewerContracts(directory);
            }
            return lookup.apply(reloaded);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static <T> T requireKnown(@Nullable T entry, String field, String name) {
        if (entry == null) {
            throw new InvalidInputException("unknown " + field + " " + Decimals.quote(name));
        }
        return entry;
    }
}
