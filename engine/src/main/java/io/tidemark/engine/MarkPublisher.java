package io.tidemark.engine;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.wire.MarkEncoder;
import io.tidemark.replication.Outbox;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Sends the marks of this engine's contracts to every gateway and shard. A group that is not responsive is skipped, which
 * bounds its channel, and receives all marks when it returns.
 */
final class MarkPublisher {
    /** Leaves time for two commits within the 250 ms in which a mark must reach the gateways. */
    private static final long TRADE_MARK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final GroupLayout layout;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final MarkEncoder encoder = new MarkEncoder();
    private final long[] marks;
    private final long[] sentCountsByGroup;
    private final BitSet markedContracts = new BitSet();
    private final BitSet changedContracts = new BitSet();
    private final BitSet skippedGroups = new BitSet();
    private boolean hasOperatorMark;
    private long nextPublicationNs;
    private long wallTimeUs;

    MarkPublisher(GroupLayout layout, int contractCount, Outbox outbox, MessageWriter writer) {
        this.layout = layout;
        this.outbox = outbox;
        this.writer = writer;
        this.marks = new long[contractCount];
        this.sentCountsByGroup = new long[layout.getGroupCount()];
    }

    void beginEntry(long entryWallTimeUs) {
        wallTimeUs = entryWallTimeUs;
    }

    void recordTrade(int contract, long price) {
        if (marks[contract] != price || !markedContracts.get(contract)) {
            marks[contract] = price;
            markedContracts.set(contract);
            changedContracts.set(contract);
        }
    }

    void recordOperatorMark(int contract, long price) {
        recordTrade(contract, price);
        hasOperatorMark = true;
    }

    /** Sends every mark to every shard at once, also to one that is not responsive. */
    void sendAllToShards() {
        layout.listGroups(Role.LEDGER).forEach(group -> sendMarks(group, markedContracts));
    }

    /** Returns how many marks {@code group} must have received in all to know the current ones. */
    long countSentAndDue(int group) {
        return sentCountsByGroup[group] + (skippedGroups.get(group) ? markedContracts : changedContracts).cardinality();
    }

    void endEntry(long nowNs) {
        for (int group = skippedGroups.nextSetBit(0); group >= 0; group = skippedGroups.nextSetBit(group + 1)) {
            if (outbox.isResponsive(group)) {
                skippedGroups.clear(group);
                sendMarks(group, markedContracts);
            }
        }
        if (!changedContracts.isEmpty() && (hasOperatorMark || nowNs >= nextPublicationNs)) {
            publishChanges();
            nextPublicationNs = nowNs + TRADE_MARK_INTERVAL_NS;
        }
        hasOperatorMark = false;
    }

    long getNextDeadlineNs() {
        return changedContracts.isEmpty() ? StateMachine.NO_DEADLINE : nextPublicationNs;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextPublicationNs);
        for (int contract = 0; contract < marks.length; contract++) {
            output.writeLong(marks[contract]);
            output.writeBoolean(markedContracts.get(contract));
            output.writeBoolean(changedContracts.get(contract));
        }
        for (int group = 0; group < layout.getGroupCount(); group++) {
            output.writeBoolean(skippedGroups.get(group));
            output.writeLong(sentCountsByGroup[group]);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        nextPublicationNs = input.readLong();
        for (int contract = 0; contract < marks.length; contract++) {
            marks[contract] = input.readLong();
            markedContracts.set(contract, input.readBoolean());
            changedContracts.set(contract, input.readBoolean());
        }
        for (int group = 0; group < layout.getGroupCount(); group++) {
            skippedGroups.set(group, input.readBoolean());
            sentCountsByGroup[group] = input.readLong();
        }
    }

    private void publishChanges() {
        for (int group = 0; group < layout.getGroupCount(); group++) {
            if (layout.getRole(group) == Role.ENGINE) {
                continue;
            }
            if (outbox.isResponsive(group)) {
                sendMarks(group, changedContracts);
            } else {
                skippedGroups.set(group);
            }
        }
        changedContracts.clear();
    }

    private void sendMarks(int group, BitSet contracts) {
        for (int contract = contracts.nextSetBit(0); contract >= 0; contract = contracts.nextSetBit(contract + 1)) {
            writer.begin(encoder)
                    .price(marks[contract])
                    .contract(contract)
                    .fromOperator(Messages.toFlag(hasOperatorMark))
                    .wallTimeUs(wallTimeUs);
            writer.send(group, encoder);
            sentCountsByGroup[group]++;
        }
    }
}
