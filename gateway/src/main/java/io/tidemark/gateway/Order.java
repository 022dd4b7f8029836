package io.tidemark.gateway;

import io.tidemark.gateway.fix.OrderEntry;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/** A movable view of the record of an accepted order that has not ended. */
final class Order implements OrderEntry.OrderState {
    static final int RECORD_LENGTH = 120;
    private static final long KEY = 0;
    private static final long ORDER_ID = 8;
    private static final long ACCOUNT = 16;
    private static final long NEXT_IN_BUCKET = 20;
    private static final long CANCEL_REQUEST_ID = 24;
    private static final long CONTRACT = 32;
    private static final long FIRST_PENDING_INDEX = 36;
    private static final long CANCEL_REASON_CODE = 40;
    private static final long IS_BUY = 42;
    private static final long IS_OPENING = 43;
    private static final long IS_MARKET = 44;
    private static final long IS_IMMEDIATE_OR_CANCEL = 45;
    private static final long CLIENT_ID = 48;
    private static final long PRICE = 56;
    private static final long FREEZE_PRICE = 64;
    private static final long LOT_MARGIN = 72;
    private static final long FROZEN = 80;
    private static final long QUANTITY = 88;
    private static final long FILLED_QUANTITY = 92;
    private static final long HELD_LOTS = 96;
    private static final long EPOCH = 100;
    private static final long AVERAGE_PRICE_FLOOR = 104;
    private static final long AVERAGE_PRICE_REMAINDER = 112;

    private long[] chunk = {};
    private long offset;

    Order moveTo(long[] chunk, int index) {
        this.chunk = chunk;
        offset = BufferUtil.ARRAY_BASE_OFFSET + (long) index * RECORD_LENGTH;
        return this;
    }

    private long[] getChunk() {
        return Objects.requireNonNull(chunk);
    }

    long getKey() {
        return UnsafeApi.getLong(getChunk(), offset + KEY);
    }

    void setKey(long value) {
        UnsafeApi.putLong(getChunk(), offset + KEY, value);
    }

    long getOrderId() {
        return UnsafeApi.getLong(getChunk(), offset + ORDER_ID);
    }

    void setOrderId(long value) {
        UnsafeApi.putLong(getChunk(), offset + ORDER_ID, value);
    }

    int getAccount() {
        return UnsafeApi.getInt(getChunk(), offset + ACCOUNT);
    }

    void setAccount(int value) {
        UnsafeApi.putInt(getChunk(), offset + ACCOUNT, value);
    }

    int getNextInBucket() {
        return UnsafeApi.getInt(getChunk(), offset + NEXT_IN_BUCKET);
    }

    void setNextInBucket(int value) {
        UnsafeApi.putInt(getChunk(), offset + NEXT_IN_BUCKET, value);
    }

    long getCancelRequestId() {
        return UnsafeApi.getLong(getChunk(), offset + CANCEL_REQUEST_ID);
    }

    void setCancelRequestId(long value) {
        UnsafeApi.putLong(getChunk(), offset + CANCEL_REQUEST_ID, value);
    }

    int getContract() {
        return UnsafeApi.getInt(getChunk(), offset + CONTRACT);
    }

    void setContract(int value) {
        UnsafeApi.putInt(getChunk(), offset + CONTRACT, value);
    }

    int getFirstPendingIndex() {
        return UnsafeApi.getInt(getChunk(), offset + FIRST_PENDING_INDEX);
    }

    void setFirstPendingIndex(int value) {
        UnsafeApi.putInt(getChunk(), offset + FIRST_PENDING_INDEX, value);
    }

    short getCancelReasonCode() {
        return UnsafeApi.getShort(getChunk(), offset + CANCEL_REASON_CODE);
    }

    void setCancelReasonCode(short value) {
        UnsafeApi.putShort(getChunk(), offset + CANCEL_REASON_CODE, value);
    }

    boolean isBuy() {
        return UnsafeApi.getBoolean(getChunk(), offset + IS_BUY);
    }

    void setBuy(boolean value) {
        UnsafeApi.putBoolean(getChunk(), offset + IS_BUY, value);
    }

    boolean isOpening() {
        return UnsafeApi.getBoolean(getChunk(), offset + IS_OPENING);
    }

    void setOpening(boolean value) {
        UnsafeApi.putBoolean(getChunk(), offset + IS_OPENING, value);
    }

    boolean isMarket() {
        return UnsafeApi.getBoolean(getChunk(), offset + IS_MARKET);
    }

    void setMarket(boolean value) {
        UnsafeApi.putBoolean(getChunk(), offset + IS_MARKET, value);
    }

    boolean isImmediateOrCancel() {
        return UnsafeApi.getBoolean(getChunk(), offset + IS_IMMEDIATE_OR_CANCEL);
    }

    void setImmediateOrCancel(boolean value) {
        UnsafeApi.putBoolean(getChunk(), offset + IS_IMMEDIATE_OR_CANCEL, value);
    }

    long getClientId() {
        return UnsafeApi.getLong(getChunk(), offset + CLIENT_ID);
    }

    void setClientId(long value) {
        UnsafeApi.putLong(getChunk(), offset + CLIENT_ID, value);
    }

    long getPrice() {
        return UnsafeApi.getLong(getChunk(), offset + PRICE);
    }

    void setPrice(long value) {
        UnsafeApi.putLong(getChunk(), offset + PRICE, value);
    }

    long getFreezePrice() {
        return UnsafeApi.getLong(getChunk(), offset + FREEZE_PRICE);
    }

    void setFreezePrice(long value) {
        UnsafeApi.putLong(getChunk(), offset + FREEZE_PRICE, value);
    }

    long getLotMargin() {
        return UnsafeApi.getLong(getChunk(), offset + LOT_MARGIN);
    }

