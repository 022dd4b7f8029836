package io.tidemark.gateway.request;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.SelfMatchKeys;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.wire.DeskOrderDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.ReplaceOrderDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A new order or a replace that the gateway has not decided yet. */
public final class Request {
    public final FundsClaim claim = new FundsClaim();
    public final LimitBreach breach = new LimitBreach();

    public boolean isReplace;
    public long clientId;
    public long requestId;
    public short userNumber;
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
    public int selfMatchKey;

    /** For the effect {@code auto} and for a replace, the result of the latest evaluation. */
    public boolean isOpening;

    /** The freeze price of the latest evaluation, or {@link Messages#NO_PRICE}. */
    public long freezePrice;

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
        userNumber = UserIds.NO_NUMBER;
        isReplace = false;
        contract = message.contract();
        isBuy = message.side() == Side.BUY;
        isAutomaticEffect = message.effect() == Effect.AUTO;
        isOpening = message.effect() != Effect.CLOSE;
        selfMatchKey = SelfMatchKeys.NONE;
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
        selfMatchKey = SelfMatchKeys.readKey(message);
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
        claim.writeSnapshot(output);
        output.writeInt(contract);
        if (!isReplace) {
            output.writeBoolean(isBuy);
            output.writeBoolean(isAutomaticEffect);
            SelfMatchKeys.writeWithFlag(output, isImmediateOrCancel, selfMatchKey);
            output.writeBoolean(isOpening);
        }
        output.writeShort(userNumber);
    }

    public void readSnapshot(DataInput input) throws IOException {
        isReplace = input.readBoolean();
        clientId = input.readLong();
        requestId = input.readLong();
        orderId = input.readLong();
        quantity = input.readLong();
        price = input.readLong();
        arrivalNs = input.readLong();
        freezePrice = input.readLong();
        claim.readSnapshot(input);
        contract = input.readInt();
        if (!isReplace) {
            isBuy = input.readBoolean();
            isAutomaticEffect = input.readBoolean();
            byte flags = input.readByte();
            isImmediateOrCancel = SelfMatchKeys.getFlag(flags);
            selfMatchKey = SelfMatchKeys.readKey(input, flags);
            isOpening = input.readBoolean();
        }
        userNumber = input.readShort();
    }

    private void reset(long orderId, long quantity, long price) {
        this.orderId = orderId;
        this.quantity = quantity;
        this.price = price;
        freezePrice = Messages.NO_PRICE;
        claim.reset();
    }
}
