package io.tidemark.ledger.change;

import io.tidemark.ledger.lease.GrantedLeases;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.AccountReleasedDecoder;
import io.tidemark.protocol.wire.RegroupingStatusDecoder;
import io.tidemark.protocol.wire.ReleaseAccountEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.limits.AccountLimitStore;
import io.tidemark.reference.limits.LimitLevels;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Handover;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Shard 0's part in moving accounts to another gateway. No credit moves.
 *
 * <ol>
 *   <li>The target releases what it has left of an earlier stay of the accounts, and a probe passes all engines and shards. If that times
 *       out, the command is rejected, and the accounts have not been disturbed.
 *   <li>The source blocks the accounts, ends their orders, and sends each one's {@link Handover}. A lost source is not awaited: its orders
 *       are fenced, and it gets the block before its next lease.
 *   <li>A second probe reaches every shard behind the accounts' last fills. For a lost source, the engines report the last order ids.
 *   <li>{@code SetAccountGateway} is rolled out. The members' shards send the positions, with which the target activates the accounts.
 * </ol>
 */
final class AccountMoves {
    /** Covers a failover of each awaited group. */
    private static final long PREPARATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** An account cannot trade until its whole batch has moved, and a gateway releases or activates a batch in one entry. */
    private static final int MAX_BATCH_SIZE = 500;

    private final Shard shard;
    private final GrantedLeases leases;
    private final Regroupings probes;
    private final ChangeLog changeLog;
    private final Map<Long, Move> movesByNumber = new TreeMap<>();

    /** By gateway, the highest range of the sequence numbers and FIX ids that a move has brought there. */
    private final Map<Integer, Integer> rangesByGateway = new TreeMap<>();

    private long moveCount;

    AccountMoves(Shard shard, GrantedLeases leases, Regroupings probes, ChangeLog changeLog) {
        this.shard = shard;
        this.leases = leases;
        this.probes = probes;
        this.changeLog = changeLog;
    }

    /**
     * Starts the move, or joins the same one in progress. Throws an {@link InvalidInputException} if it cannot start now.
     *
     * @param accountCheck throws if another kind of command uses the account
     */
    void startMove(String key, Command.MoveCommand command, IntConsumer accountCheck) {
        ReferenceData data = shard.getReferenceData();
        int target = command.gateway();
        Bounds.checkRange("gateway", target, 0, data.getGatewayCount() - 1L);
        var accounts = new BitSet();
        int source = selectAccounts(command, accounts);
        for (Move move : movesByNumber.values()) {
            boolean isSameMove = accounts.isEmpty()
                    ? move.source == source
                    : accounts.stream().allMatch(move::includesAccount);
            if (isSameMove && move.target == target) {
                move.keys.add(key);
                return;
            }
        }
        accounts.stream().forEach(this::checkIsNotMoving);
        if (accounts.isEmpty() || source == target) {
            changeLog.completeCommand(key, accounts.isEmpty() ? "it has no account" : "it is already there");
            return;
        }
        accounts.stream().forEach(accountCheck);
        startBatch(source, target, accounts).keys.add(key);
    }

    void checkIsNotMoving(int account) {
        for (Move move : movesByNumber.values()) {
            if (account >= 0 && move.includesAccount(account)) {
                throw new InvalidInputException("account '"
                        + shard.getReferenceData().getAccountName(account) + "' is moving to gateway " + move.target);
            }
        }
    }

    /** A lost gateway responds for a move that has ended. */
    void onReleased(AccountReleasedDecoder message) {
        Move move = movesByNumber.get(message.moveNumber());
        if (move == null || move.step == Move.Step.ROLLOUT) {
            return;
        }
        move.awaitedAccounts.clear(message.account());
        if (message.group() == move.source) {
            move.handovers.put(
                    message.account(),
                    new Handover(
                            message.eventPosition(),
                            message.lastSequence(),
                            message.lastOrderId(),
                            message.previousDayOrderId(),
                            message.lastFixId()));
        } else if (message.group() != move.target) {
            move.engineOrderIds.merge(message.account(), message.lastOrderId(), Math::max);
        }
    }

    /** A handover may precede the numbers that the recovery skips, so its account continues as if the source were lost. */
    void onRecovery() {
        movesByNumber.values().forEach(move -> move.isRecovered = true);
    }

