package io.tidemark.engine.feed;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CommandMarkDecoder;
import io.tidemark.protocol.wire.MarkAnchorDecoder;
import io.tidemark.protocol.wire.MarkAnchorEncoder;
import io.tidemark.protocol.wire.SetMarkDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The operators' marks of releases before 0.5.0 that were in a channel at the upgrade. Those releases repeated them, and ordered them by stamps. */
final class PreviousMarks {
    private static final long NO_STAMP = Long.MAX_VALUE;

    record Mark(int contract, long price, int closedDay, long stamp) {}

    /** By contract, the stamp of its latest mark. */
    private final Map<Integer, Long> stamps = new TreeMap<>();

    /** By contract, the marks that the owner may lack: release 0.1.0 sent it none, and later ones skipped it while it was unresponsive. */
    private final Map<Integer, Long> unsentPrices = new TreeMap<>();

    static @Nullable Mark decodeMark(DirectBuffer buffer, int offset) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case SetMarkDecoder.TEMPLATE_ID -> {
                SetMarkDecoder mark = Messages.wrapDecoder(new SetMarkDecoder(), buffer, offset);
                yield new Mark(mark.contract(), mark.price(), EngineMarks.CURRENT_DAY, NO_STAMP);
            }
            case CommandMarkDecoder.TEMPLATE_ID -> {
                CommandMarkDecoder mark = Messages.wrapDecoder(new CommandMarkDecoder(), buffer, offset);
                yield new Mark(mark.contract(), mark.price(), EngineMarks.CURRENT_DAY, mark.commandStamp());
            }
            case MarkAnchorDecoder.TEMPLATE_ID -> {
                MarkAnchorDecoder anchor = Messages.wrapDecoder(new MarkAnchorDecoder(), buffer, offset);
                boolean hasCommandStamp = anchor.actingVersion() >= MarkAnchorDecoder.commandStampSinceVersion();
                long stamp = hasCommandStamp ? anchor.commandStamp() : anchor.stamp();
                yield new Mark(anchor.contract(), anchor.price(), anchor.closedDay(), stamp);
            }
            default -> null;
        };
    }

    /** Returns whether {@code mark} is the latest of its contract. */
    boolean tryAdopt(Mark mark) {
        boolean isLatest = mark.stamp() > stamps.getOrDefault(mark.contract(), 0L);
        if (isLatest && mark.stamp() != NO_STAMP) {
            stamps.put(mark.contract(), mark.stamp());
        }
        return isLatest;
    }

    void sendUnsentMarks(int closedDay, IntUnaryOperator ownerGroupFinder, MessageWriter writer) {
        unsentPrices.forEach((contract, price) -> {
            long stamp = Math.max(1, stamps.getOrDefault(contract, 0L));
            MarkAnchorEncoder anchor = writer.begin(new MarkAnchorEncoder())
                    .price(price)
                    .stamp(stamp)
                    .wallTimeUs(0)
                    .closedDay(closedDay)
                    .contract(contract)
                    .openInterest(0)
                    .commandStamp(stamp);
            writer.send(ownerGroupFinder.applyAsInt(contract), anchor);
        });
        unsentPrices.clear();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        for (Map<Integer, Long> values : List.of(stamps, unsentPrices)) {
            Snapshots.writeEach(output, values.entrySet(), entry -> {
                output.writeInt(entry.getKey());
                output.writeLong(entry.getValue());
            });
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> stamps.put(input.readInt(), input.readLong()));
        Snapshots.readEach(input, () -> unsentPrices.put(input.readInt(), input.readLong()));
    }
}
