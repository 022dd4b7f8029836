package io.tidemark.client.core;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.ContractStatus;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.DirectoryDecoder;
import io.tidemark.protocol.wire.Flag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The cluster's addresses, and the names and indexes that the logged-on users may see. Immutable. */
public final class Directory {
    static final int REPLICA_COUNT = 3;

    /** Prices are in units of 10<sup>-9</sup>. */
    public record Contract(
            int index,
            String name,
            int engine,
            long tickSize,
            long lowerLimit,
            long upperLimit,
            ContractStatus status) {}

    public record Member(int index, String name) {}

    /**
     * An account and its current gateway.
     *
     * @param moveCount how often the account has changed its gateway
     * @param firstSequence events below it are of a gateway that was lost, and a snapshot has replaced them
     */
    public record Account(int index, String name, Member member, int gateway, int moveCount, long firstSequence) {}

    private final long clusterId;
    private final long contractVersion;
    private final GroupLayout layout;
    private final List<Endpoint> nodes;
    private final List<Endpoint> announcedNodes;
    private final List<Contract> contracts;
    private final Map<String, Contract> contractsByName;
    private final Map<String, Member> membersByName;
    private final Map<String, Account> accountsByName;
    private final Int2ObjectHashMap<Account> accountsByIndex;

    Directory(long clusterId, DirectoryDecoder message) {
        this.clusterId = clusterId;
        contractVersion = message.contractVersion();
        layout = new GroupLayout(message.gatewayCount(), message.engineCount(), message.shardCount());
        nodes = new ArrayList<>();
        announcedNodes = nodes;
        contracts = new ArrayList<>();
        contractsByName = new HashMap<>();
        membersByName = new LinkedHashMap<>();
        accountsByName = new LinkedHashMap<>();
        accountsByIndex = new Int2ObjectHashMap<>();
        for (var row : message.nodes()) {
            nodes.add(new Endpoint(row.host(), row.port()));
        }
        for (var row : message.contracts()) {
            ContractStatus unexpiredStatus = row.halted() == Flag.TRUE ? ContractStatus.HALTED : ContractStatus.OPEN;
            ContractStatus status = row.expired() == Flag.TRUE ? ContractStatus.EXPIRED : unexpiredStatus;
            Contract contract = new Contract(
                    contracts.size(),
                    row.name(),
                    row.engine(),
                    row.tickSize(),
                    row.lowerLimit(),
                    row.upperLimit(),
                    status);
            contracts.add(contract);
            contractsByName.put(contract.name(), contract);
        }
        Map<Integer, Member> membersByIndex = new HashMap<>();
        for (var row : message.members()) {
            Member member = new Member(row.member(), row.name());
            membersByIndex.put(member.index(), member);
            membersByName.put(member.name(), member);
        }
        for (var row : message.accounts()) {
            Member member = Objects.requireNonNull(membersByIndex.get(row.member()));
            Account account = new Account(
                    row.account(),
                    row.name(),
                    member,
                    row.gateway(),
                    Math.max(0, row.moveCount()),
                    Math.max(0, row.firstSequence()));
            accountsByIndex.put(account.index(), account);
            accountsByName.put(account.name(), account);
        }
    }

    private Directory(Directory source, Map<String, Member> members, Collection<Account> accounts) {
        clusterId = source.clusterId;
        layout = source.layout;
        nodes = source.nodes;
        announcedNodes = source.announcedNodes;
        contractVersion = source.contractVersion;
        contracts = source.contracts;
        contractsByName = source.contractsByName;
        membersByName = new LinkedHashMap<>(source.membersByName);
        membersByName.putAll(members);
        accountsByName = new LinkedHashMap<>(source.accountsByName);
        accounts.forEach(account ->
                accountsByName.compute(account.name(), (name, known) -> isNewer(account, known) ? account : known));
        accountsByIndex = new Int2ObjectHashMap<>();
        accountsByName.values().forEach(account -> accountsByIndex.put(account.index(), account));
    }

    private Directory(Directory source, List<Endpoint> nodes, Directory contractSource) {
        this.nodes = List.copyOf(nodes);
        announcedNodes = source.announcedNodes;
        clusterId = source.clusterId;
        layout = source.layout;
        contractVersion = contractSource.contractVersion;
        contracts = contractSource.contracts;
        contractsByName = contractSource.contractsByName;
        membersByName = source.membersByName;
        accountsByName = source.accountsByName;
        accountsByIndex = source.accountsByIndex;
    }

    /** Returns a copy that reaches the nodes at other addresses, such as those of a proxy. */
    public Directory withNodes(List<Endpoint> addresses) {
        if (addresses.size() != nodes.size()) {
            throw new IllegalArgumentException("expected " + nodes.size() + " addresses, got " + addresses.size());
        }
        return new Directory(this, addresses, this);
    }

    /** Returns a copy with the contracts of {@code other} if those are newer. It never drops a contract. */
    public Directory withNewerContracts(Directory other) {
        int order = Integer.compare(other.contracts.size(), contracts.size());
        return order > 0 || (order == 0 && other.contractVersion > contractVersion)
                ? new Directory(this, nodes, other)
                : this;
    }

    /** Returns a directory with the members and accounts of both. A name keeps its index, but a user can lose an account and gain another. */
    public Directory withNamesOf(Directory other) {
        return membersByName.keySet().containsAll(other.membersByName.keySet())
                ? withAccounts(other.accountsByName.values())
                : new Directory(this, other.membersByName, other.accountsByName.values());
    }

    /** Returns a directory with those of {@code accounts} that are new, or have moved since. */
    public Directory withAccounts(Collection<Account> accounts) {
        return accounts.stream().anyMatch(account -> isNewer(account, findAccount(account.name())))
                ? new Directory(this, Map.of(), accounts)
                : this;
    }

    private static boolean isNewer(Account account, @Nullable Account known) {
        return known == null || account.moveCount() > known.moveCount();
    }

    /** Rises with each listing, expiry, halt and change of price limits. */
    public long getContractVersion() {
        return contractVersion;
    }

    public long getClusterId() {
        return clusterId;
    }

    public GroupLayout getLayout() {
        return layout;
    }

    /** Returns three addresses for each group, in group order. */
    public List<Endpoint> getNodes() {
        return Collections.unmodifiableList(nodes);
    }

    /** Returns the addresses from before any {@link #withNodes}. */
    List<Endpoint> getAnnouncedNodes() {
        return announcedNodes;
    }

    public List<Endpoint> getReplicas(int group) {
        return getNodes().subList(group * REPLICA_COUNT, (group + 1) * REPLICA_COUNT);
    }

    /** Returns the contracts in index order. */
    public List<Contract> getContracts() {
        return Collections.unmodifiableList(contracts);
    }

    public List<Member> listMembers() {
        return List.copyOf(membersByName.values());
    }

    public List<Account> listAccounts() {
        return List.copyOf(accountsByName.values());
    }

    public @Nullable Contract findContract(String name) {
        return contractsByName.get(name);
    }

    public @Nullable Member findMember(String name) {
        return membersByName.get(name);
    }

    public @Nullable Account findAccount(String name) {
        return accountsByName.get(name);
    }

    public @Nullable Account findAccount(int index) {
        return accountsByIndex.get(index);
    }
}