    void setLotMargin(long value) {
        UnsafeApi.putLong(getChunk(), offset + LOT_MARGIN, value);
    }

    long getFrozen() {
        return UnsafeApi.getLong(getChunk(), offset + FROZEN);
    }

    void setFrozen(long value) {
        UnsafeApi.putLong(getChunk(), offset + FROZEN, value);
    }

    @Override
    public int getQuantity() {
        return UnsafeApi.getInt(getChunk(), offset + QUANTITY);
    }

    void setQuantity(int value) {
        UnsafeApi.putInt(getChunk(), offset + QUANTITY, value);
    }

    @Override
    public int getFilledQuantity() {
        return UnsafeApi.getInt(getChunk(), offset + FILLED_QUANTITY);
    }

    void setFilledQuantity(int value) {
        UnsafeApi.putInt(getChunk(), offset + FILLED_QUANTITY, value);
    }

    int getHeldLots() {
        return UnsafeApi.getInt(getChunk(), offset + HELD_LOTS);
    }

    void setHeldLots(int value) {
        UnsafeApi.putInt(getChunk(), offset + HELD_LOTS, value);
    }

    int getEpoch() {
        return UnsafeApi.getInt(getChunk(), offset + EPOCH);
    }

    void setEpoch(int value) {
        UnsafeApi.putInt(getChunk(), offset + EPOCH, value);
    }

    long getAveragePriceFloor() {
        return UnsafeApi.getLong(getChunk(), offset + AVERAGE_PRICE_FLOOR);
    }

    void setAveragePriceFloor(long value) {
        UnsafeApi.putLong(getChunk(), offset + AVERAGE_PRICE_FLOOR, value);
    }

    int getAveragePriceRemainder() {
        return UnsafeApi.getInt(getChunk(), offset + AVERAGE_PRICE_REMAINDER);
    }

    void setAveragePriceRemainder(int value) {
        UnsafeApi.putInt(getChunk(), offset + AVERAGE_PRICE_REMAINDER, value);
    }

    void clearFills() {
        setFilledQuantity(0);
        setAveragePriceFloor(0);
        setAveragePriceRemainder(0);
    }

    void addFill(int lots, long fillPrice) {
        setFilledQuantity(getFilledQuantity() + lots);
        long difference = fillPrice - getAveragePriceFloor();
        long remainder = (long) Math.floorMod(difference, getFilledQuantity()) * lots + getAveragePriceRemainder();
        setAveragePriceFloor(getAveragePriceFloor()
                + Math.floorDiv(difference, getFilledQuantity()) * lots
                + remainder / getFilledQuantity());
        setAveragePriceRemainder((int) (remainder % getFilledQuantity()));
    }

    @Override
    public long getAveragePrice() {
        return getAveragePriceFloor() < 0 && getAveragePriceRemainder() > 0
                ? getAveragePriceFloor() + 1
                : getAveragePriceFloor();
    }

    /** Returns why the gateway has asked the engine to remove the order, or {@code NONE}. */
    Reason getCancelReason() {
        return Reason.get(getCancelReasonCode());
    }

    void setCancelReason(Reason reason) {
        setCancelReasonCode(reason.value());
    }

    boolean isBeingCancelled() {
        return getCancelReasonCode() != Reason.NONE.value();
    }

    /** Returns whether the order opens or closes long lots. */
    boolean isLongSide() {
        return isBuy() == isOpening();
    }

    int getOpenQuantity() {
        return getQuantity() - getFilledQuantity();
    }

    @Override
    public long getLimitPrice() {
        return isMarket() ? Messages.NO_PRICE : getPrice();
    }

    Side getSide() {
        return isBuy() ? Side.BUY : Side.SELL;
    }

    Effect getEffect() {
        return isOpening() ? Effect.OPEN : Effect.CLOSE;
    }

    TimeInForce getTimeInForce() {
        return isImmediateOrCancel() ? TimeInForce.IOC : TimeInForce.DAY;
    }

    /** Writes all but the key, the links and the pending requests. */
    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(getOrderId());
        output.writeLong(getClientId());
        output.writeLong(getPrice());
        output.writeLong(getFreezePrice());
        output.writeLong(getLotMargin());
        output.writeInt(getQuantity());
        output.writeInt(getFilledQuantity());
        output.writeLong(getFrozen());
        output.writeInt(getHeldLots());
        output.writeInt(getAccount());
        output.writeInt(getContract());
        output.writeInt(getEpoch());
        output.writeBoolean(isBuy());
        output.writeBoolean(isOpening());
        output.writeBoolean(isMarket());
        output.writeBoolean(isImmediateOrCancel());
        output.writeLong(getCancelRequestId());
        output.writeShort(getCancelReasonCode());
        if (getFilledQuantity() > 0) {
            output.writeLong(getAveragePriceFloor());
            output.writeInt(getAveragePriceRemainder());
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        setOrderId(input.readLong());
        setClientId(input.readLong());
        setPrice(input.readLong());
        setFreezePrice(input.readLong());
        setLotMargin(input.readLong());
        setQuantity(input.readInt());
        setFilledQuantity(input.readInt());
        setFrozen(input.readLong());
        setHeldLots(input.readInt());
        setAccount(input.readInt());
        setContract(input.readInt());
        setEpoch(input.readInt());
        setBuy(input.readBoolean());
        setOpening(input.readBoolean());
        setMarket(input.readBoolean());
        setImmediateOrCancel(input.readBoolean());
        setCancelRequestId(input.readLong());
        setCancelReasonCode(input.readShort());
        if (getFilledQuantity() > 0) {
            setAveragePriceFloor(input.readLong());
            setAveragePriceRemainder(input.readInt());
        }
    }
}
