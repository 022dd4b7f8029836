package io.tidemark.engine.feed;

import io.tidemark.marks.ContractPrices;
import io.tidemark.marks.MarkTable;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.PriceProgressEncoder;
import io.tidemark.protocol.wire.PriceSetEncoder;
import io.tidemark.replication.channel.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Sends every gateway and shard the changed prices of the owned contracts. A group that is not responsive is skipped, which bounds its
 * channel, and receives all prices when it returns or probes.
 */
final class PricePublisher {
    private static final int MAX_ROWS_PER_MESSAGE = 1000;

    private final GroupLayout layout;
    private final MarkTable table;
    private final MarkPoller poller;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final PriceSetEncoder setEncoder = new PriceSetEncoder();
    private final PriceProgressEncoder progressEncoder = new PriceProgressEncoder();
    private final int[] subscribers;

    // As last published: the prices by index in the owned contracts, and the event counts by engine.
    private ContractPrices[] publishedPrices = {};
    private final long[] publishedEventCounts;

    private final BitSet skippedGroups = new BitSet();
    private long number;

    // Of the current entry.
    private final BitSet receivers = new BitSet();
    private int[] changedContracts = {};
    private long wallTimeUs;

    PricePublisher(GroupLayout layout, MarkTable table, MarkPoller poller, Outbox outbox, MessageWriter writer) {
        this.layout = layout;
        this.table = table;
        this.poller = poller;
        this.outbox = outbox;
        this.writer = writer;
        subscribers = IntStream.concat(layout.listGroups(Role.LEDGER), layout.listGroups(Role.GATEWAY))
                .toArray();
        publishedEventCounts = new long[layout.engineCount()];
    }

    /** A new contract's first prices count as changed. */
    void addContracts() {
        int knownCount = publishedPrices.length;
        publishedPrices = Arrays.copyOf(publishedPrices, table.getOwnedContracts().length);
        changedContracts = new int[publishedPrices.length];
        for (int index = knownCount; index < publishedPrices.length; index++) {
            publishedPrices[index] = new ContractPrices();
            publishedPrices[index].lowerBound = Long.MAX_VALUE;
        }
    }

    void beginEntry(long entryWallTimeUs) {
        wallTimeUs = entryWallTimeUs;
    }

    void publishChanges(int closedDay, boolean isFromOperator) {
        int[] contracts = table.getOwnedContracts();
        int changeCount = 0;
        for (int index = 0; index < contracts.length; index++) {
            if (publishedPrices[index].copyFrom(table.getPrices(contracts[index]))) {
                changedContracts[changeCount++] = contracts[index];
            }
        }
        if (changeCount > 0 || isFromOperator) {
            number++;
            selectReceivers(subscribers.length);
            sendPrices(changedContracts, changeCount, closedDay, isFromOperator);
        }
        for (int engine : poller.getPolledEngines()) {
            if (publishedEventCounts[engine] != poller.getEventCount(engine)) {
                publishedEventCounts[engine] = poller.getEventCount(engine);
                selectReceivers(layout.shardCount());
                sendProgress(engine);
            }
        }
    }

    /** Must follow {@link #publishChanges}. */
    void resumeResponsiveGroups(int closedDay) {
        for (int group = skippedGroups.nextSetBit(0); group >= 0; group = skippedGroups.nextSetBit(group + 1)) {
            if (outbox.isResponsive(group)) {
                resumeGroup(group, closedDay);
            }
        }
    }

    /** Sends {@code group} what it has missed, also if it is not responsive. Must follow {@link #publishChanges}. */
    void resumeGroup(int group, int closedDay) {
        if (!skippedGroups.get(group)) {
            return;
        }
        skippedGroups.clear(group);
        receivers.clear();
        receivers.set(group);
        sendPrices(table.getOwnedContracts(), publishedPrices.length, closedDay, /* isFromOperator= */ false);
        if (layout.getRole(group) == Role.LEDGER) {
            IntStream.of(poller.getPolledEngines()).forEach(this::sendProgress);
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(number);
        Snapshots.writeBits(output, skippedGroups);
        Snapshots.writeLongs(output, publishedEventCounts);
        for (ContractPrices prices : publishedPrices) {
            prices.writeSnapshot(output);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        number = input.readLong();
        Snapshots.readBits(input, skippedGroups);
        Snapshots.readLongs(input, publishedEventCounts);
        for (ContractPrices prices : publishedPrices) {
            prices.readSnapshot(input);
        }
    }

    /** Selects among the first {@code subscriberCount} subscribers, and skips the unresponsive ones from now on. */
    private void selectReceivers(int subscriberCount) {
        receivers.clear();
        for (int index = 0; index < subscriberCount; index++) {
            int group = subscribers[index];
            if (!skippedGroups.get(group)) {
                (outbox.isResponsive(group) ? receivers : skippedGroups).set(group);
            }
        }
    }

    private void sendPrices(int[] contracts, int contractCount, int closedDay, boolean isFromOperator) {
        int start = 0;
        do {
            int end = Math.min(contractCount, start + MAX_ROWS_PER_MESSAGE);
            PriceSetEncoder.ContractsEncoder rows = writer.begin(setEncoder)
                    .number(number)
                    .wallTimeUs(wallTimeUs)
                    .closedDay(closedDay)
                    .fromOperator(Messages.toFlag(isFromOperator))
                    .complete(Messages.toFlag(end == contractCount))
                    .contractsCount(end - start);
            for (; start < end; start++) {
                table.getPrices(contracts[start]).encodeRow(contracts[start], rows.next());
            }
            sendToReceivers(setEncoder);
        } while (start < contractCount);
    }

    private void sendProgress(int engine) {
        sendToReceivers(writer.begin(progressEncoder)
                .eventCount(publishedEventCounts[engine])
                .engine(engine));
    }

    private void sendToReceivers(MessageEncoderFlyweight message) {
        for (int group = receivers.nextSetBit(0); group >= 0; group = receivers.nextSetBit(group + 1)) {
            writer.send(group, message);
        }
    }
}
