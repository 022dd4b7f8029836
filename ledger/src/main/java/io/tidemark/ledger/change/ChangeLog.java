package io.tidemark.ledger.change;

import io.tidemark.control.CommandDescriptions;
import io.tidemark.control.ParsedCommand;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.TransferRequest;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.CommandKeys;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TransferType;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The readable record of a shard's latest commands, transfers and marks that were set at an engine. These and
 * the commands that set marks are bounded separately, so that frequent transfers or marks do not evict the commands' idempotency keys.
 */
public final class ChangeLog {
    static final int MAX_RECORD_COUNT = 20_000;

    /** A clock that is behind the latest record by more than this has been set back. Less is the skew between two leaders. */
    private static final long MAX_CLOCK_SKEW_US = TimeUnit.SECONDS.toMicros(10);

    private record CommandRecord(long timeUs, int checksum) {}

    /** Is described only when it is read, because a price move sends many at once, ahead of the correction. */
    private record MarkRecord(String actor, int contract, long price) {}

    private final Shard shard;
    private final NavigableMap<Long, Change> changesByTime = new TreeMap<>();
    private final Map<String, CommandRecord> commandsByKey = new LinkedHashMap<>();

    /** The keys of {@link #commandsByKey}, oldest first. */
    private final Deque<String> markKeys = new ArrayDeque<>();

    private final Deque<String> otherKeys = new ArrayDeque<>();
    private final MemberCommandKeys memberKeys = new MemberCommandKeys();

    /** The operators' commands that a member's history shows, by key. */
    private final Map<String, String> shownMembersByKey = new LinkedHashMap<>();

    private final Deque<Long> transferTimes = new ArrayDeque<>();
    private final NavigableMap<Long, MarkRecord> marksByTime = new TreeMap<>();
    private final Deque<Long> markTimes = new ArrayDeque<>();
    private long lastTimeUs = -1;

    public ChangeLog(Shard shard) {
        this.shard = shard;
    }

    public void addTransfer(String actor, TransferRequest request, Reason reason) {
        String amount = Money.format(request.amount());
        String member = shard.getReferenceData().getMember(request.member()).name();
        String description = request.type() == TransferType.DEPOSIT
                ? "Deposit " + amount + " for member " + member
                : "Withdraw " + amount + " for member " + member;
        Change.Status status = reason == Reason.NONE ? Change.Status.COMPLETED : Change.Status.REJECTED;
        transferTimes.addLast(
                addChange(actor, Long.toString(request.transferId()), description, status, Codes.getCode(reason)));
        if (transferTimes.size() > MAX_RECORD_COUNT) {
            changesByTime.remove(transferTimes.removeFirst());
        }
    }

    public void addMark(String actor, int contract, long price) {
        putMark(allocateTimeUs(), new MarkRecord(actor, contract, price));
    }

    private void putMark(long timeUs, MarkRecord mark) {
        marksByTime.put(timeUs, mark);
        markTimes.addLast(timeUs);
        if (markTimes.size() > MAX_RECORD_COUNT) {
            marksByTime.remove(markTimes.removeFirst());
        }
    }

    void addCommand(ParsedCommand command, String description) {
        String key = command.request.key();
        long timeUs = addChange(command.actor, key, description, Change.Status.IN_PROGRESS, "");
        commandsByKey.put(key, new CommandRecord(timeUs, command.getChecksum()));
        String member = CommandKeys.findMember(key);
        if (member != null) {
            Optional.ofNullable(memberKeys.addKey(member, key)).ifPresent(this::removeCommand);
            return;
        }
        Command type = command.request.command();
        Deque<String> keys = type instanceof Command.SetMark
                        || type instanceof Command.SetProductMark
                        || type instanceof Command.ConfirmMarks
                ? markKeys
                : otherKeys;
        keys.addLast(key);
        if (keys.size() > MAX_RECORD_COUNT) {
            removeCommand(keys.removeFirst());
        }
    }

    /** Adds an operator's command to the history of {@code member}, unless that is null. */
    void showToMember(String key, @Nullable String member) {
        if (member != null && CommandKeys.findMember(key) == null) {
            shownMembersByKey.put(key, member);
        }
    }

    private void removeCommand(String key) {
        shownMembersByKey.remove(key);
        changesByTime.remove(Objects.requireNonNull(commandsByKey.remove(key)).timeUs());
    }

    /** Like {@link #listChanges}, for the commands of the users of {@code member}, and those of {@link #showToMember}. */
    public List<Change> listMemberChanges(String member, long beforeTimeUs, int maxCount) {
        Stream<String> operatorKeys = shownMembersByKey.entrySet().stream()
                .filter(entry -> entry.getValue().equals(member))
                .map(Map.Entry::getKey);
        return Stream.concat(memberKeys.streamKeys(member), operatorKeys)
                .map(key -> Objects.requireNonNull(commandsByKey.get(key)).timeUs())
                .filter(timeUs -> timeUs < beforeTimeUs)
                .sorted(Comparator.reverseOrder())
                .limit(maxCount)
                .map(timeUs -> Objects.requireNonNull(changesByTime.get(timeUs)))
                .toList();
    }

    void finishCommand(String key, Change.Status status, String detail) {
        Change change = findCommand(key);
        if (change != null) {
            changesByTime.put(change.timeUs(), change.withStatus(status, detail));
        }
    }

    /** Appends {@code remark} to the detail of a command in progress. */
    void addRemark(String key, String remark) {
        finishCommand(key, Change.Status.IN_PROGRESS, joinRemarks(key, remark));
    }

