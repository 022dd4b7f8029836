package io.tidemark.fix.state;

import io.tidemark.fix.store.MessageQueue;
import io.tidemark.fix.store.ObjectPool;

/**
 * What the sessions of a gateway retain for seconds and then evict. As garbage it would survive a young collection, whose
 * pause delays every client of the gateway.
 */
public final class SessionPools {
    final ObjectPool<MessageQueue.Chunk> chunks = new ObjectPool<>(MessageQueue.Chunk::new);
    final ObjectPool<FixOrder> orders = new ObjectPool<>(FixOrder::new);
    final ObjectPool<ClOrdId> ids = new ObjectPool<>(ClOrdId::new);

    public void clearPools() {
        chunks.clearInstances();
        orders.clearInstances();
        ids.clearInstances();
    }
}
