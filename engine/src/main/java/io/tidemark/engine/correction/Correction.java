package io.tidemark.engine.correction;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.PositionCorrectionDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import org.agrona.concurrent.UnsafeBuffer;

/** A {@code PositionCorrection} in progress. Its orders are requested one at a time, so a refusal of the first cancels nothing for the second. */
final class Correction {
    final byte[] message;
    final PositionCorrectionDecoder terms;
    final long deadlineNs;

    /** The orders that were requested so far. */
    int orderCount;

    /** Of the latest of them. */
    int account;

    Correction(byte[] message, long deadlineNs) {
        this.message = message;
        this.deadlineNs = deadlineNs;
        terms = Messages.wrapDecoder(new PositionCorrectionDecoder(), new UnsafeBuffer(message), 0);
    }

    long getOrderId(int index) {
        return DeskOrderIds.createId(terms.changeNumber(), terms.kind(), index);
    }

    /** Returns a negative value for the missing side of a liquidation. */
    int getAccount(boolean isBuy) {
        return isBuy ? terms.buyer() : terms.seller();
    }

    Effect getEffect(boolean isBuy) {
        return isBuy ? terms.buyerEffect() : terms.sellerEffect();
    }

    /** A side that opens is the likelier to be refused, and cancels no close. */
    boolean isBuyerFirst() {
        return terms.seller() < 0
                || (terms.buyer() >= 0
                        && terms.sellerEffect() != Effect.OPEN
                        && (terms.buyerEffect() != Effect.CLOSE || terms.sellerEffect() == Effect.CLOSE));
    }

    BitSet listReceivers() {
        var decoder = Messages.wrapDecoder(new PositionCorrectionDecoder(), new UnsafeBuffer(message), 0);
        byte[] bits = new byte[decoder.groupsLength()];
        decoder.getGroups(bits, 0, bits.length);
        return BitSet.valueOf(bits);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBytes(output, message);
        output.writeLong(deadlineNs);
        output.writeInt(orderCount);
        output.writeInt(account);
    }

    static Correction readSnapshot(DataInput input) throws IOException {
        var correction = new Correction(Snapshots.readBytes(input), input.readLong());
        correction.orderCount = input.readInt();
        correction.account = input.readInt();
        return correction;
    }
}
