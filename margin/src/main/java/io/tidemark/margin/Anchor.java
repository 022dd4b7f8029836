package io.tidemark.margin;

import io.tidemark.protocol.wire.MarkAnchorDecoder;
import io.tidemark.protocol.wire.MarkAnchorEncoder;

/**
 * A contract's settlement price or operator's mark.
 *
 * @param stamp orders it among trades. It is 0 for an anchor that precedes all trades and operators' marks
 * @param commandStamp orders it among anchors. Shard 0 assigns it to a command, which can reach its engine after a later one has reached
 *     another. Otherwise it is {@code stamp}
 */
public record Anchor(int closedDay, long stamp, long commandStamp, long price, long openInterest) {
    /** An engine of an earlier release sent no command stamp, or no open interest either. */
    public static Anchor fromMessage(MarkAnchorDecoder message) {
        boolean hasCommandStamp = message.commandStamp() != MarkAnchorDecoder.commandStampNullValue();
        return new Anchor(
                message.closedDay(),
                message.stamp(),
                hasCommandStamp ? message.commandStamp() : message.stamp(),
                message.price(),
                Math.max(0, message.openInterest()));
    }

    public void encodeMessage(MarkAnchorEncoder message, int contract, long wallTimeUs) {
        message.price(price)
                .stamp(stamp)
                .wallTimeUs(wallTimeUs)
                .closedDay(closedDay)
                .contract(contract)
                .openInterest(openInterest)
                .commandStamp(commandStamp);
    }

    /** Any engine of the product may have set {@code other}, so the price breaks a tie. */
    public boolean isNewerThan(Anchor other) {
        if (closedDay != other.closedDay) {
            return closedDay > other.closedDay;
        }
        if (commandStamp != other.commandStamp) {
            return commandStamp > other.commandStamp;
        }
        if (stamp != other.stamp) {
            return stamp > other.stamp;
        }
        return stamp == 0 ? price != other.price : price > other.price;
    }
}
