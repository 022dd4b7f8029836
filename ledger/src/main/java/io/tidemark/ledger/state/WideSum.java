package io.tidemark.ledger.state;

import io.tidemark.protocol.Money;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * An exact signed 128-bit sum. A shard cannot refuse a fill or a mark, so its totals must not overflow, however large
 * the positions are.
 */
public final class WideSum {
    /** Results saturate here, far beyond any balance, so that a few of them can be added in a {@code long}. */
    public static final long MAX_RESULT = 10 * Money.MAX_CENTS;

    private long high;
    private long low;

    public static long clampResult(long value) {
        return Math.max(-MAX_RESULT, Math.min(MAX_RESULT, value));
    }

    public void addProduct(long first, long second) {
        long sum = low + first * second;
        long carry = Long.compareUnsigned(sum, low) < 0 ? 1 : 0;
        high = Math.addExact(high, Math.multiplyHigh(first, second) + carry);
        low = sum;
    }

    /** Returns {@code floor(sum / divisor)}, saturated at {@link #MAX_RESULT}. {@code divisor} is positive. */
    public long divideRoundingDown(long divisor) {
        if (high == low >> 63) {
            return clampResult(Math.floorDiv(low, divisor));
        }
        BigInteger sum = toBigInteger();
        BigInteger wideDivisor = BigInteger.valueOf(divisor);
        BigInteger quotient = sum.subtract(sum.mod(wideDivisor)).divide(wideDivisor);
        return quotient.bitLength() < Long.SIZE
                ? clampResult(quotient.longValueExact())
                : quotient.signum() * MAX_RESULT;
    }

    /** Returns the sum modulo the positive {@code divisor}. */
    public long computeRemainder(long divisor) {
        return toBigInteger().mod(BigInteger.valueOf(divisor)).longValueExact();
    }

    void add(WideSum other) {
        long sum = low + other.low;
        high += other.high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0);
        low = sum;
    }

    static WideSum selectMinimum(WideSum first, WideSum second) {
        boolean isFirstLess =
                first.high == second.high ? Long.compareUnsigned(first.low, second.low) < 0 : first.high < second.high;
        return isFirstLess ? first : second;
    }

    public void copyFrom(WideSum other) {
        high = other.high;
        low = other.low;
    }

    void clear() {
        high = 0;
        low = 0;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(high);
        output.writeLong(low);
    }

    public void readSnapshot(DataInput input) throws IOException {
        high = input.readLong();
        low = input.readLong();
    }

    private BigInteger toBigInteger() {
        return new BigInteger(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
    }
}
