package io.tidemark.protocol.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS over a non-blocking socket. The public-key steps of a handshake take milliseconds, so they run on a background
 * thread, which then makes the selector report the socket. {@link #close} alone sends no {@code close_notify}: frames carry their
 * length, so a truncated one is never delivered.
 */
final class TlsTransport extends Transport {
    private static final int RECORDS_PER_BUFFER = 2;

    /** A handshake takes about 3 ms, so one thread could not reconnect thousands of sessions within their grace period. */
    private static final int HANDSHAKE_THREAD_COUNT =
            Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));

    /** Its queue holds at most one task for each connection. */
    private static final Executor HANDSHAKE_EXECUTOR = Executors.newFixedThreadPool(HANDSHAKE_THREAD_COUNT, task -> {
        Thread thread = new Thread(task, "tls-handshake");
        thread.setDaemon(true);
        return thread;
    });

    /** Room for about 30 key updates while the socket is full. */
    private static final int KEY_UPDATE_BYTES = 1 << 10;

    private final SSLEngine engine;
    private final int maxRecordLength;
    private final ByteBuffer emptyBuffer = ByteBuffer.allocate(0);

    // Both hold their bytes from index 0 up to their position.
    private final ByteBuffer encryptedInput;
    private final ByteBuffer encryptedOutput;

    private volatile boolean isTaskRunning;
    private @Nullable SSLException startFailure;
    private boolean hasStarted;

    /** Set from the start of a handshake task until the first read after its end. The engine is not used meanwhile. */
    private boolean isAwaitingTask;

    private boolean hasBufferedInput;

    TlsTransport(SelectionKey key, SSLEngine engine) {
        super(key);
        this.engine = engine;
        maxRecordLength = engine.getSession().getPacketBufferSize();
        encryptedInput = ByteBuffer.allocate(RECORDS_PER_BUFFER * maxRecordLength);
        // The engine writes a key update only where a whole record fits, and reading waits for that. So data leaves
        // such room.
        encryptedOutput = ByteBuffer.allocate((RECORDS_PER_BUFFER + 1) * maxRecordLength + KEY_UPDATE_BYTES);
    }

    @Override
    public void read(ByteBuffer destination) throws IOException {
        hasBufferedInput = false;
        if (isTaskRunning) {
            return;
        }
        isAwaitingTask = false;
        int start = destination.position();
        boolean isEndOfStream;
        boolean hasMoreInput;
        Status status;
        // Like a plain read, it takes as much as the destination holds.
        do {
            int passStart = destination.position();
            isEndOfStream = channel.read(encryptedInput) < 0;
            hasMoreInput = !encryptedInput.hasRemaining();
            status = Status.OK;
            while (status == Status.OK && advanceHandshake() && encryptedInput.position() > 0) {
                status = engine.unwrap(encryptedInput.flip(), destination).getStatus();
                encryptedInput.compact();
            }
            hasMoreInput &= destination.position() > passStart && !isAwaitingTask && status != Status.CLOSED;
        } while (hasMoreInput && destination.remaining() >= RECORDS_PER_BUFFER * maxRecordLength);
        boolean hasDelivered = destination.position() > start;
        if (status == Status.BUFFER_OVERFLOW && !hasDelivered) {
            throw new SSLException("a TLS record is longer than " + maxRecordLength + " bytes");
        }
        isEndOfStream |= status == Status.CLOSED;
        if (isEndOfStream && !hasDelivered) {
            throw createEndOfStream();
        }
        hasBufferedInput = isEndOfStream || status == Status.BUFFER_OVERFLOW;
    }

    @Override
    public void write(ByteBuffer source) throws IOException {
        if (isAwaitingTask || !writeRecords() || !advanceHandshake() || isHandshaking()) {
            return;
        }
        do {
            while (source.hasRemaining() && encryptedOutput.remaining() >= 2 * maxRecordLength + KEY_UPDATE_BYTES) {
                encryptRecord(source);
            }
        } while (writeRecords() && source.hasRemaining());
    }

    @Override
    public int getMinReadSpace() {
        return maxRecordLength;
    }

    @Override
    public boolean hasBufferedInput() {
        return hasBufferedInput;
    }

    @Override
    public void setInterest(boolean isReading, boolean hasOutput) {
        if (!isAwaitingTask) {
            boolean isSocketFull = encryptedOutput.position() > 0;
            boolean mustWriteFirst = encryptedOutput.remaining() < maxRecordLength
                    && engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP;
            super.setInterest(isReading && !mustWriteFirst, isSocketFull || (hasOutput && !isHandshaking()));
        }
    }

    @Override
    public void sendClosingAlert() {
        if (isTaskRunning || !channel.isOpen()) {
            return;
        }
        try {
            engine.closeOutbound();
            int producedCount;
            do {
                producedCount = engine.wrap(emptyBuffer, encryptedOutput).bytesProduced();
            } while (producedCount > 0);
            writeRecords();
        } catch (IOException e) {
            // The connection is already lost.
        }
    }

    private boolean isHandshaking() {
        return engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING;
    }

    /** Runs the handshake steps that need no input. Returns false if the engine waits for a task or a full socket. */
    private boolean advanceHandshake() throws IOException {
        if (!hasStarted) {
            hasStarted = true;
            startTask(this::beginHandshake);
            return false;
        }
        if (startFailure != null) {
            throw startFailure;
        }
        while (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
            if (encryptedOutput.remaining() < maxRecordLength && !writeRecords()) {
                return false;
            }
            encryptRecord(emptyBuffer);
        }
        writeRecords();
        if (engine.getHandshakeStatus() != HandshakeStatus.NEED_TASK) {
            return true;
        }
        // The session has no protocol until the first handshake has ended.
        if (engine.getSession().getProtocol().equals(Tls.PREVIOUS_PROTOCOL)) {
            throw new SSLException("the client has started a renegotiation");
        }
        startTask(engine.getDelegatedTask());
        return false;
    }

    /** Runs as a task, because a client generates its key shares here. */
    private void beginHandshake() {
        try {
            engine.beginHandshake();
        } catch (SSLException e) {
            startFailure = e;
        }
    }

    private void startTask(Runnable task) {
        isAwaitingTask = true;
        isTaskRunning = true;
        key.interestOps(0);
        HANDSHAKE_EXECUTOR.execute(() -> runTask(task));
    }

    private void runTask(Runnable task) {
        try {
            if (key.isValid()) {
                task.run();
                isTaskRunning = false;
                key.interestOpsOr(SelectionKey.OP_WRITE);
                key.selector().wakeup();
            }
        } catch (CancelledKeyException e) {
            // The connection was closed during the task, so nothing waits for the result.
        }
    }

    private void encryptRecord(ByteBuffer source) throws IOException {
        Status status = engine.wrap(source, encryptedOutput).getStatus();
        if (status != Status.OK) {
            throw new SSLException("cannot encrypt a TLS record: status " + status);
        }
    }

    /** Returns whether the socket has taken every encrypted byte. */
    private boolean writeRecords() throws IOException {
        super.write(encryptedOutput.flip());
        return encryptedOutput.compact().position() == 0;
    }
}
