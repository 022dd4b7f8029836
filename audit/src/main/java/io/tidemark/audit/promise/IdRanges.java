package io.tidemark.audit.promise;

import org.agrona.collections.LongArrayList;

/** A set of nearly ascending ids. Consecutive ones share a range, so its size does not grow with a client's counter. */
final class IdRanges {
    /** The first and the last id of each range, ascending. */
    private final LongArrayList bounds = new LongArrayList();

    /** Returns false if the set already has {@code id}. */
    boolean addId(long id) {
        int index = bounds.size();
        while (index > 0 && bounds.getLong(index - 2) > id) {
            index -= 2;
        }
        if (index > 0 && bounds.getLong(index - 1) >= id) {
            return false;
        }
        boolean extendsPrevious = index > 0 && bounds.getLong(index - 1) == id - 1;
        boolean extendsNext = index < bounds.size() && bounds.getLong(index) == id + 1;
        if (extendsPrevious && extendsNext) {
            bounds.removeAt(index);
            bounds.removeAt(index - 1);
        } else if (extendsPrevious || extendsNext) {
            bounds.setLong(extendsPrevious ? index - 1 : index, id);
        } else {
            bounds.addLong(index, id);
            bounds.addLong(index, id);
        }
        return true;
    }

    int getRangeCount() {
        return bounds.size() / 2;
    }
}