    void onProbeStatus(RegroupingStatusDecoder status) {
        for (Move move : movesByNumber.values()) {
            move.awaitedProbeCount -= move.probeNumber == status.probeNumber() ? 1 : 0;
        }
    }

    /** Passes the key and the updates of each rollout that is due to {@code starter}. */
    void advanceMoves(BiConsumer<String, List<ReferenceUpdate.SetAccountGateway>> starter) {
        if (movesByNumber.isEmpty()) {
            return;
        }
        for (Move move : List.copyOf(movesByNumber.values())) {
            if (move.step == Move.Step.PREPARATION) {
                checkPreparation(move);
            } else if (move.step == Move.Step.ORDERS
                    && (move.awaitedAccounts.isEmpty() || leases.isLost(move.source))) {
                move.step = Move.Step.FILLS;
                shard.layout.listGroups(Role.ENGINE).forEach(engine -> sendRelease(move, move.awaitedAccounts, engine));
                sendProbe(move);
            } else if (move.step == Move.Step.FILLS && move.awaitedProbeCount == 0) {
                move.step = Move.Step.ROLLOUT;
                sendLimits(move);
                starter.accept(move.keys.get(0), createUpdates(move));
            }
        }
    }

    /** Follows the rollout of the command {@code key}. Returns false if that is no move. */
    boolean tryComplete(String key, String remark) {
        Move move = findMove(key);
        if (move == null) {
            return false;
        }
        movesByNumber.remove(move.number);
        int count = move.movedCount + move.accounts.cardinality();
        boolean isSourceLost = move.isSourceLost || move.handovers.size() < move.accounts.cardinality();
        if (!move.remainingAccounts.isEmpty()) {
            Move next = startBatch(move.source, move.target, move.remainingAccounts);
            next.keys.addAll(move.keys);
            next.movedCount = count;
            next.isSourceLost = isSourceLost;
            return true;
        }
        String result = count + (count == 1 ? " account" : " accounts") + " from " + (isSourceLost ? "the lost " : "")
                + shard.layout.getGroupName(move.source);
        for (String commandKey : move.keys) {
            changeLog.addRemark(commandKey, result);
            changeLog.completeCommand(commandKey, remark);
        }
        return true;
    }

    /** Returns null if the command {@code key} is no move. */
    @Nullable
    String describeProgress(String key) {
        Move move = findMove(key);
        return move == null
                ? null
                : (move.movedCount == 0 ? "" : move.movedCount + " accounts have moved; ") + "waiting for "
                        + move.step.description;
    }

    boolean hasMoves() {
        return !movesByNumber.isEmpty();
    }

    /** Returns the number of moves that have no rollout yet. */
    int getCount() {
        return (int) movesByNumber.values().stream()
                .filter(move -> move.step != Move.Step.ROLLOUT)
                .count();
    }

