package io.tidemark.ledger;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.LossReturnDecoder;
import io.tidemark.protocol.wire.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Withholds the secured loss that a gateway has returned for a fill, until the shard has that fill and so records the loss. */
final class ReturnedLosses {
    private record Loss(int member, long cents) {}

    private final Shard shard;
    private final Members members;

    // By engine and side, because the two sides of a trade are separate reports. The losses are by trade id.
    private final long[] lastTradeIds;
    private final List<NavigableMap<Long, Loss>> losses;

    ReturnedLosses(Shard shard, Members members) {
        this.shard = shard;
        this.members = members;
        lastTradeIds = new long[2 * shard.layout.engineCount()];
        losses = Stream.<NavigableMap<Long, Loss>>generate(TreeMap::new)
                .limit(lastTradeIds.length)
                .toList();
    }

    void onReturn(LossReturnDecoder message) {
        int feed = getFeed(message.contract(), message.side());
        if (message.tradeId() > lastTradeIds[feed]) {
            var loss = new Loss(message.member(), message.amount());
            losses.get(feed).put(message.tradeId(), loss);
            addWithheld(loss.member(), loss.cents());
        }
    }

    /** Nothing is granted until the figures include {@code report}. */
    void onReport(FillReportDecoder report) {
        int feed = getFeed(report.contract(), report.side());
        lastTradeIds[feed] = report.tradeId();
        Loss loss = losses.get(feed).isEmpty() ? null : losses.get(feed).remove(report.tradeId());
        if (loss != null) {
            addWithheld(loss.member(), -loss.cents());
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, lastTradeIds);
        for (NavigableMap<Long, Loss> lossesByTradeId : losses) {
            Snapshots.writeEach(output, lossesByTradeId.entrySet(), entry -> {
                output.writeLong(entry.getKey());
                output.writeInt(entry.getValue().member());
                output.writeLong(entry.getValue().cents());
            });
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, lastTradeIds);
        for (NavigableMap<Long, Loss> lossesByTradeId : losses) {
            Snapshots.readEach(
                    input, () -> lossesByTradeId.put(input.readLong(), new Loss(input.readInt(), input.readLong())));
        }
    }

    private void addWithheld(int member, long cents) {
        shard.lender.addWithheld(shard.getFundsPool(members.getMember(member)), cents);
    }

    private int getFeed(int contract, Side side) {
        return 2 * shard.getReferenceData().getContract(contract).engine() + (side == Side.BUY ? 0 : 1);
    }
}
