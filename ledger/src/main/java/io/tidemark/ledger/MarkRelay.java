package io.tidemark.ledger;

import io.tidemark.margin.Anchor;
import io.tidemark.margin.Contract;
import io.tidemark.margin.MarkEvents;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MarkAnchorEncoder;
import io.tidemark.protocol.wire.MarkSyncEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Passes trades and anchors between two engines that cannot reach each other. An engine ignores repetitions, but they would fill its channel
 * during an outage, so the trades of a contract are sent again only after a change.
 */
final class MarkRelay {
    private final Shard shard;
    private final MarkEvents events;

    /** By engine, the contracts whose current trades it has been sent. */
    private final BitSet[] sentContracts;

    MarkRelay(Shard shard, MarkEvents events) {
        this.shard = shard;
        this.events = events;
        sentContracts =
                Stream.generate(BitSet::new).limit(shard.layout.engineCount()).toArray(BitSet[]::new);
    }

    /** Follows each message of the feed for {@code contract} that is no anchor. */
    void onEvent(int contract) {
        for (BitSet contracts : sentContracts) {
            contracts.clear(contract);
        }
    }

    /** Sends {@code targetEngine} the trades of {@code sourceEngine} and all anchors, in the products that the two share. */
    void relayEvents(int sourceEngine, int targetEngine) {
        if (shard.outbox.isResponsive(shard.layout.getEngineGroup(targetEngine))) {
            sendEvents(sourceEngine, targetEngine);
        }
    }

    /** Sends the engine of {@code sourceGroup} the events of all other engines, and then the response. */
    void respondToSync(int sourceGroup, long syncId) {
        int targetEngine = shard.layout.getIndexInRole(sourceGroup);
        IntStream.range(0, shard.layout.engineCount())
                .filter(engine -> engine != targetEngine)
                .forEach(engine -> sendEvents(engine, targetEngine));
        shard.writer.send(
                sourceGroup,
                shard.writer.begin(new MarkSyncEncoder()).syncId(syncId).isResponse(Flag.TRUE));
    }

    void writeSnapshot(DataOutput output) throws IOException {
        for (BitSet contracts : sentContracts) {
            Snapshots.writeBits(output, contracts);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        for (BitSet contracts : sentContracts) {
            Snapshots.readBits(input, contracts);
        }
    }

    private void sendEvents(int sourceEngine, int targetEngine) {
        int targetGroup = shard.layout.getEngineGroup(targetEngine);
        ReferenceData data = shard.getReferenceData();
        BitSet products = selectProducts(data, sourceEngine);
        products.and(selectProducts(data, targetEngine));
        var encoder = new MarkAnchorEncoder();
        BitSet sent = sentContracts[targetEngine];
        products.stream().forEach(product -> {
            events.sendTrades(
                    product,
                    contract -> data.getContract(contract).engine() == sourceEngine && !sent.get(contract),
                    /* firstStamp= */ 0,
                    shard.writer,
                    targetGroup);
            for (int contract : events.getContracts(product)) {
                if (data.getContract(contract).engine() == sourceEngine) {
                    sent.set(contract);
                }
                Anchor anchor = events.getAnchor(contract);
                if (anchor.stamp() > 0) {
                    anchor.encodeMessage(shard.writer.begin(encoder), contract, shard.getWallTimeUs());
                    shard.writer.send(targetGroup, encoder);
                }
            }
        });
    }

    private static BitSet selectProducts(ReferenceData data, int engine) {
        return data.getContracts().stream()
                .filter(contract -> contract.engine() == engine)
                .mapToInt(Contract::product)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
