package io.tidemark.gateway.state;

import io.tidemark.fix.state.GatewayLookup;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.SelfMatchKeys;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * An order that was sent to its engine and has not ended. Instances are pooled and refer to each other by slot, so the order path stores
 * no references that the garbage collector would have to track.
 */
public final class Order implements GatewayLookup.OrderState {
    /** Identifies the order at its engine. A later order has a larger key. */
    public long key;

    public long orderId;
    public long clientId;

    // The version that the engine has confirmed. The price of a market order is the daily limit.
    public long price;
    public long freezePrice;

    /** The cents frozen for each open lot: the margin if the order opens, plus the loss that it secures. A close whose released margin the shard retains has that amount, negated. */
    public long lotMargin;

    public int quantity;

    public int filledQuantity;

    /** The cents that the order holds, for the confirmed version and the unconfirmed ones. */
    public long frozen;

    /** The open lots of its largest version with the confirmed effect. A close holds them of the position. */
    public int heldLots;

    /** The open lots of its largest opening version, which the account's close reserve counts. Owned by {@link Positions}. */
    public int openingLots;

    /** The first lots of the confirmed version, which the gateway's slices of the limits cover. The engine's cover the rest. */
    public int gatewayQuantity;

    /** What the order holds of the gateway's slices of the limits, for all of its versions. */
    public int gatewayLots;

    /** Whether the order awaits its engine's check of the limits, and so is neither accepted nor rejected. */
    public boolean isUndecided;

    public int account;
    public int contract;

    /** Its row in {@link OrderedLots}. */
    public int orderedRow;

    public int epoch;
    public boolean isBuy;

    /** Of the confirmed version. */
    public boolean isOpening;

    /** Whether the client chose the effect {@code auto}, so that a replace may turn a close into an opening order. */
    public boolean isAutomaticEffect;

    public boolean isMarket;

    /** Whether the engine has a price nearer to the mark than {@link #price}, whose loss is not secured. */
    public boolean isProtected;

    /** Whether a close is protected because the funds for its loss did not arrive, rather than being denied. */
    public boolean wasCreditUnavailable;

    public boolean isImmediateOrCancel;

    /** As its client has sent it. The engine has that of the account instead, if it has one. */
    public int selfMatchKey;

    /** Whether a version of the close was added during an exemption, and is not reviewed. Owned by {@code ExemptCloses}. */
    public boolean isExempt;

    /** The client's cancel that the {@code cancelled} event will answer, or 0. */
    public long cancelRequestId;

    /** Who sent the order, and who the cancel with {@link #cancelRequestId}. */
    public short userNumber;

    public short cancelUserNumber;

    /** The requests that wait for the engine, oldest first. */
    public @Nullable UnconfirmedRequest firstPending;

    /** A slot, owned by {@link OrderTable}. */
    public int nextInBucket;

    // Valid only while the order is undecided. The links are owned by AccountState.
    public long requestId;

    @Nullable
    Order previousUndecided;

    @Nullable
    Order nextUndecided;

    /** Owned by {@link ReservableOrders}. */
    @Nullable
    Order nextReservable;

    private short cancelReason;

    // The value of the fills can exceed 64 bits, so it is kept as its quotient and remainder by filledQuantity.
    private long averagePriceFloor;
    private int averagePriceRemainder;

    /** For {@code Prefetcher}: reads the start, the middle and the end of the object, and returns a meaningless sum. */
    long loadFields() {
        return key + cancelRequestId + cancelReason;
    }

    /** For prefetching: reads the oldest unconfirmed request, and returns a meaningless sum. */
    public int loadFirstPending() {
        return firstPending == null ? 0 : firstPending.quantity + (firstPending.next == null ? 1 : 0);
    }

    /** Returns a number that is higher for a later order. */
    public long getNumber() {
        return key >>> OrderTable.SLOT_BITS;
    }

    public void clearFills() {
        filledQuantity = 0;
        averagePriceFloor = 0;
        averagePriceRemainder = 0;
    }

    public void addFill(int lots, long fillPrice) {
        filledQuantity += lots;
        long difference = fillPrice - averagePriceFloor;
        long remainder = (long) Math.floorMod(difference, filledQuantity) * lots + averagePriceRemainder;
        averagePriceFloor += Math.floorDiv(difference, filledQuantity) * lots + remainder / filledQuantity;
        averagePriceRemainder = (int) (remainder % filledQuantity);
    }

    @Override
    public long getAveragePrice() {
        return averagePriceFloor < 0 && averagePriceRemainder > 0 ? averagePriceFloor + 1 : averagePriceFloor;
    }

    @Override
    public int getSelfMatchKey() {
        return selfMatchKey;
    }

    @Override
    public int getQuantity() {
        return quantity;
    }

