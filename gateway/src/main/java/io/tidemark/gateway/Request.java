package io.tidemark.gateway;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReplaceOrderDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A new order or a replace that the gateway has not decided yet. */
final class Request {
    /** The outcome of a request that has to wait. Otherwise {@code NONE} means passed, and the rest are rejections. */
    static final Reason PARKED = Reason.NULL_VAL;

    static final long NOT_ANNOUNCED = -1;

    boolean isReplace;
    long clientId;
    long requestId;
    long orderId;
    long quantity;
    long price;
    long arrivalNs;

    /** Of a replace, it is set only while the request is queued. */
    int contract;

    // Of a new order only.
    boolean isBuy;
    boolean isAutomaticEffect;
    boolean isImmediateOrCancel;

    /** For the effect {@code auto} and for a replace, the result of the latest evaluation. */
    boolean isOpening;

    /** The freeze price of the latest evaluation, or {@link Messages#NO_PRICE}. */
    long freezePrice;

    /** Of the latest evaluation: the loss that each lot freezes, the one that it leaves to its released margin, and what a close adds to its account's reserve. */
    long lotLoss;

    long unfrozenLotLoss;
    long addedReserve;
    boolean isReserveEstimated;

    /** Of the latest evaluation: whether a close secures no loss because the funds for it did not arrive. */
    boolean wasCreditUnavailable;

    /** The log time until which the current evaluation may wait for credit. */
    long creditDeadlineNs;

    /** The cents announced to the holder while the request is queued, or {@link #NOT_ANNOUNCED}. */
    long announcedCents = NOT_ANNOUNCED;

    boolean hasWaitedForLedger;

    /** Whether the current evaluation is ahead of the account's queue, and so must not claim funds. */
    boolean isOvertaking;
    /** The amount of the pending claim, or 0. */
    long claimedCents;

    /** While a close waits for a smaller claim, a step's permit or a conversion, the reason for which its funds were refused. Otherwise {@code NONE}. */
    Reason stepDenial = Reason.NONE;

    /** The log time until which a step waits for its permit, or 0 before it has asked. */
    long permitDeadlineNs;

    /** The smallest amount that was refused. A close that needs less tries again. */
    long deniedCents;

    /** What a granted claim has taken. It is 0 between entries. */
    long reservedCents;

    /** Whether the latest evaluation took the lots from the gateway's slices of the limits. */
    boolean hasLots;

    /** The FIX acceptor assigns negative order ids itself, so they need no check and leave the account's ids alone. */
    boolean isFromFix() {
        return clientId < 0;
    }

    void readNewOrder(NewOrderDecoder message) {
        reset(message.orderId(), message.quantity(), message.price());
        isReplace = false;
        contract = message.contract();
        isBuy = message.sideRaw() == Side.BUY.value();
        isAutomaticEffect = message.effectRaw() == Effect.AUTO.value();
        isOpening = message.effectRaw() != Effect.CLOSE.value();
        isImmediateOrCancel = message.timeInForceRaw() == TimeInForce.IOC.value() || price == Messages.NO_PRICE;
    }

    void readReplace(ReplaceOrderDecoder message) {
        reset(message.orderId(), message.quantity(), message.price());
        isReplace = true;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeBoolean(isReplace);
        output.writeLong(clientId);
        output.writeLong(requestId);
        output.writeLong(orderId);
        output.writeLong(quantity);
        output.writeLong(price);
        output.writeLong(arrivalNs);
        output.writeLong(freezePrice);
        output.writeLong(announcedCents);
        output.writeBoolean(hasWaitedForLedger);
        output.writeShort(stepDenial.value());
        output.writeLong(claimedCents);
        output.writeLong(deniedCents);
        output.writeBoolean(isReserveEstimated);
        output.writeLong(permitDeadlineNs);
        output.writeInt(contract);
        if (!isReplace) {
            output.writeBoolean(isBuy);
            output.writeBoolean(isAutomaticEffect);
            output.writeBoolean(isImmediateOrCancel);
            output.writeBoolean(isOpening);
        }
    }

    void readSnapshot(DataInput input, AccountState account) throws IOException {
        isReplace = input.readBoolean();
        clientId = input.readLong();
        requestId = input.readLong();
        orderId = input.readLong();
        quantity = input.readLong();
        price = input.readLong();
        arrivalNs = input.readLong();
        freezePrice = input.readLong();
        announcedCents = input.readLong();
        hasWaitedForLedger = input.readBoolean();
        stepDenial = Reason.get(input.readShort());
        claimedCents = input.readLong();
        deniedCents = input.readLong();
        isReserveEstimated = input.readBoolean();
        permitDeadlineNs = input.readLong();
        contract = input.readInt();
        if (!isReplace) {
            isBuy = input.readBoolean();
            isAutomaticEffect = input.readBoolean();
            isImmediateOrCancel = input.readBoolean();
            isOpening = input.readBoolean();
        }
    }

    private void reset(long orderId, long quantity, long price) {
        this.orderId = orderId;
        this.quantity = quantity;
        this.price = price;
        freezePrice = Messages.NO_PRICE;
        hasWaitedForLedger = false;
        stepDenial = Reason.NONE;
        deniedCents = 0;
        permitDeadlineNs = 0;
    }
}
