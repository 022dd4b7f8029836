package io.tidemark.engine.feed;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.PriceBoundEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * The {@code SetMark} requests beyond the daily limits. A shard with stale prices assumes the day's bounds, so such a mark waits until
 * shard 0 has widened those at all shards. A contract has at most one {@code PriceBound} request in progress.
 */
final class DeferredMarks {
    private static final long SUPERSEDED = Long.MIN_VALUE;

    private final Map<Integer, Long> pricesByContract = new TreeMap<>();
    private final int authorityGroup;
    private final MessageWriter writer;

    DeferredMarks(int authorityGroup, MessageWriter writer) {
        this.authorityGroup = authorityGroup;
        this.writer = writer;
    }

    void deferMark(int contract, long price) {
        if (pricesByContract.put(contract, price) == null) {
            writer.send(
                    authorityGroup,
                    writer.begin(new PriceBoundEncoder()).price(price).contract(contract));
        }
    }

    /** Follows a later mark of {@code contract}. */
    void supersedeMark(int contract) {
        pricesByContract.replace(contract, SUPERSEDED);
    }

    /** Follows a settlement. */
    void supersedeAllMarks() {
        pricesByContract.replaceAll((contract, price) -> SUPERSEDED);
    }

    /** Follows shard 0's {@code PriceBound}, and returns whether a mark at {@code boundPrice} is now due. */
    boolean tryReleaseMark(int contract, long boundPrice) {
        Long price = pricesByContract.remove(contract);
        if (price != null && price != SUPERSEDED && price != boundPrice) {
            deferMark(contract, price);
        }
        return price != null && price == boundPrice;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, pricesByContract.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> pricesByContract.put(input.readInt(), input.readLong()));
    }
}
