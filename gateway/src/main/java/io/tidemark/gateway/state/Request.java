package io.tidemark.gateway.state;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.wire.DeskOrderDecoder;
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
public final class Request {
    /** The outcome of a request that has to wait. Otherwise {@code NONE} means passed, and the rest are rejections. */
    public static final Reason PARKED = Reason.NULL_VAL;

    public static final long NOT_ANNOUNCED = -1;

    public boolean isReplace;
    public long clientId;
    public long requestId;
    public long orderId;
    public long quantity;
    public long price;
    public long arrivalNs;

    /** Of a replace, it is set only while the request is queued. */
    public int contract;

    // Of a new order only.
    public boolean isBuy;
    public boolean isAutomaticEffect;
    public boolean isImmediateOrCancel;

    /** For the effect {@code auto} and for a replace, the result of the latest evaluation. */
    public boolean isOpening;

    /** The freeze price of the latest evaluation, or {@link Messages#NO_PRICE}. */
    public long freezePrice;

    /** Of the latest evaluation: the loss that each lot of an opening order freezes. */
    public long lotLoss;

    // Of the latest evaluation: what the order adds to the close reserve, and the whole need unless that is linear.
    public long addedReserve;
    public long need;

    /** Of the latest evaluation: whether the reserve counts on the retention of the margin that a close releases. */
    public boolean isRetained;

    /** Of the latest evaluation: whether the order becomes its account's bisected one. */
    public boolean isBisected;

    /** Of the latest evaluation: whether it is a close that passes without its reserve. */
    public boolean isUnfunded;

    /** Of the latest evaluation: whether a close secures no loss because the funds for it did not arrive. */
    public boolean wasCreditUnavailable;

    /** The log time until which the current evaluation may wait for credit. */
    public long creditDeadlineNs;

    /** The cents announced to the holder while the request is queued, or {@link #NOT_ANNOUNCED}. */
    public long announcedCents = NOT_ANNOUNCED;

    public boolean hasWaitedForLedger;

    /** Whether the current evaluation is ahead of the account's queue, and so must not claim funds. */
    public boolean isOvertaking;
    /** The amount of the pending claim, or 0. */
    public long claimedCents;

    /** While an order waits for a smaller claim, a step's permit or a conversion, the reason for which its funds were refused. Otherwise {@code NONE}. */
    public Reason stepDenial = Reason.NONE;

    /** The log time until which a step waits for its permit, or 0 before it has asked. */
    public long permitDeadlineNs;

    /** The smallest amount that was refused. An order that needs less tries again. */
    public long deniedCents;

    /** What a granted claim has taken. It is 0 between entries. */
    public long reservedCents;

    /** Whether the latest evaluation took the lots from the gateway's slices of the limits. */
    public boolean hasLots;

    /** The FIX acceptor assigns negative order ids itself, so they need no check and leave the account's ids alone. */
    public boolean isFromFix() {
        return clientId < 0;
    }

    /** The desk's orders have no client, so no session cancels them. */
    public boolean isFromDesk() {
        return clientId == 0 && DeskOrderIds.isDeskOrder(orderId);
    }

    /** {@code isOpening} then holds unless the effect is {@code CLOSE}. */
    public void readDeskOrder(DeskOrderDecoder message) {
        reset(message.orderId(), message.quantity(), message.price());
        clientId = 0;
        requestId = 0;
        isReplace = false;
        contract = message.contract();
        isBuy = message.side() == Side.BUY;
        isAutomaticEffect = message.effect() == Effect.AUTO;
        isOpening = message.effect() != Effect.CLOSE;
        // So no replace applies to it.
        isImmediateOrCancel = true;
    }

    public void readNewOrder(NewOrderDecoder message) {
        reset(message.orderId(), message.quantity(), message.price());
        isReplace = false;
        contract = message.contract();
        isBuy = message.sideRaw() == Side.BUY.value();
        isAutomaticEffect = message.effectRaw() == Effect.AUTO.value();
        isOpening = message.effectRaw() != Effect.CLOSE.value();
        isImmediateOrCancel = message.timeInForceRaw() == TimeInForce.IOC.value() || price == Messages.NO_PRICE;
    }

    public void readReplace(ReplaceOrderDecoder message) {
        reset(message.orderId(), message.quantity(), message.price());
        isReplace = true;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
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
        output.writeLong(permitDeadlineNs);
        output.writeInt(contract);
        if (!isReplace) {
            output.writeBoolean(isBuy);
            output.writeBoolean(isAutomaticEffect);
            output.writeBoolean(isImmediateOrCancel);
            output.writeBoolean(isOpening);
        }
    }

    public void readSnapshot(DataInput input, AccountState account) throws IOException {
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
