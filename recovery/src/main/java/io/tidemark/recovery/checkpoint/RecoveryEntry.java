package io.tidemark.recovery.checkpoint;

import io.tidemark.engine.Engine;
import io.tidemark.gateway.Gateway;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.BeginRecoveryEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.channel.packet.ChannelPacket;
import io.tidemark.replication.channel.packet.MessageFrames;
import io.tidemark.replication.entry.PendingRecords;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.file.SnapshotFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Turns a {@link Checkpoint} into the snapshots from which a recovered cluster starts, by one further entry for each group. That of shard 0
 * halts the market and fences the gateways. Every other group's entry has all messages that shard 0 has sent by then, so no order in
 * transit can trade.
 */
public final class RecoveryEntry {
    public static final String ACTOR = "cluster recover";

    /** Covers 71 minutes by which the leaders' clocks may be ahead of this one. */
    private static final long MIN_SKIPPED_NUMBER_COUNT = 1L << 32;

    private static final int ENTRY_OVERHEAD_BYTES = 1 << 10;

    private final Checkpoint checkpoint;
    private final long nowUs;
    private final long skippedNumberCount;

    private RecoveryEntry(Checkpoint checkpoint, long nowUs) {
        this.checkpoint = checkpoint;
        this.nowUs = nowUs;
        // No group issues a number each microsecond, so this also skips those of an earlier recovery from the same
        // data.
        LongSummaryStatistics timesUs = checkpoint.getWallTimesUs();
        skippedNumberCount =
                MIN_SKIPPED_NUMBER_COUNT + (timesUs.getCount() == 0 ? 0 : Math.max(0, nowUs - timesUs.getMax()));
    }

    /** Writes each group's snapshot to all of its empty {@code disks}. The checkpoint does not change. */
    public static void writeSnapshots(Checkpoint checkpoint, long nowUs, IntFunction<List<Disk>> disks)
            throws IOException {
        var entry = new RecoveryEntry(checkpoint, nowUs);
        int authorityGroup = checkpoint.factory.layout().getShardGroup(LedgerRequest.AUTHORITY_SHARD);
        ReplicatedState<StateMachine> authority = entry.haltAuthority(authorityGroup);
        GroupTasks.mapGroups(checkpoint.groups.size(), group -> {
            ReplicatedState<StateMachine> state = group == authorityGroup
                    ? authority
                    : entry.deliverBacklog(authority.getChannels(), authorityGroup, group);
            Invariant.check(getReferenceData(state.getStateMachine()).isMarketHalted(), "the halt is in force", group);
            long index = checkpoint.getIndex(group) + 1;
            byte[] content = encodeSnapshot(state);
            for (Disk disk : disks.apply(group)) {
                try (DiskFile file = disk.openFile(SnapshotFile.FILE_NAMES.formatName(index))) {
                    SnapshotFile.writeState(file, index, /* term= */ 0, output -> output.write(content));
                    file.sync();
                }
                disk.syncDirectory();
            }
            return group;
        });
    }

    static ReferenceData getReferenceData(StateMachine stateMachine) {
        if (stateMachine instanceof Gateway gateway) {
            return gateway.getReferenceData();
        }
        return stateMachine instanceof Engine engine
                ? engine.getReferenceData()
                : ((Ledger) stateMachine).getReferenceData();
    }

    private ReplicatedState<StateMachine> haltAuthority(int group) throws IOException {
        PendingRecords records = beginRecords();
        addCommand(
                records,
                AdminCodec.encodeLoggedCommand(
                        ACTOR, new LedgerRequest.Submit("recovery-" + nowUs, new Command.SetHalt(null, true))));
        return applyToCopy(group, records);
    }

    private ReplicatedState<StateMachine> deliverBacklog(ChannelState sender, int senderGroup, int group)
            throws IOException {
        PendingRecords records = beginRecords();
        long position = checkpoint.groups.get(group).state.getChannels().getReceivedPosition(senderGroup);
        while (position < sender.getSentPosition(group)) {
            DirectBuffer frames = sender.readSentFrames(group, position);
            int length = MessageFrames.getCompleteLength(
                    frames, 0, Math.min(frames.capacity(), ChannelPacket.MAX_PAYLOAD_LENGTH));
            records.addMessages(senderGroup, position, frames, 0, length);
            position += length;
        }
        return applyToCopy(group, records);
    }

    private PendingRecords beginRecords() {
        var records = new PendingRecords();
        addCommand(
                records,
                Messages.encode(new BeginRecoveryEncoder(), command -> command.skippedNumberCount(skippedNumberCount)));
        return records;
    }

    /** The entry has the time of its predecessor, so that the first leader sees the outage. */
    private ReplicatedState<StateMachine> applyToCopy(int group, PendingRecords records) throws IOException {
        GroupReplay replay = checkpoint.groups.get(group);
        ReplicatedState<StateMachine> state =
                checkpoint.factory.createState(group, (position, member, buffer, offset, length) -> {});
        if (replay.getIndex() > 0) {
            state.readSnapshot(new DataInputStream(new ByteArrayInputStream(encodeSnapshot(replay.state))));
        }
        var entry = new HeapBuffer(new byte[2 * records.getByteCount() + ENTRY_OVERHEAD_BYTES]);
        long wallTimeUs = replay.getWallTimeUs() == 0 ? nowUs : replay.getWallTimeUs();
        state.applyEntry(entry, 0, records.buildEntry(entry, /* isFirst= */ true, /* leaderTimeNs= */ 0, wallTimeUs));
        return state;
    }

    private static void addCommand(PendingRecords records, byte[] command) {
        records.addCommand(new UnsafeBuffer(command), 0, command.length);
    }

    private static byte[] encodeSnapshot(ReplicatedState<?> state) throws IOException {
        var bytes = new ByteArrayOutputStream();
        state.writeSnapshot(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }
}
