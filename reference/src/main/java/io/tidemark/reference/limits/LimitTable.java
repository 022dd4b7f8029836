package io.tidemark.reference.limits;

import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.base.SelfMatchKeys;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The limits of one account: a row of defaults, and a row for each product with a value of its own. A lower value is stricter. Immutable. */
@SuppressWarnings("EnumOrdinal") // The ordinal of a kind is its column.
public final class LimitTable {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    /** Selects the row of the defaults. */
    public static final int ALL_PRODUCTS = -1;

    /** The kinds that are numbers. */
    public static final List<Kind> COLUMNS =
            Stream.of(Kind.values()).filter(kind -> kind != Kind.PRODUCTS).toList();

    /** The product precedes the columns. */
    private static final int ROW_LENGTH = 1 + COLUMNS.size();

    public static final LimitTable EMPTY = new Builder().build();

    /** Sorted by product, so the defaults are first. */
    private final long[] rows;

    /** Null allows all. */
    private final @Nullable BitSet allowedProducts;

    // A summary of the rows, so that an order far from all limits reads only this object.
    private final long credit;
    private final long lowestOrderValue;
    private final long lowestPositionLimit;
    private final int lowestOrderQuantity;
    private final int selfMatchId;

    /** Has the bit {@code product % 64} if the account may open in every such product below {@link #summarizedProductCount}. */
    private final long openableProducts;

    private final int summarizedProductCount;

    private LimitTable(long[] rows, @Nullable BitSet allowedProducts) {
        this.rows = rows;
        this.allowedProducts = allowedProducts;
        credit = findLowest(Kind.CREDIT);
        lowestOrderValue = findLowest(Kind.MAX_ORDER_VALUE);
        lowestPositionLimit = Math.min(findLowest(Kind.MAX_LONG), findLowest(Kind.MAX_SHORT));
        lowestOrderQuantity = (int) Math.min(Integer.MAX_VALUE, findLowest(Kind.MAX_ORDER_QUANTITY));
        selfMatchId =
                findLowest(Kind.SELF_MATCH_ID) == NO_LIMIT ? SelfMatchKeys.NONE : (int) findLowest(Kind.SELF_MATCH_ID);
        summarizedProductCount = allowedProducts == null ? Integer.MAX_VALUE : allowedProducts.length();
        long mask = findLowest(Kind.CLOSE_ONLY) == 0 ? 0 : -1;
        for (int product = 0; allowedProducts != null && product < summarizedProductCount; product++) {
            mask &= allowedProducts.get(product) ? -1 : ~(1L << product);
        }
        openableProducts = mask;
    }

    /** Returns true only if an opening order of {@code quantity} lots passes in {@code product}, apart from its value, position and credit. */
    public boolean isClearlyAllowed(int product, int quantity) {
        return quantity <= lowestOrderQuantity
                && product < summarizedProductCount
                && (openableProducts & (1L << product)) != 0;
    }

    public long getLowestOrderValue() {
        return lowestOrderValue;
    }

    /** Returns the lowest of any product and side. */
    public long getLowestPositionLimit() {
        return lowestPositionLimit;
    }

    public long getCredit() {
        return credit;
    }

    /** Returns the product's own value, or else the default. Does not allocate. */
    public long getLimit(Kind kind, int product) {
        long limit = getOwnLimit(kind, product);
        return limit == NO_LIMIT ? rows[1 + kind.ordinal()] : limit;
    }

    /** Returns the key of an order that was sent with {@code orderKey}. */
    public int selectSelfMatchKey(int orderKey) {
        return selfMatchId == SelfMatchKeys.NONE
                ? orderKey
                : SelfMatchKeys.createKey(selfMatchId, SelfMatchKeys.cancelsIncoming(orderKey));
    }

