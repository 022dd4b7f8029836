package io.tidemark.replication.log.raft;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** Hashes every entry into a chain, and fails if any replica has ever had another hash after the same number of entries. */
public final class HashChainMachine implements StateMachine {
    private final List<Long> expectedHashes;
    private final int snapshotPaddingLength;
    long entryCount;
    long hash;
    long lastCommandId;

    // For tests that shift no wall clock. Not replicated.
    long maxOmittedNs = -1;
    long omittedNs;
    private long previousWallTimeUs;
    private long entryWallTimeUs;

    HashChainMachine(List<Long> expectedHashes, int snapshotPaddingLength) {
        this.expectedHashes = expectedHashes;
        this.snapshotPaddingLength = snapshotPaddingLength;
    }

    @Override
    public void beginEntry(long logTimeNs, long wallTimeUs) {
        previousWallTimeUs = entryWallTimeUs;
        entryWallTimeUs = wallTimeUs;
        addToHash(logTimeNs);
        addToHash(wallTimeUs);
    }

    @Override
    public void limitOmittedTime(long limitNs) {
        addToHash(limitNs);
        maxOmittedNs = limitNs;
        omittedNs = TimeUnit.MICROSECONDS.toNanos(entryWallTimeUs - previousWallTimeUs);
    }

    @Override
    public void onLeaderChange() {
        addToHash(-1);
    }

    @Override
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        long commandId = buffer.getLong(offset + length - Long.BYTES);
        Invariant.check(commandId > lastCommandId, "commands apply once, in order", commandId, lastCommandId);
        lastCommandId = commandId;
        addToHash(commandId);
    }

    @Override
    public void onMessage(int sourceGroup, DirectBuffer buffer, int offset, int length) {
        throw Invariant.createViolation("a single group receives no message");
    }

    @Override
    public void endEntry() {
        if (entryCount == expectedHashes.size()) {
            expectedHashes.add(hash);
        }
        Invariant.check(expectedHashes.get((int) entryCount) == hash, "a committed entry never changes", entryCount);
        entryCount++;
    }

    @Override
    public long getNextDeadlineNs() {
        return NO_DEADLINE;
    }

    @Override
    public void writeSnapshot(DataOutput output) throws IOException {
        output.write(new byte[snapshotPaddingLength]);
        output.writeLong(entryCount);
        output.writeLong(hash);
        output.writeLong(lastCommandId);
    }

    @Override
    public void readSnapshot(DataInput input) throws IOException {
        input.readFully(new byte[snapshotPaddingLength]);
        entryCount = input.readLong();
        hash = input.readLong();
        lastCommandId = input.readLong();
    }

    private void addToHash(long value) {
        hash = hash * 0x9E3779B97F4A7C15L + value;
    }
}
