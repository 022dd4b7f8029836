package io.tidemark.benchmarks.floor;

import static io.tidemark.benchmarks.reference.Reservation.REQUEST_LENGTH;
import static io.tidemark.benchmarks.reference.Reservation.RESPONSE_LENGTH;

import io.tidemark.benchmarks.reference.Reservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends all waiting requests to both followers as one checksummed batch, syncs its own copy meanwhile, and answers when
 * either follower has acknowledged. One thread, which blocks when idle and does not allocate.
 */
final class FloorLeader {
    /** The length of the requests and their CRC32C. */
    private static final int BATCH_HEADER_LENGTH = 2 * Integer.BYTES;

    private final Selector selector = Selector.open();
    private final Consumer<SelectionKey> keyHandler = this::handleKey;
    private final ServerSocketChannel listener;
    private final FloorLog log;
    private final List<Connection> followers = new ArrayList<>();
    private final List<Connection> clients = new ArrayList<>();
    private final ArrayDeque<Batch> freeBatches = new ArrayDeque<>();
    private final ArrayDeque<Batch> batchesInFlight = new ArrayDeque<>();
    private final ByteBuffer entry = ByteBuffer.allocateDirect(FloorLog.MAX_APPEND_LENGTH);
    private final UnsafeBuffer entryView = new UnsafeBuffer(entry);
    private final CRC32C checksum = new CRC32C();
    private final long batchIntervalNs;
    private long nextBatchNs = System.nanoTime();
    private long syncedPosition;
    private long acknowledgedPosition;

    private record Connection(SocketChannel channel, ByteBuffer input) {}

    /** The responses that are sent once a follower acknowledges {@code endPosition}, in one range for each client. */
    private static final class Batch {
        final ByteBuffer responses =
                ByteBuffer.allocateDirect(FloorLog.MAX_APPEND_LENGTH / REQUEST_LENGTH * RESPONSE_LENGTH);
        final UnsafeBuffer respondToView = new UnsafeBuffer(responses);
        final List<SocketChannel> recipients = new ArrayList<>();
        final IntArrayList endOffsets = new IntArrayList();
        long endPosition;
    }

    FloorLeader(
            ServerSocketChannel listener,
            List<SocketChannel> followerChannels,
            FloorLog log,
            int pipelineDepth,
            long batchIntervalNs)
            throws IOException {
        this.batchIntervalNs = batchIntervalNs;
        this.listener = listener;
        this.log = log;
        listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
        for (SocketChannel channel : followerChannels) {
            followers.add(registerConnection(channel));
        }
        for (int i = 0; i < pipelineDepth; i++) {
            freeBatches.add(new Batch());
        }
    }

    /** Returns when both followers have disconnected, since nothing can commit any more. */
    void serveClients() throws IOException {
        while (followers.get(0).channel.isOpen() || followers.get(1).channel.isOpen()) {
            long delayNs = nextBatchNs - System.nanoTime();
            if (delayNs > 0 && batchesInFlight.isEmpty()) {
                LockSupport.parkNanos(delayNs);
                selector.selectNow(keyHandler);
            } else if (delayNs <= 0 && tryReplicateBatch()) {
                selector.selectNow(keyHandler);
            } else {
                selector.select(keyHandler);
            }
            readAcknowledgements();
            respondToCommittedBatches();
        }
    }

    private Connection registerConnection(SocketChannel channel) throws IOException {
        var connection = new Connection(channel, ByteBuffer.allocateDirect(FloorLog.MAX_APPEND_LENGTH));
        channel.register(selector, SelectionKey.OP_READ, connection);
        return connection;
    }

    private void handleKey(SelectionKey key) {
        try {
            if (!(key.attachment() instanceof Connection connection)) {
                clients.add(registerConnection(Sockets.configureChannel(listener.accept())));
            } else if (!Sockets.tryRead(connection.channel, connection.input)) {
                connection.channel.close();
                clients.removeIf(client -> !client.channel.isOpen());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean tryReplicateBatch() throws IOException {
        if (freeBatches.isEmpty()) {
            return false;
        }
        collectRequests(freeBatches.getFirst());
        int length = entry.position() - BATCH_HEADER_LENGTH;
        if (length == 0) {
            return false;
        }
        nextBatchNs = System.nanoTime() + batchIntervalNs;
        checksum.reset();
        checksum.update(entry.flip().position(BATCH_HEADER_LENGTH));
        entry.putInt(0, length).putInt(Integer.BYTES, (int) checksum.getValue());
        for (int i = 0; i < followers.size(); i++) {
            Sockets.writeUnlessClosed(followers.get(i).channel, entry.rewind());
        }
        log.appendDurably(entry.rewind());
        syncedPosition += entry.limit();
        Batch batch = freeBatches.removeFirst();
        batch.endPosition = syncedPosition;
        batchesInFlight.addLast(batch);
        return true;
    }

    /** Moves the clients' complete requests to {@code entry}, and prepares their responses in {@code batch}. */
    private void collectRequests(Batch batch) {
        entry.clear().position(BATCH_HEADER_LENGTH);
        int responseOffset = 0;
        for (int i = 0; i < clients.size(); i++) {
            ByteBuffer input = clients.get(i).input;
            int length = Math.min(input.position(), entry.remaining()) / REQUEST_LENGTH * REQUEST_LENGTH;
            if (length == 0) {
                continue;
            }
            int start = entry.position();
            entry.put(start, input, 0, length).position(start + length);
            input.flip().position(length).compact();
            for (int offset = start; offset < start + length; offset += REQUEST_LENGTH) {
                Reservation.writeResponse(
                        batch.respondToView, responseOffset, Reservation.getRequestId(entryView, offset), true);
                responseOffset += RESPONSE_LENGTH;
            }
            batch.recipients.add(clients.get(i).channel);
            batch.endOffsets.addInt(responseOffset);
        }
    }

    private void readAcknowledgements() {
        for (int i = 0; i < followers.size(); i++) {
            ByteBuffer input = followers.get(i).input.flip();
            while (input.remaining() >= Long.BYTES) {
                acknowledgedPosition = Math.max(acknowledgedPosition, input.getLong());
            }
            input.compact();
        }
    }

    private void respondToCommittedBatches() throws IOException {
        while (!batchesInFlight.isEmpty() && batchesInFlight.getFirst().endPosition <= acknowledgedPosition) {
            Batch batch = batchesInFlight.removeFirst();
            int start = 0;
            for (int i = 0; i < batch.recipients.size(); i++) {
                int end = batch.endOffsets.getInt(i);
                Sockets.writeUnlessClosed(
                        batch.recipients.get(i), batch.responses.limit(end).position(start));
                start = end;
            }
            batch.recipients.clear();
            batch.endOffsets.clear();
            freeBatches.addFirst(batch);
        }
    }
}
