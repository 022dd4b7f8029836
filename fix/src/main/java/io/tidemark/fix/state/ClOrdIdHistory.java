package io.tidemark.fix.state;

import static io.tidemark.fix.state.KeyScrambler.scrambleKey;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * The archived {@code ClOrdID}s of one session, in two forms. The fingerprints tell exactly whether an id was used, but
 * may be evicted. The highest counter of each prefix then still proves an id new, if the client counts upward.
 */
public final class ClOrdIdHistory {
    private static final long NO_COUNTER = -1;

    // The lists give the snapshot an order that is the same in every process.
    private LongArrayList fingerprints = new LongArrayList();
    private LongHashSet scrambledFingerprints = new LongHashSet();
    private LongArrayList prefixes = new LongArrayList();
    private Long2LongHashMap maxCounters = new Long2LongHashMap(NO_COUNTER);
    private boolean hasAllFingerprints = true;
    private boolean hasAllPrefixes = true;

    public int getEntryCount() {
        return fingerprints.size() + prefixes.size();
    }

    void addFingerprint(long fingerprint) {
        if (hasAllFingerprints && scrambledFingerprints.add(scrambleKey(fingerprint))) {
            fingerprints.addLong(fingerprint);
        }
    }

    void addCounter(long prefix, long counter) {
        long key = scrambleKey(prefix);
        if (hasAllPrefixes && maxCounters.put(key, Math.max(counter, maxCounters.get(key))) == NO_COUNTER) {
            prefixes.addLong(prefix);
        }
    }

    boolean containsFingerprint(long fingerprint) {
        return scrambledFingerprints.contains(scrambleKey(fingerprint));
    }

    public boolean hasAllFingerprints() {
        return hasAllFingerprints;
    }

    boolean exceedsMaxCounter(long prefix, long counter) {
        return hasAllPrefixes && counter > maxCounters.get(scrambleKey(prefix));
    }

    /** Evicts all fingerprints, or all counters if the fingerprints are already evicted. New tables release the memory. */
    public void evictEntries() {
        if (hasAllFingerprints) {
            hasAllFingerprints = false;
            fingerprints = new LongArrayList();
            scrambledFingerprints = new LongHashSet();
        } else {
            hasAllPrefixes = false;
            prefixes = new LongArrayList();
            maxCounters = new Long2LongHashMap(NO_COUNTER);
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeBoolean(hasAllFingerprints);
        output.writeBoolean(hasAllPrefixes);
        output.writeInt(fingerprints.size());
        for (int index = 0; index < fingerprints.size(); index++) {
            output.writeLong(fingerprints.getLong(index));
        }
        output.writeInt(prefixes.size());
        for (int index = 0; index < prefixes.size(); index++) {
            output.writeLong(prefixes.getLong(index));
            output.writeLong(maxCounters.get(scrambleKey(prefixes.getLong(index))));
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        hasAllFingerprints = input.readBoolean();
        hasAllPrefixes = input.readBoolean();
        Snapshots.readEach(input, () -> addFingerprint(input.readLong()));
        Snapshots.readEach(input, () -> addCounter(input.readLong(), input.readLong()));
    }
}
