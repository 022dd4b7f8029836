package io.tidemark.engine.feed;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.PositionQueryEncoder;
import io.tidemark.protocol.wire.PositionTotalDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Compares the engine's open interests with the shards' positions after an upgrade. Releases before 0.3.0 did not count them, and an
 * upgrade to 0.3.0 missed the fills in transit. Each shard sums its positions at the same point of the engine's fills.
 */
final class OpenInterestRecount {
    private final GroupLayout layout;
    private final MessageWriter writer;
    private int awaitedShardCount;

    // By contract: the shards' sums so far, less the engine's count at the query.
    private long[] longErrors = {};
    private long[] shortErrors = {};

    OpenInterestRecount(GroupLayout layout, MessageWriter writer) {
        this.layout = layout;
        this.writer = writer;
    }

    void sendQueries(long[] openInterests) {
        awaitedShardCount = layout.shardCount();
        longErrors = LongStream.of(openInterests).map(lots -> -lots).toArray();
        shortErrors = longErrors.clone();
        layout.listGroups(Role.LEDGER).forEach(group -> writer.send(group, writer.begin(new PositionQueryEncoder())));
    }

    /** Returns what to add to the open interest of each contract. That is an empty array until the last shard has responded. */
    long[] onTotal(PositionTotalDecoder total) {
        if (total.contract() >= 0) {
            longErrors[total.contract()] += total.longLots();
            shortErrors[total.contract()] += total.shortLots();
            return new long[0];
        }
        if (--awaitedShardCount > 0) {
            return new long[0];
        }
        long[] corrections = new long[longErrors.length];
        Arrays.setAll(corrections, contract -> Math.max(longErrors[contract], shortErrors[contract]));
        longErrors = new long[0];
        shortErrors = new long[0];
        return corrections;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(awaitedShardCount);
        output.writeInt(longErrors.length);
        Snapshots.writeLongs(output, longErrors);
        Snapshots.writeLongs(output, shortErrors);
    }

    void readSnapshot(DataInput input) throws IOException {
        awaitedShardCount = input.readInt();
        longErrors = new long[input.readInt()];
        shortErrors = longErrors.clone();
        Snapshots.readLongs(input, longErrors);
        Snapshots.readLongs(input, shortErrors);
    }
}
