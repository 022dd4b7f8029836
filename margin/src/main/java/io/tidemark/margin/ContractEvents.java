package io.tidemark.margin;

import static io.tidemark.margin.TradeWindow.FULL_SHARE;
import static io.tidemark.margin.TradeWindow.NOT_LEAD;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.LeadTradeEncoder;
import io.tidemark.protocol.wire.MarkTradeEncoder;
import io.tidemark.protocol.wire.OpenInterestEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The events of one contract that only its engine creates: trades and open interests. No event of another engine displaces one. */
final class ContractEvents {
    /** The latest trades, for the contract's own mark. */
    final TradeWindow window = new TradeWindow(MarkEvents.MEDIAN_SHARE);

    /** The latest trades that the engine took for lead trades. */
    final TradeWindow claimedWindow = new TradeWindow(FULL_SHARE);

    /** The samples of {@link BasisEvidence}, each with its distance as the price. They are not in the feed. */
    final TradeWindow distanceSamples = new TradeWindow(MarkEvents.MEDIAN_SHARE);

    final OpenInterestLevels levels = new OpenInterestLevels();

    /** The engine's versions of the provisional trades, as messages. They take effect together, with its first {@code OpenInterest}. */
    final List<byte[]> replacements = new ArrayList<>();

    /** Whether this group converted the trades from an earlier release by the lead that it knew, so that other groups may disagree. */
    boolean isProvisional;

    /** The stamp of the anchor that the engine knew at its latest trade. */
    long basisAnchorStamp;

    /** Of the latest {@code OpenInterest}, or 0 if there is none. */
    long openInterestStamp;

    long openInterest;

    /** False only if neither window has a refuted lead trade. It is derived, so it is not in snapshots. */
    boolean mayHaveRefutedTrades;

    /** The encoders of {@link #sendEvents}, reused for each message. */
    record Encoders(MarkTradeEncoder trade, LeadTradeEncoder leadTrade) {}

    void addTrade(TradeWindow.Trade trade, long tradeAnchorStamp) {
        if (trade.limitVersion != NOT_LEAD) {
            claimedWindow.addTrade(trade);
        }
        if (!window.isAtOrAfter(window.getTradeCount() - 1, trade.closedDay, trade.stamp + 1)) {
            basisAnchorStamp = tradeAnchorStamp;
        }
        window.addTrade(trade);
    }

    void clearTrades() {
        window.clear();
        claimedWindow.clear();
    }

    /** Sends {@code group} the events from {@code firstStamp} on. Only the contract's engine sends its converted trades. */
    void sendEvents(int contract, long firstStamp, Encoders encoders, MessageWriter writer, int group) {
        if (isProvisional) {
            return;
        }
        levels.sendPeriods(contract, firstStamp, writer, group);
        for (int index = 0;
                index < claimedWindow.getTradeCount()
                        && !claimedWindow.isAtOrAfter(index, window.getClosedDay(0), window.getStamp(0));
                index++) {
            sendTrade(claimedWindow, index, firstStamp, encoders, writer, group);
        }
        for (int index = 0; index < window.getTradeCount(); index++) {
            sendTrade(window, index, firstStamp, encoders, writer, group);
        }
        if (openInterestStamp >= Math.max(1, firstStamp)) {
            writer.send(
                    group,
                    writer.begin(new OpenInterestEncoder())
                            .stamp(openInterestStamp)
                            .openInterest(openInterest)
                            .contract(contract));
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        window.writeSnapshot(output);
        claimedWindow.writeSnapshot(output);
        distanceSamples.writeSnapshot(output);
        levels.writeSnapshot(output);
        Snapshots.writeEach(output, replacements, message -> Snapshots.writeBytes(output, message));
        output.writeBoolean(isProvisional);
        Snapshots.writeLongs(output, basisAnchorStamp, openInterestStamp, openInterest);
    }

    void readSnapshot(DataInput input) throws IOException {
        window.readSnapshot(input);
        claimedWindow.readSnapshot(input);
        distanceSamples.readSnapshot(input);
        levels.readSnapshot(input);
        Snapshots.readEach(input, () -> replacements.add(Snapshots.readBytes(input)));
        isProvisional = input.readBoolean();
        basisAnchorStamp = input.readLong();
        openInterestStamp = input.readLong();
        openInterest = input.readLong();
    }

    private void sendTrade(
            TradeWindow source, int index, long firstStamp, Encoders encoders, MessageWriter writer, int group) {
        if (source.getStamp(index) < firstStamp) {
            return;
        }
        if (source.getLimitVersion(index) != NOT_LEAD && source.getBasis(index) == 0) {
            writer.begin(encoders.leadTrade())
                    .price(source.getPrice(index))
                    .stamp(source.getStamp(index))
                    .openInterest(source.getOpenInterest(index))
                    .closedDay(source.getClosedDay(index))
                    .contract(source.getContract(index))
                    .quantity(source.getQuantity(index))
                    .limitVersion(source.getLimitVersion(index));
            writer.send(group, encoders.leadTrade());
            return;
        }
        writer.begin(encoders.trade())
                .price(source.getPrice(index))
                .stamp(source.getStamp(index))
                .closedDay(source.getClosedDay(index))
                .contract(source.getContract(index))
                .quantity(source.getQuantity(index))
                .openInterest(source.getOpenInterest(index))
                .impliedPrice(source.getImpliedPrice(index))
                .basis(source.getBasis(index))
                .basisAnchorStamp(basisAnchorStamp)
                .limitVersion(source.getLimitVersion(index));
        writer.send(group, encoders.trade());
    }
}