    @Override
    public int getFilledQuantity() {
        return filledQuantity;
    }

    /** Returns why the gateway has asked the engine to remove the order, or {@code NONE}. */
    public Reason getCancelReason() {
        return Reason.get(cancelReason);
    }

    public void setCancelReason(Reason reason) {
        cancelReason = reason.value();
    }

    /** Returns the id of its request if a reservation would accept it, or 0. FIX orders and those without funds get none. */
    public long getReservableRequestId() {
        return isUndecided && orderId > 0 && lotMargin > 0 ? requestId : 0;
    }

    public boolean isBeingCancelled() {
        return cancelReason != Reason.NONE.value();
    }

    /** Returns whether the order opens or closes long lots. */
    public boolean isLongSide() {
        return isBuy == isOpening;
    }

    public boolean isCountedByReserve() {
        return !isOpening || openingLots > 0;
    }

    public boolean canRest() {
        return !isImmediateOrCancel && !isProtected;
    }

    /** Returns whether a replace would have more lots or a more aggressive price than a version that may be in force. */
    public boolean canTradeMore(long newQuantity, long newPrice) {
        for (UnconfirmedRequest pending = firstPending; pending != null; pending = pending.next) {
            if (newQuantity > pending.quantity || (isBuy ? newPrice > pending.price : newPrice < pending.price)) {
                return true;
            }
        }
        return newQuantity > quantity || (isBuy ? newPrice > price : newPrice < price);
    }

    public int getOpenQuantity() {
        return quantity - filledQuantity;
    }

    @Override
    public long getLimitPrice() {
        return isMarket ? Messages.NO_PRICE : price;
    }

    public Side getSide() {
        return isBuy ? Side.BUY : Side.SELL;
    }

    public Effect getEffect() {
        return isOpening ? Effect.OPEN : Effect.CLOSE;
    }

    public TimeInForce getTimeInForce() {
        return isImmediateOrCancel ? TimeInForce.IOC : TimeInForce.DAY;
    }

    /** Writes all but the key, the links and the pending requests. */
    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(orderId);
        output.writeLong(clientId);
        output.writeLong(price);
        output.writeLong(freezePrice);
        output.writeLong(lotMargin);
        output.writeInt(quantity);
        output.writeInt(filledQuantity);
        output.writeLong(frozen);
        output.writeInt(heldLots);
        output.writeInt(account);
        output.writeInt(contract);
        output.writeInt(epoch);
        output.writeBoolean(isBuy);
        output.writeBoolean(isOpening);
        output.writeBoolean(isMarket);
        output.writeBoolean(isProtected);
        output.writeBoolean(isAutomaticEffect);
        SelfMatchKeys.writeWithFlag(output, isImmediateOrCancel, selfMatchKey);
        output.writeLong(cancelRequestId);
        output.writeShort(cancelReason);
        output.writeInt(gatewayQuantity);
        output.writeInt(gatewayLots);
        output.writeBoolean(isUndecided);
        if (isUndecided) {
            output.writeLong(requestId);
        }

        output.writeBoolean(isExempt);
        output.writeBoolean(wasCreditUnavailable);
        output.writeInt(openingLots);

        if (filledQuantity > 0) {
            output.writeLong(averagePriceFloor);
            output.writeInt(averagePriceRemainder);
        }
        output.writeShort(userNumber);
        output.writeShort(cancelUserNumber);
    }

    void readSnapshot(DataInput input) throws IOException {
        orderId = input.readLong();
        clientId = input.readLong();
        price = input.readLong();
        freezePrice = input.readLong();
        lotMargin = input.readLong();
        quantity = input.readInt();
        filledQuantity = input.readInt();
        frozen = input.readLong();
        heldLots = input.readInt();
        account = input.readInt();
        contract = input.readInt();
        epoch = input.readInt();
        isBuy = input.readBoolean();
        isOpening = input.readBoolean();
        isMarket = input.readBoolean();
        isProtected = input.readBoolean();
        isAutomaticEffect = input.readBoolean();
        byte flags = input.readByte();
        isImmediateOrCancel = SelfMatchKeys.getFlag(flags);
        selfMatchKey = SelfMatchKeys.readKey(input, flags);
        cancelRequestId = input.readLong();
        cancelReason = input.readShort();
        gatewayQuantity = input.readInt();
        gatewayLots = input.readInt();
        isUndecided = input.readBoolean();
        requestId = isUndecided ? input.readLong() : 0;

        isExempt = input.readBoolean();
        wasCreditUnavailable = input.readBoolean();
        openingLots = input.readInt();
        if (filledQuantity > 0) {
            averagePriceFloor = input.readLong();
            averagePriceRemainder = input.readInt();
        }
        userNumber = input.readShort();
        cancelUserNumber = input.readShort();
    }
}
