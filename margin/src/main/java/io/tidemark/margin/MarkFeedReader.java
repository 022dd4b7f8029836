package io.tidemark.margin;

import static io.tidemark.margin.TradeWindow.NOT_LEAD;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.LeadTradeDecoder;
import io.tidemark.protocol.wire.MarkTradeDecoder;
import io.tidemark.protocol.wire.OpenInterestDecoder;
import io.tidemark.protocol.wire.OpenInterestLevelDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Adds the messages of an engine's feed, except anchors, to the {@link MarkEvents}.
 *
 * <p>A trade of an earlier release does not say whether it was a lead trade, so each group decides that provisionally. After its upgrade
 * an engine sends all its trades again, and then an {@code OpenInterest}, at which they replace the provisional ones in one step.
 */
final class MarkFeedReader {
    private final MarkEvents events;
    private final TradeWindow.Trade trade = new TradeWindow.Trade();
    private final MarkTradeDecoder tradeDecoder = new MarkTradeDecoder();
    private final LeadTradeDecoder leadTradeDecoder = new LeadTradeDecoder();

    MarkFeedReader(MarkEvents events) {
        this.events = events;
    }

    /** Returns the message's contract. Ignores a repetition. */
    int addEvent(DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case OpenInterestDecoder.TEMPLATE_ID -> {
                OpenInterestDecoder message = Messages.wrapDecoder(new OpenInterestDecoder(), buffer, offset);
                replaceProvisionalTrades(message.contract());
                events.setOpenInterest(message.contract(), message.stamp(), message.openInterest());
                return message.contract();
            }
            case OpenInterestLevelDecoder.TEMPLATE_ID -> {
                OpenInterestLevelDecoder period = Messages.wrapDecoder(new OpenInterestLevelDecoder(), buffer, offset);
                events.setLevelPeriod(
                        period.contract(), period.level(), period.startStamp(), period.endStamp(), period.price());
                return period.contract();
            }
            case LeadTradeDecoder.TEMPLATE_ID -> {
                decodeLeadTrade(Messages.wrapDecoder(leadTradeDecoder, buffer, offset));
                addTrade(buffer, offset, /* basisAnchorStamp= */ 0);
            }
            default -> {
                decodeMarkTrade(Messages.wrapDecoder(tradeDecoder, buffer, offset));
                if (trade.limitVersion == MarkTradeDecoder.limitVersionNullValue()) {
                    addProvisionalTrade();
                } else {
                    addTrade(buffer, offset, tradeDecoder.basisAnchorStamp());
                }
            }
        }
        return trade.contract;
    }

    /** Returns the stamp of a {@code MarkTrade} or a {@code LeadTrade}, and 0 for any other message. */
    long decodeTradeStamp(DirectBuffer buffer, int offset) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case LeadTradeDecoder.TEMPLATE_ID ->
                Messages.wrapDecoder(leadTradeDecoder, buffer, offset).stamp();
            case MarkTradeDecoder.TEMPLATE_ID ->
                Messages.wrapDecoder(tradeDecoder, buffer, offset).stamp();
            default -> 0;
        };
    }

    private void decodeLeadTrade(LeadTradeDecoder message) {
        trade.setMatch(
                message.contract(),
                message.closedDay(),
                message.stamp(),
                message.price(),
                message.quantity(),
                message.openInterest());
        trade.limitVersion = message.limitVersion();
        trade.impliedPrice = 0;
        trade.basis = 0;
    }

    /** An engine of an earlier release sent only the first fields. */
    private void decodeMarkTrade(MarkTradeDecoder message) {
        trade.setMatch(
                message.contract(),
                message.closedDay(),
                message.stamp(),
                message.price(),
                message.quantity(),
                Math.max(0, message.openInterest()));
        trade.limitVersion = message.limitVersion();
        trade.impliedPrice = message.impliedPrice() == MarkTradeDecoder.impliedPriceNullValue()
                ? message.price()
                : message.impliedPrice();
        trade.basis = message.basis();
    }

    private void addTrade(DirectBuffer buffer, int offset, long basisAnchorStamp) {
        ContractEvents target = events.getContractEvents(trade.contract);
        if (target.isProvisional) {
            byte[] message = new byte[Messages.getFixedLength(buffer, offset)];
            buffer.getBytes(offset, message);
            target.replacements.add(message);
        } else {
            events.addTrade(trade, basisAnchorStamp);
        }
    }

    /** A shard may have relayed the engine's own version first. */
    private void addProvisionalTrade() {
        ContractEvents target = events.getContractEvents(trade.contract);
        if (target.openInterestStamp == 0) {
            target.isProvisional = true;
            trade.limitVersion = events.isLeadWith(trade.contract, trade.openInterest) ? 0 : NOT_LEAD;
            trade.basis = 0;
            events.addTrade(trade, /* basisAnchorStamp= */ 0);
        }
    }

    private void replaceProvisionalTrades(int contract) {
        ContractEvents target = events.getContractEvents(contract);
        if (target.isProvisional) {
            target.isProvisional = false;
            events.clearTrades(contract);
            target.replacements.forEach(message -> addEvent(new UnsafeBuffer(message), 0));
            target.replacements.clear();
        }
    }
}
