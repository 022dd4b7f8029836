package io.tidemark.workload.replay.driver;

import io.tidemark.client.core.ClientCore;
import io.tidemark.client.core.Directory;
import io.tidemark.client.flow.GrantedWindow;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.NameTable;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.util.BitSet;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates a tape's name indexes to a cluster's, and finds the group of each row. Immutable. */
final class TapeRoutes implements WindowedRows.Routes {
    /** The index of a name that the cluster does not know. */
    private static final int UNKNOWN = -1;

    private final Tape tape;
    private final int unroutableConnection;
    private final int[] accounts;
    private final int[] accountConnections;
    private final int[] accountMembers;
    private final int[] accountShardGroups;
    private final int[] members;
    private final int[] memberConnections;
    private final int[] contracts;
    private final int[] contractConnections;

    TapeRoutes(Tape tape, Directory directory) {
        this.tape = tape;
        GroupLayout layout = directory.getLayout();
        unroutableConnection = layout.getGroupCount();
        accounts = mapNames(tape.getAccountNames(), directory::findAccount, Directory.Account::index, UNKNOWN);
        accountConnections = mapNames(
                tape.getAccountNames(), directory::findAccount, Directory.Account::gateway, unroutableConnection);
        accountMembers = mapNames(
                tape.getAccountNames(),
                directory::findAccount,
                (Directory.Account account) -> account.member().index(),
                0);
        accountShardGroups = IntStream.of(accountMembers)
                .map(member -> layout.getShardGroup(layout.getOwnerShard(member)))
                .toArray();
        members = mapNames(tape.getMemberNames(), directory::findMember, Directory.Member::index, UNKNOWN);
        memberConnections = mapNames(
                tape.getMemberNames(),
                directory::findMember,
                (Directory.Member member) -> layout.getShardGroup(layout.getOwnerShard(member.index())),
                unroutableConnection);
        contracts = mapNames(tape.getContractNames(), directory::findContract, Directory.Contract::index, UNKNOWN);
        contractConnections = mapNames(
                tape.getContractNames(),
                directory::findContract,
                (Directory.Contract contract) -> layout.getEngineGroup(contract.engine()),
                unroutableConnection);
    }

    /** Returns the connection after the last group. It takes the rows whose unknown name leaves them without a group. */
    int getUnroutableConnection() {
        return unroutableConnection;
    }

    /** Returns the group that serves {@code row}, or {@link #getUnroutableConnection}. */
    int getConnection(int row) {
        return switch (tape.getAction(row)) {
            case NEW, CANCEL, REPLACE -> accountConnections[tape.getAccount(row)];
            case DEPOSIT, WITHDRAW -> memberConnections[tape.getMember(row)];
            case MARK -> contractConnections[tape.getContract(row)];
        };
    }

    /** Returns which of {@code clientCount} clients sends {@code row}. A client has every n-th member, and the first is also the operator. */
    int getClient(int row, int clientCount) {
        return switch (tape.getAction(row)) {
            case NEW, CANCEL, REPLACE -> accountMembers[tape.getAccount(row)] % clientCount;
            case DEPOSIT, WITHDRAW, MARK -> 0;
        };
    }

    Tape getTape() {
        return tape;
    }

    /** Returns the cluster's index of the member of an order request. */
    @Override
    public int getMember(int row) {
        return accountMembers[tape.getAccount(row)];
    }

    @Override
    public int getShardGroup(int row) {
        return accountShardGroups[tape.getAccount(row)];
    }

    /** A tape names the contract of a new order only. */
    @Override
    public int getEngineGroup(int row) {
        return tape.getAction(row) == Action.NEW
                ? contractConnections[tape.getContract(row)]
                : GrantedWindow.UNKNOWN_GROUP;
    }

    /** Returns the cluster's indexes of the accounts that the tape names. */
    BitSet listAccounts() {
        return IntStream.of(accounts)
                .filter(account -> account != UNKNOWN)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** Returns why a row in the unroutable connection is rejected. */
    Reason getUnroutableReason(int row) {
        return switch (tape.getAction(row)) {
            case NEW, CANCEL, REPLACE -> Reason.UNKNOWN_ACCOUNT;
            case DEPOSIT, WITHDRAW -> Reason.UNKNOWN_MEMBER;
            case MARK -> Reason.UNKNOWN_CONTRACT;
        };
    }

    /** Queues {@code row} for {@code group}, and returns the core's request id. */
    long sendRow(ClientCore core, int group, int row) {
        long id = tape.getOrderId(row);
        return switch (tape.getAction(row)) {
            case NEW ->
                core.sendOrder(
                        group,
                        accounts[tape.getAccount(row)],
                        id,
                        contracts[tape.getContract(row)],
                        tape.getSide(row),
                        tape.getEffect(row),
                        tape.getQuantity(row),
                        tape.getPrice(row),
                        tape.getTimeInForce(row));
            case CANCEL -> core.sendCancel(group, accounts[tape.getAccount(row)], id);
            case REPLACE ->
                core.sendReplace(group, accounts[tape.getAccount(row)], id, tape.getQuantity(row), tape.getPrice(row));
            case DEPOSIT ->
                core.sendTransfer(
                        group, TransferType.DEPOSIT, members[tape.getMember(row)], id, tape.getAmountCents(row));
            case WITHDRAW ->
                core.sendTransfer(
                        group, TransferType.WITHDRAW, members[tape.getMember(row)], id, tape.getAmountCents(row));
            case MARK ->
                core.sendMark(
                        group, contracts[tape.getContract(row)], tape.getPrice(row), /* allowOutsideLimits= */ true);
        };
    }

    private static <T> int[] mapNames(
            NameTable names, Function<String, @Nullable T> lookup, ToIntFunction<T> property, int unknownValue) {
        int[] values = new int[names.size()];
        for (int index = 0; index < values.length; index++) {
            T entry = lookup.apply(names.getName(index));
            values[index] = entry == null ? unknownValue : property.applyAsInt(entry);
        }
        return values;
    }
}
