package io.tidemark.engine.book;

import io.tidemark.protocol.base.SelfMatchKeys;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * A movable view of one record of an {@link BookOrderPool}: a live order at the engine. Each owner of a view says how long it
 * stays at an order. {@link #moveTo} checks the bounds for all fields.
 */
public final class BookOrder {
    static final int RECORD_LENGTH = 96;

    // The offsets of the fields.
    private static final int KEY = 0;
    private static final int NEXT_IN_BUCKET = 8;
    private static final int PREVIOUS = 12;
    private static final int NEXT = 16;
    private static final int SELF_MATCH_KEY = 20;
    private static final int PRICE = 24;
    private static final int LOT_MARGIN = 32;
    private static final int DEADLINE_NS = 40;
    private static final int CLAIMED_TOP_UP = 48;
    private static final int GATEWAY = 56;
    private static final int CONTRACT = 58;
    private static final int EPOCH = 60;
    private static final int ACCOUNT = 64;
    private static final int QUANTITY = 68;
    private static final int FILLED_QUANTITY = 72;
    private static final int IS_BUY = 76;
    private static final int IS_OPENING = 77;
    private static final int IS_IMMEDIATE_OR_CANCEL = 78;
    private static final int IS_RESTING = 79;
    private static final int GATEWAY_QUANTITY = 80;
    private static final int IS_UNDECIDED = 84;
    private static final int IS_DESK_ORDER = 85;
    private static final int CANCELS_ON_DISCONNECT = 87;
    private static final int SEQUENCE = 88;

    private final BookOrderPool pool;
    private long[] chunk;
    private long offset;
    private int slot;

    public BookOrder(BookOrderPool pool) {
        this.pool = pool;
        chunk = pool.getChunk(BookOrderPool.NO_SLOT);
        moveTo(BookOrderPool.NO_SLOT);
    }

    public BookOrder moveTo(int slot) {
        chunk = pool.getChunk(slot);
        offset = BookOrderPool.toOffset(slot);
        this.slot = slot;
        return this;
    }

    public int getSlot() {
        return slot;
    }

    /** For prefetching: reads the start, the middle and the end of a record, and returns a meaningless sum. */
    static int loadFields(BookOrderPool pool, int slot) {
        long[] chunk = pool.getChunk(slot);
        long offset = BookOrderPool.toOffset(slot);
        return UnsafeApi.getInt(chunk, offset)
                + UnsafeApi.getInt(chunk, offset + DEADLINE_NS)
                + UnsafeApi.getInt(chunk, offset + SEQUENCE);
    }

    /** For prefetching: reads the links within the price level, and returns a meaningless sum. */
    static int loadLinks(BookOrderPool pool, int slot) {
        long[] chunk = pool.getChunk(slot);
        long offset = BookOrderPool.toOffset(slot);
        return UnsafeApi.getInt(chunk, offset + PREVIOUS) + UnsafeApi.getInt(chunk, offset + NEXT);
    }

    public int getOpenQuantity() {
        return getQuantity() - getFilledQuantity();
    }

    /** Returns the open lots that the engine's slices of the limits cover. */
    public int getEngineLots() {
        return isUndecided() ? 0 : getQuantity() - Math.max(getGatewayQuantity(), getFilledQuantity());
    }

    /** Returns how many of the {@code quantity} lots that filled last the engine's slices covered. */
    public int countFilledEngineLots(int quantity) {
        return Math.max(0, Math.min(quantity, getFilledQuantity() - getGatewayQuantity()));
    }

    public long getKey() {
        return UnsafeApi.getLong(getChunk(), offset + KEY);
    }

    void setKey(long key) {
        UnsafeApi.putLong(getChunk(), offset + KEY, key);
    }

    /** Returns a slot. Owned by {@link BookOrderTable}. */
    int getNextInBucket() {
        return UnsafeApi.getInt(getChunk(), offset + NEXT_IN_BUCKET);
    }

    void setNextInBucket(int nextInBucket) {
        UnsafeApi.putInt(getChunk(), offset + NEXT_IN_BUCKET, nextInBucket);
    }

    /** Returns the slot of the previous order at the same price, if the order rests. */
    int getPrevious() {
        return UnsafeApi.getInt(getChunk(), offset + PREVIOUS);
    }

    void setPrevious(int previous) {
        UnsafeApi.putInt(getChunk(), offset + PREVIOUS, previous);
    }

    /** Returns the slot of the next order at the same price, if the order rests. */
    int getNext() {
        return UnsafeApi.getInt(getChunk(), offset + NEXT);
    }

    void setNext(int next) {
        UnsafeApi.putInt(getChunk(), offset + NEXT, next);
    }

    public int getContract() {
        return UnsafeApi.getShort(getChunk(), offset + CONTRACT);
    }

    public void setContract(int contract) {
        UnsafeApi.putShort(getChunk(), offset + CONTRACT, (short) contract);
    }

    /** Returns a key of {@link SelfMatchKeys}. */
    public int getSelfMatchKey() {
        return UnsafeApi.getInt(getChunk(), offset + SELF_MATCH_KEY);
    }

    public void setSelfMatchKey(int key) {
        UnsafeApi.putInt(getChunk(), offset + SELF_MATCH_KEY, key);
    }

    public long getPrice() {
        return UnsafeApi.getLong(getChunk(), offset + PRICE);
    }

    public void setPrice(long price) {
        UnsafeApi.putLong(getChunk(), offset + PRICE, price);
    }

    /** Returns the margin that the gateway has frozen for each open lot. */
    public long getLotMargin() {
        return UnsafeApi.getLong(getChunk(), offset + LOT_MARGIN);
    }

    public void setLotMargin(long lotMargin) {
        UnsafeApi.putLong(getChunk(), offset + LOT_MARGIN, lotMargin);
    }

    /** Returns the time until which the order may wait, off the book, for a top-up. */
    public long getDeadlineNs() {
        return UnsafeApi.getLong(getChunk(), offset + DEADLINE_NS);
    }

    public void setDeadlineNs(long deadlineNs) {
        UnsafeApi.putLong(getChunk(), offset + DEADLINE_NS, deadlineNs);
    }

    /** Returns the amount of the pending claim, if the order is the first of its account to wait. */
    public long getClaimedTopUp() {
        return UnsafeApi.getLong(getChunk(), offset + CLAIMED_TOP_UP);
    }

    public void setClaimedTopUp(long claimedTopUp) {
        UnsafeApi.putLong(getChunk(), offset + CLAIMED_TOP_UP, claimedTopUp);
    }

    public int getGateway() {
        return UnsafeApi.getShort(getChunk(), offset + GATEWAY);
    }

    void setGateway(int gateway) {
        UnsafeApi.putShort(getChunk(), offset + GATEWAY, (short) gateway);
    }

    public int getEpoch() {
        return UnsafeApi.getInt(getChunk(), offset + EPOCH);
    }

    public void setEpoch(int epoch) {
        UnsafeApi.putInt(getChunk(), offset + EPOCH, epoch);
    }

    public int getAccount() {
        return UnsafeApi.getInt(getChunk(), offset + ACCOUNT);
    }

    public void setAccount(int account) {
        UnsafeApi.putInt(getChunk(), offset + ACCOUNT, account);
    }

    public int getQuantity() {
        return UnsafeApi.getInt(getChunk(), offset + QUANTITY);
    }

    public void setQuantity(int quantity) {
        UnsafeApi.putInt(getChunk(), offset + QUANTITY, quantity);
    }

    public int getFilledQuantity() {
        return UnsafeApi.getInt(getChunk(), offset + FILLED_QUANTITY);
    }

    public void setFilledQuantity(int filledQuantity) {
        UnsafeApi.putInt(getChunk(), offset + FILLED_QUANTITY, filledQuantity);
    }

    public boolean isBuy() {
        return UnsafeApi.getBoolean(getChunk(), offset + IS_BUY);
    }

    public void setBuy(boolean isBuy) {
        UnsafeApi.putBoolean(getChunk(), offset + IS_BUY, isBuy);
    }

    public boolean isOpening() {
        return UnsafeApi.getBoolean(getChunk(), offset + IS_OPENING);
    }

    public void setOpening(boolean isOpening) {
        UnsafeApi.putBoolean(getChunk(), offset + IS_OPENING, isOpening);
    }

    public boolean isImmediateOrCancel() {
        return UnsafeApi.getBoolean(getChunk(), offset + IS_IMMEDIATE_OR_CANCEL);
    }

    public void setImmediateOrCancel(boolean isImmediateOrCancel) {
        UnsafeApi.putBoolean(getChunk(), offset + IS_IMMEDIATE_OR_CANCEL, isImmediateOrCancel);
    }

    public boolean isResting() {
        return UnsafeApi.getBoolean(getChunk(), offset + IS_RESTING);
    }

    void setResting(boolean isResting) {
        UnsafeApi.putBoolean(getChunk(), offset + IS_RESTING, isResting);
    }

    /** Returns the order's first lots, filled ones included, which need no lots from the engine's slices. */
    public int getGatewayQuantity() {
        return UnsafeApi.getInt(getChunk(), offset + GATEWAY_QUANTITY);
    }

    public void setGatewayQuantity(int gatewayQuantity) {
        UnsafeApi.putInt(getChunk(), offset + GATEWAY_QUANTITY, gatewayQuantity);
    }

    /** Returns whether the order has yet to pass the limits, and so is not accepted. */
    public boolean isUndecided() {
        return UnsafeApi.getBoolean(getChunk(), offset + IS_UNDECIDED);
    }

    public void setUndecided(boolean isUndecided) {
        UnsafeApi.putBoolean(getChunk(), offset + IS_UNDECIDED, isUndecided);
    }

    /** Returns whether the order is one of the {@link DeskOrders}, which own this field. */
    public boolean isDeskOrder() {
        return UnsafeApi.getBoolean(getChunk(), offset + IS_DESK_ORDER);
    }

    void setDeskOrder(boolean isDeskOrder) {
        UnsafeApi.putBoolean(getChunk(), offset + IS_DESK_ORDER, isDeskOrder);
    }

    public boolean cancelsOnDisconnect() {
        return UnsafeApi.getBoolean(getChunk(), offset + CANCELS_ON_DISCONNECT);
    }

    public void setCancelsOnDisconnect(boolean cancelsOnDisconnect) {
        UnsafeApi.putBoolean(getChunk(), offset + CANCELS_ON_DISCONNECT, cancelsOnDisconnect);
    }

    /** Returns a number that is higher for an order that arrived later, or lost its priority by a later replace. */
    public long getSequence() {
        return UnsafeApi.getLong(getChunk(), offset + SEQUENCE);
    }

    public void setSequence(long sequence) {
        UnsafeApi.putLong(getChunk(), offset + SEQUENCE, sequence);
    }

    public boolean isLive() {
        return getSequence() != 0;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(getGateway());
        output.writeLong(getKey());
        output.writeInt(slot);
        output.writeLong(getSequence());
        output.writeLong(getPrice());
        output.writeLong(getLotMargin());
        output.writeLong(getDeadlineNs());
        output.writeLong(getClaimedTopUp());
        output.writeInt(getEpoch());
        output.writeInt(getAccount());
        output.writeInt(getContract());
        output.writeInt(getQuantity());
        output.writeInt(getFilledQuantity());
        output.writeBoolean(isBuy());
        output.writeBoolean(isOpening());
        output.writeBoolean(isImmediateOrCancel());
        output.writeInt(getGatewayQuantity());
        SelfMatchKeys.writeWithFlag(output, cancelsOnDisconnect(), getSelfMatchKey());
    }

    public static BookOrder readSnapshot(DataInput input, BookOrderTable orders) throws IOException {
        BookOrder order = orders.insertOrder(input.readInt(), input.readLong(), input.readInt(), input.readLong());
        order.setPrice(input.readLong());
        order.setLotMargin(input.readLong());
        order.setDeadlineNs(input.readLong());
        order.setClaimedTopUp(input.readLong());
        order.setEpoch(input.readInt());
        order.setAccount(input.readInt());
        order.setContract(input.readInt());
        order.setQuantity(input.readInt());
        order.setFilledQuantity(input.readInt());
        order.setBuy(input.readBoolean());
        order.setOpening(input.readBoolean());
        order.setImmediateOrCancel(input.readBoolean());
        order.setGatewayQuantity(input.readInt());
        byte flags = input.readByte();
        order.setCancelsOnDisconnect(SelfMatchKeys.getFlag(flags));
        order.setSelfMatchKey(SelfMatchKeys.readKey(input, flags));
        order.setUndecided(false);
        return order;
    }

    /** An access with a base that may be null may alias any memory, so the compiler would reload every field after it. */
    private long[] getChunk() {
        return Objects.requireNonNull(chunk);
    }
}
