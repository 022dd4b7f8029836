package io.tidemark.ledger;

import io.tidemark.margin.Anchor;
import io.tidemark.margin.Contract;
import io.tidemark.margin.MarkEvents;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MarkAnchorEncoder;
import io.tidemark.protocol.wire.MarkSyncEncoder;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Passes trades and anchors between two engines that cannot reach each other. An engine ignores repetitions, so it keeps no state. */
final class MarkRelay {
    private MarkRelay() {}

    /** Sends {@code targetEngine} the trades of {@code sourceEngine} and all anchors, in the products that the two share. */
    static void relayEvents(Shard shard, MarkEvents events, int sourceEngine, int targetEngine) {
        if (shard.outbox.isResponsive(shard.layout.getEngineGroup(targetEngine))) {
            sendEvents(shard, events, sourceEngine, targetEngine);
        }
    }

    /** Sends the engine of {@code sourceGroup} the events of all other engines, and then the response. */
    static void respondToSync(Shard shard, MarkEvents events, int sourceGroup, long syncId) {
        int targetEngine = shard.layout.getIndexInRole(sourceGroup);
        IntStream.range(0, shard.layout.engineCount())
                .filter(engine -> engine != targetEngine)
                .forEach(engine -> sendEvents(shard, events, engine, targetEngine));
        shard.writer.send(
                sourceGroup,
                shard.writer.begin(new MarkSyncEncoder()).syncId(syncId).isResponse(Flag.TRUE));
    }

    private static void sendEvents(Shard shard, MarkEvents events, int sourceEngine, int targetEngine) {
        int targetGroup = shard.layout.getEngineGroup(targetEngine);
        ReferenceData data = shard.getReferenceData();
        BitSet products = selectProducts(data, sourceEngine);
        products.and(selectProducts(data, targetEngine));
        var encoder = new MarkAnchorEncoder();
        products.stream().forEach(product -> {
            events.sendTrades(
                    product,
                    contract -> data.getContract(contract).engine() == sourceEngine,
                    /* firstStamp= */ 0,
                    shard.writer,
                    targetGroup);
            for (int contract : events.getContracts(product)) {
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