    long getNextDeadlineNs() {
        return movesByNumber.isEmpty()
                ? StateMachine.NO_DEADLINE
                : movesByNumber.values().stream()
                        .filter(move -> move.step == Move.Step.PREPARATION)
                        .mapToLong(move -> move.preparationDeadlineNs)
                        .min()
                        .orElse(StateMachine.NO_DEADLINE);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(moveCount);
        Snapshots.writeEach(output, movesByNumber.values(), move -> move.writeSnapshot(output));
        Snapshots.writeEach(output, rangesByGateway.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeInt(entry.getValue());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        moveCount = input.readLong();
        Snapshots.readEach(input, () -> {
            Move move = Move.readSnapshot(input);
            movesByNumber.put(move.number, move);
        });
        Snapshots.readEach(input, () -> rangesByGateway.put(input.readInt(), input.readInt()));
    }

    /** Adds the command's accounts to {@code accounts}, and returns their gateway. */
    private int selectAccounts(Command.MoveCommand command, BitSet accounts) {
        ReferenceData data = shard.getReferenceData();
        if (command instanceof Command.MoveAccount move) {
            int account = data.requireAccount(move.account());
            accounts.set(account);
            return data.getAccountGateway(account);
        }
        int source = ((Command.MoveAllAccounts) command).sourceGateway();
        Bounds.checkRange("source_gateway", source, 0, data.getGatewayCount() - 1L);
        if (source == command.gateway()) {
            throw new InvalidInputException("source_gateway and gateway are both " + source);
        }
        IntStream.range(0, data.getAccountCount())
                .filter(account -> data.getAccountGateway(account) == source)
                .forEach(accounts::set);
        return source;
    }

    private Move startBatch(int source, int target, BitSet accounts) {
        var move = new Move(++moveCount, source, target);
        accounts.stream().limit(MAX_BATCH_SIZE).forEach(move.accounts::set);
        move.remainingAccounts.or(accounts);
        move.remainingAccounts.andNot(move.accounts);
        move.preparationDeadlineNs = shard.getNowNs() + PREPARATION_TIMEOUT_NS;
        movesByNumber.put(move.number, move);
        requestRelease(move, target);
        sendProbe(move);
        return move;
    }

    private void checkPreparation(Move move) {
        if (move.awaitedAccounts.isEmpty() && move.awaitedProbeCount == 0) {
            move.step = Move.Step.ORDERS;
            requestRelease(move, move.source);
        } else if (shard.getNowNs() >= move.preparationDeadlineNs) {
            movesByNumber.remove(move.number);
            String detail = "timed out waiting for " + describeAwaitedGroups(move)
                    + (move.movedCount == 0
                            ? "; no account has moved"
                            : "; only " + move.movedCount + " accounts have moved");
            move.keys.forEach(key -> changeLog.finishCommand(key, Change.Status.REJECTED, detail));
        }
    }

    private String describeAwaitedGroups(Move move) {
        String names = IntStream.range(0, shard.layout.getGroupCount())
                .filter(group -> group == move.target || shard.layout.getRole(group) != Role.GATEWAY)
                .filter(group -> !shard.outbox.isResponsive(group))
                .mapToObj(shard.layout::getGroupName)
                .collect(Collectors.joining(", "));
        return names.isEmpty() ? move.step.description : names;
    }

    private List<ReferenceUpdate.SetAccountGateway> createUpdates(Move move) {
        if (move.isRecovered) {
            move.handovers.forEach((account, handover) -> move.engineOrderIds.merge(
                    account,
                    handover.previousDayOrderId() < handover.lastOrderId() ? handover.lastOrderId() : 0,
                    Math::max));
            move.handovers.clear();
        }
        int range = rangesByGateway.getOrDefault(move.source, 0)
                + (move.handovers.size() < move.accounts.cardinality() ? 1 : 0);
        rangesByGateway.merge(move.target, range, Math::max);
        return move.accounts.stream()
                .mapToObj(account -> new ReferenceUpdate.SetAccountGateway(
                        account,
                        move.target,
                        move.handovers.getOrDefault(
                                account, Handover.createLost(range, move.engineOrderIds.getOrDefault(account, 0L)))))
                .toList();
    }

    /** Only an account's own gateway has its limits. Later changes go to the target, and follow these. */
    private void sendLimits(Move move) {
        Map<Integer, LimitLevels> levels = new TreeMap<>();
        move.accounts.stream()
                .forEach(account ->
                        levels.put(account, shard.settings.getAccountLimits().getLevels(account)));
        AccountLimitStore.encodeUpdates(move.target, levels)
                .forEach(message -> shard.outbox.send(move.target, new UnsafeBuffer(message), 0, message.length));
    }

    private void requestRelease(Move move, int gateway) {
        move.awaitedAccounts.or(move.accounts);
        sendRelease(move, move.accounts, gateway);
    }

    private void sendRelease(Move move, BitSet accounts, int group) {
        ReleaseAccountEncoder message =
                shard.writer.begin(new ReleaseAccountEncoder()).moveNumber(move.number);
        accounts.stream().forEach(account -> shard.writer.send(group, message.account(account)));
    }

    private void sendProbe(Move move) {
        move.probeNumber = probes.sendProbe(
                ReferenceData.NOT_FOUND, shard.layout.listGroups(Role.ENGINE).toArray());
        move.awaitedProbeCount = shard.layout.engineCount() * shard.layout.shardCount();
    }

    private @Nullable Move findMove(String key) {
        return movesByNumber.values().stream()
                .filter(move -> move.keys.contains(key))
                .findAny()
                .orElse(null);
    }
}
