package io.tidemark.model.search;

import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Numbers distinct integer vectors from 0, exactly, with no hashing of states to fingerprints. A vector is stored as the
 * pair of the ids of its halves, recursively, so states share their common parts and most cost one pair.
 */
sealed interface StateTable {
    /** Returns a table for the elements from {@code start} up to, but excluding, {@code end}. */
    static StateTable create(int start, int end) {
        int middle = (start + end) / 2;
        return new Branch(createSubtree(start, middle), createSubtree(middle, end));
    }

    private static StateTable createSubtree(int start, int end) {
        return end - start <= 1 ? new Leaf(start) : create(start, end);
    }

    /** Returns the id of {@code vector}, which is the count of vectors stored before if it is new. */
    int storeVector(int[] vector);

    void loadVector(int id, int[] vector);

    /** One element, which is its own id. */
    record Leaf(int index) implements StateTable {
        @Override
        public int storeVector(int[] vector) {
            return vector[index];
        }

        @Override
        public void loadVector(int id, int[] vector) {
            vector[index] = id;
        }
    }

    /** A range of elements. It caches the last pair, since a successor differs from its parent in few ranges. */
    final class Branch implements StateTable {
        private static final int ABSENT = -1;

        private final Long2LongHashMap ids = new Long2LongHashMap(ABSENT);
        private final LongArrayList pairs = new LongArrayList();
        private final StateTable left;
        private final StateTable right;
        private int lastId = ABSENT;
        private long lastPair;

        private Branch(StateTable left, StateTable right) {
            this.left = left;
            this.right = right;
        }

        @Override
        public int storeVector(int[] vector) {
            long pair = (long) left.storeVector(vector) << Integer.SIZE;
            pair |= Integer.toUnsignedLong(right.storeVector(vector));
            if (pair == lastPair && lastId != ABSENT) {
                return lastId;
            }
            long id = ids.putIfAbsent(pair, pairs.size());
            if (id != ABSENT) {
                return (int) id;
            }
            pairs.addLong(pair);
            return pairs.size() - 1;
        }

        @Override
        public void loadVector(int id, int[] vector) {
            lastId = id;
            lastPair = pairs.getLong(id);
            left.loadVector((int) (lastPair >> Integer.SIZE), vector);
            right.loadVector((int) lastPair, vector);
        }
    }
}