    public long getOwnLimit(Kind kind, int product) {
        int low = 0;
        int high = rows.length / ROW_LENGTH - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rows[middle * ROW_LENGTH] < product) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return rows[low * ROW_LENGTH] == product ? rows[low * ROW_LENGTH + 1 + kind.ordinal()] : NO_LIMIT;
    }

    /** Returns why the account may not open in {@code product}, or {@code NONE}. */
    public Reason checkOpening(int product) {
        if (allowedProducts != null && !allowedProducts.get(product)) {
            return Reason.PRODUCT_NOT_ALLOWED;
        }
        return getLimit(Kind.CLOSE_ONLY, product) == 0 ? Reason.CLOSE_ONLY : Reason.NONE;
    }

    /** Returns the products with a value of their own. */
    public IntStream streamProducts() {
        return IntStream.rangeClosed(1, getProductCount()).map(row -> (int) rows[row * ROW_LENGTH]);
    }

    public int getProductCount() {
        return rows.length / ROW_LENGTH - 1;
    }

    /** Returns null if all are allowed. */
    public @Nullable IntStream streamAllowedProducts() {
        return allowedProducts == null ? null : allowedProducts.stream();
    }

    public boolean isEmpty() {
        return equals(EMPTY);
    }

    /** For prefetching: reads both ends of the summary, and returns a meaningless sum. */
    public long loadFields() {
        return (long) lowestOrderQuantity + summarizedProductCount;
    }

    /** Returns the stricter of each two values, and this table's self-match id if it has one. */
    LimitTable intersect(LimitTable other) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        var result = new Builder();
        IntStream.concat(IntStream.of(ALL_PRODUCTS), IntStream.concat(streamProducts(), other.streamProducts()))
                .forEach(product -> COLUMNS.stream()
                        .filter(kind -> kind.isPerProduct() || product == ALL_PRODUCTS)
                        .forEach(kind -> result.setLimit(
                                kind, product, Math.min(getLimit(kind, product), other.getLimit(kind, product)))));
        if (getLimit(Kind.SELF_MATCH_ID, ALL_PRODUCTS) != NO_LIMIT) {
            result.setLimit(Kind.SELF_MATCH_ID, ALL_PRODUCTS, getLimit(Kind.SELF_MATCH_ID, ALL_PRODUCTS));
        }
        if (allowedProducts == null || other.allowedProducts == null) {
            result.setAllowedProducts(allowedProducts == null ? other.allowedProducts : allowedProducts);
        } else {
            var commonProducts = (BitSet) allowedProducts.clone();
            commonProducts.and(other.allowedProducts);
            result.setAllowedProducts(commonProducts);
        }
        return result.build();
    }

    public Builder toBuilder() {
        var builder = new Builder();
        for (int start = 0; start < rows.length; start += ROW_LENGTH) {
            builder.rowsByProduct.put((int) rows[start], Arrays.copyOfRange(rows, start, start + ROW_LENGTH));
        }
        builder.setAllowedProducts(allowedProducts);
        return builder;
    }

    /** A row is its product, a mask of the columns that are set, and their values. */
    void writeTo(DataOutput output) throws IOException {
        output.writeShort(getProductCount());
        for (int start = 0; start < rows.length; start += ROW_LENGTH) {
            int mask = 0;
            for (int column = 1; column < ROW_LENGTH; column++) {
                mask |= rows[start + column] == NO_LIMIT ? 0 : 1 << column;
            }
            output.writeShort((int) rows[start]);
            output.writeByte(mask);
            for (int column = 1; column < ROW_LENGTH; column++) {
                if (rows[start + column] != NO_LIMIT) {
                    output.writeLong(rows[start + column]);
                }
            }
        }
        output.writeBoolean(allowedProducts != null);
        if (allowedProducts != null) {
            Snapshots.writeBits(output, allowedProducts);
        }
    }

    static LimitTable readFrom(DataInput input) throws IOException {
        long[] rows = new long[(input.readShort() + 1) * ROW_LENGTH];
        for (int start = 0; start < rows.length; start += ROW_LENGTH) {
            rows[start] = input.readShort();
            int mask = input.readUnsignedByte();
            for (int column = 1; column < ROW_LENGTH; column++) {
                rows[start + column] = (mask & (1 << column)) == 0 ? NO_LIMIT : input.readLong();
            }
        }
        var table = new LimitTable(rows, input.readBoolean() ? BitSet.valueOf(Snapshots.readBytes(input)) : null);
        return table.isEmpty() ? EMPTY : table;
    }

    private long findLowest(Kind kind) {
        long lowest = NO_LIMIT;
        for (int index = 1 + kind.ordinal(); index < rows.length; index += ROW_LENGTH) {
            lowest = Math.min(lowest, rows[index]);
        }
        return lowest;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof LimitTable table
                && Arrays.equals(rows, table.rows)
                && Objects.equals(allowedProducts, table.allowedProducts);
    }

    @Override
    public int hashCode() {
        return Objects.hash(Arrays.hashCode(rows), allowedProducts);
    }

    public static final class Builder {
        private final SortedMap<Integer, long[]> rowsByProduct = new TreeMap<>();
        private @Nullable BitSet allowedProducts;

        private Builder() {
            rowsByProduct.put(ALL_PRODUCTS, createRow(ALL_PRODUCTS));
        }

        /** {@link #NO_LIMIT} removes the value. */
        public Builder setLimit(Kind kind, int product, long limit) {
            long[] row = rowsByProduct.computeIfAbsent(product, Builder::createRow);
            row[1 + kind.ordinal()] = limit;
            if (product != ALL_PRODUCTS && Arrays.equals(row, createRow(product))) {
                rowsByProduct.remove(product);
            }
            return this;
        }

        /** Null allows all. The caller must not change {@code products} afterwards. */
        public void setAllowedProducts(@Nullable BitSet products) {
            allowedProducts = products;
        }

        public LimitTable build() {
            var rows = LongBuffer.allocate(rowsByProduct.size() * ROW_LENGTH);
            rowsByProduct.values().forEach(rows::put);
            return new LimitTable(rows.array(), allowedProducts);
        }

        private static long[] createRow(int product) {
            long[] row = new long[ROW_LENGTH];
            Arrays.fill(row, NO_LIMIT);
            row[0] = product;
            return row;
        }
    }
}
