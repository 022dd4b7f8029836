package io.tidemark.verifier.state;

import java.util.Arrays;

/** The ids of one account's accepted orders since its ids last started. They must increase in the order sent, which need not be the order accepted. */
public final class AcceptedIds {
    private long[] ids = {0};
    private long[] sentTimesUs = {Long.MIN_VALUE};
    private int count = 1;

    /** Returns whether {@code id} is new and positive, and no order with a higher id was sent before {@code sentUs}. */
    public boolean addId(long id, long sentUs) {
        int index = -Arrays.binarySearch(ids, 0, count, id) - 1;
        if (index <= 0) {
            return false;
        }
        if (count == ids.length) {
            ids = Arrays.copyOf(ids, 2 * count);
            sentTimesUs = Arrays.copyOf(sentTimesUs, 2 * count);
        }
        boolean isInOrder = index == count || sentUs <= sentTimesUs[index];
        System.arraycopy(ids, index, ids, index + 1, count - index);
        System.arraycopy(sentTimesUs, index, sentTimesUs, index + 1, count - index);
        ids[index] = id;
        sentTimesUs[index] = sentUs;
        count++;
        return isInOrder;
    }
}
