package io.tidemark.margin;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.MarkAnchorDecoder;
import io.tidemark.protocol.wire.MarkAnchorEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * A contract's settlement price or operator's mark.
 *
 * @param stamp orders it among trades. It is 0 for an anchor that precedes all trades and operators' marks
 * @param commandStamp orders it among anchors. Shard 0 assigns it to a command, which can reach its engine after a later one has reached
 *     another. Otherwise it is {@code stamp}
 * @param impliedPrice what the lead average of the lead implied for the contract when an operator set {@code price}. Otherwise it is {@code price}
 * @param basis the part of the distance between {@code price} and {@code impliedPrice} that is the basis of the lead
 * @param revision counts the computations of {@code impliedPrice}. It is 0 unless an operator set {@code price}
 */
public record Anchor(
        int closedDay,
        long stamp,
        long commandStamp,
        long price,
        long openInterest,
        long impliedPrice,
        long basis,
        int revision) {
    /** Creates an anchor that keeps no distance from the lead. */
    public Anchor(int closedDay, long stamp, long commandStamp, long price, long openInterest) {
        this(closedDay, stamp, commandStamp, price, openInterest, price, /* basis= */ 0, /* revision= */ 0);
    }

    /** An engine of an earlier release sent only the first fields. */
    public static Anchor fromMessage(MarkAnchorDecoder message) {
        long openInterest = Math.max(0, message.openInterest());
        return message.commandStamp() == MarkAnchorDecoder.commandStampNullValue()
                ? new Anchor(message.closedDay(), message.stamp(), message.stamp(), message.price(), openInterest)
                : new Anchor(
                        message.closedDay(),
                        message.stamp(),
                        message.commandStamp(),
                        message.price(),
                        openInterest,
                        message.impliedPrice(),
                        message.basis(),
                        message.revision());
    }

    public void encodeMessage(MarkAnchorEncoder message, int contract, long wallTimeUs) {
        message.price(price)
                .stamp(stamp)
                .wallTimeUs(wallTimeUs)
                .closedDay(closedDay)
                .contract(contract)
                .openInterest(openInterest)
                .commandStamp(commandStamp)
                .impliedPrice(impliedPrice)
                .basis(basis)
                .revision(revision);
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
        if (price == other.price) {
            return revision > other.revision;
        }
        return stamp == 0 || price > other.price;
    }

    /** Returns whether the two anchors are versions of one mark. */
    public boolean isSameMark(Anchor other) {
        return closedDay == other.closedDay && commandStamp == other.commandStamp && price == other.price;
    }

    /** Returns how far {@code price} is above {@code impliedPrice}. */
    long getDistance() {
        return price - impliedPrice;
    }

    public Anchor withStamp(long newStamp) {
        return new Anchor(closedDay, newStamp, commandStamp, price, openInterest, impliedPrice, basis, revision);
    }

    public Anchor withImpliedPrice(long newImpliedPrice, long newBasis) {
        return new Anchor(closedDay, stamp, commandStamp, price, openInterest, newImpliedPrice, newBasis, revision + 1);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(closedDay);
        Snapshots.writeLongs(output, stamp, commandStamp, price, openInterest, impliedPrice, basis);
        output.writeInt(revision);
    }

    static Anchor readSnapshot(DataInput input) throws IOException {
        return new Anchor(
                input.readInt(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readInt());
    }
}