    /** Appends {@code remark} to the earlier ones. */
    void completeCommand(String key, String remark) {
        finishCommand(key, Change.Status.COMPLETED, joinRemarks(key, remark));
    }

    private String joinRemarks(String key, String remark) {
        Change change = findCommand(key);
        String earlier = change == null ? "" : change.detail();
        return earlier.isEmpty() || remark.isEmpty() ? earlier + remark : earlier + "; " + remark;
    }

    public @Nullable Change findCommand(String key) {
        CommandRecord command = commandsByKey.get(key);
        return command == null ? null : changesByTime.get(command.timeUs());
    }

    /** Returns whether the key of {@code request} is recorded for a different command. */
    public boolean isKeyReused(LedgerRequest.Submit request) {
        CommandRecord command = commandsByKey.get(request.key());
        return command != null && command.checksum() != ParsedCommand.computeChecksum(request.command());
    }

    /** Returns the records before {@code beforeTimeUs}, newest first. */
    public List<Change> listChanges(long beforeTimeUs, int maxCount) {
        return Stream.concat(
                        streamBefore(changesByTime, beforeTimeUs)
                                .limit(maxCount)
                                .map(Map.Entry::getValue),
                        streamBefore(marksByTime, beforeTimeUs)
                                .limit(maxCount)
                                .map(entry -> describeMark(entry.getKey(), entry.getValue())))
                .sorted(Comparator.comparingLong(Change::timeUs).reversed())
                .limit(maxCount)
                .toList();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, changesByTime.values(), change -> {
            output.writeLong(change.timeUs());
            output.writeUTF(change.actor());
            output.writeUTF(change.key());
            output.writeUTF(change.description());
            output.writeUTF(change.status().name());
            output.writeUTF(change.detail());
        });
        Snapshots.writeEach(output, commandsByKey.entrySet(), entry -> {
            output.writeUTF(entry.getKey());
            output.writeLong(entry.getValue().timeUs());
            output.writeInt(entry.getValue().checksum());
        });
        Snapshots.writeEach(output, transferTimes, output::writeLong);
        Snapshots.writeEach(output, markTimes, timeUs -> {
            MarkRecord mark = Objects.requireNonNull(marksByTime.get(timeUs));
            output.writeLong(timeUs);
            output.writeUTF(mark.actor());
            output.writeInt(mark.contract());
            output.writeLong(mark.price());
        });
        output.writeLong(lastTimeUs);
        Snapshots.writeEach(output, markKeys, output::writeUTF);
        Snapshots.writeEach(output, shownMembersByKey.entrySet(), entry -> {
            output.writeUTF(entry.getKey());
            output.writeUTF(entry.getValue());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            long timeUs = input.readLong();
            changesByTime.put(
                    timeUs,
                    new Change(
                            timeUs,
                            input.readUTF(),
                            input.readUTF(),
                            input.readUTF(),
                            Change.Status.valueOf(input.readUTF()),
                            input.readUTF()));
        });
        Snapshots.readEach(
                input, () -> commandsByKey.put(input.readUTF(), new CommandRecord(input.readLong(), input.readInt())));
        Snapshots.readEach(input, () -> transferTimes.addLast(input.readLong()));
        Snapshots.readEach(
                input,
                () -> putMark(input.readLong(), new MarkRecord(input.readUTF(), input.readInt(), input.readLong())));
        lastTimeUs = input.readLong();
        Snapshots.readEach(input, () -> markKeys.addLast(input.readUTF()));
        Snapshots.readEach(input, () -> shownMembersByKey.put(input.readUTF(), input.readUTF()));
        for (String key : commandsByKey.keySet()) {
            String member = CommandKeys.findMember(key);
            if (member == null) {
                otherKeys.addLast(key);
            } else {
                memberKeys.addKey(member, key);
            }
        }
        otherKeys.removeAll(Set.copyOf(markKeys));
    }

    /** Returns the record's time. */
    private long addChange(String actor, String key, String description, Change.Status status, String detail) {
        long timeUs = allocateTimeUs();
        changesByTime.put(timeUs, new Change(timeUs, actor, key, description, status, detail));
        return timeUs;
    }

    /** Times are unique, also across shards, so that a time is a paging cursor. They increase unless the clock is set back. */
    private long allocateTimeUs() {
        long nowUs = shard.getWallTimeUs();
        long earliestUs = lastTimeUs - nowUs > MAX_CLOCK_SKEW_US ? nowUs : Math.max(nowUs, lastTimeUs + 1);
        lastTimeUs = earliestUs + Math.floorMod(shard.index - earliestUs, shard.layout.shardCount());
        while (changesByTime.containsKey(lastTimeUs) || marksByTime.containsKey(lastTimeUs)) {
            lastTimeUs += shard.layout.shardCount();
        }
        return lastTimeUs;
    }

    private Change describeMark(long timeUs, MarkRecord mark) {
        var command = new Command.SetMark(
                shard.getReferenceData().getContract(mark.contract()).name(), mark.price());
        return new Change(
                timeUs, mark.actor(), "", CommandDescriptions.describeMark(command), Change.Status.COMPLETED, "");
    }

    /** Returns the entries before {@code timeUs}, newest first. */
    private static <V> Stream<Map.Entry<Long, V>> streamBefore(NavigableMap<Long, V> records, long timeUs) {
        return Stream.iterate(
                records.lowerEntry(timeUs), Objects::nonNull, entry -> records.lowerEntry(entry.getKey()));
    }
}
