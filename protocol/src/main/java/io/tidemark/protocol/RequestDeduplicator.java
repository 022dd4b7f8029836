package io.tidemark.protocol;

import io.tidemark.protocol.wire.RequestBatchDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Replicated state that applies each request of a {@code RequestBatch} once, however often the client sends it.
 *
 * <p>The table is bounded: when it is full, the least recently active half is evicted. A later batch of an evicted
 * client does not start at its {@code clientId} and is dropped, so its outcome stays unknown to that client.
 */
public final class RequestDeduplicator {
    public static final int MAX_CLIENT_COUNT = 16_384;

    /** Receives the requests that have not been applied before. */
    @FunctionalInterface
    public interface RequestHandler {
        void onRequest(long requestId, DirectBuffer buffer, int offset);
    }

    private static final class Client {
        final long clientId;
        long nextRequestId;
        long lastBatchNumber;

        Client(long clientId, long nextRequestId, long lastBatchNumber) {
            this.clientId = clientId;
            this.nextRequestId = nextRequestId;
            this.lastBatchNumber = lastBatchNumber;
        }
    }

    private final RequestBatchDecoder batch = new RequestBatchDecoder();
    private final Long2ObjectHashMap<Client> clients = new Long2ObjectHashMap<>();
    private long batchCount;

    /** Applies a well-formed batch. One that leaves a gap after the client's last applied request is dropped. */
    public void applyBatch(DirectBuffer buffer, int offset, int length, RequestHandler handler) {
        long clientId = Messages.wrapDecoder(batch, buffer, offset).clientId();
        long requestId = batch.firstRequestId();
        if (requestId > getNextRequestId(clientId)) {
            return;
        }
        Client client = getOrAddClient(clientId);
        client.lastBatchNumber = ++batchCount;
        int position = offset + Messages.getFixedLength(buffer, offset);
        for (; position < offset + length; position += Messages.getFixedLength(buffer, position), requestId++) {
            if (requestId == client.nextRequestId) {
                client.nextRequestId++;
                handler.onRequest(requestId, buffer, position);
            }
        }
    }

    /** Returns the id of the client's first request that is not applied yet. */
    public long getNextRequestId(long clientId) {
        Client client = clients.get(clientId);
        return client == null ? clientId : client.nextRequestId;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(batchCount);
        output.writeInt(clients.size());
        for (Client client : listClientsByActivity()) {
            output.writeLong(client.clientId);
            output.writeLong(client.nextRequestId);
            output.writeLong(client.lastBatchNumber);
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        batchCount = input.readLong();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            Client client = new Client(input.readLong(), input.readLong(), input.readLong());
            clients.put(client.clientId, client);
        }
    }

    private Client getOrAddClient(long clientId) {
        Client client = clients.get(clientId);
        if (client == null) {
            if (clients.size() == MAX_CLIENT_COUNT) {
                listClientsByActivity().subList(0, MAX_CLIENT_COUNT / 2).forEach(idle -> clients.remove(idle.clientId));
            }
            client = new Client(clientId, clientId, 0);
            clients.put(clientId, client);
        }
        return client;
    }

    private List<Client> listClientsByActivity() {
        return clients.values().stream()
                .sorted(Comparator.comparingLong(client -> client.lastBatchNumber))
                .toList();
    }
}
