package io.tidemark.protocol.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A non-blocking TCP connection, plain or TLS, that carries frames: a little-endian int32 length, then that many bytes.
 * Its buffers start small and grow up to their limits, and it allocates nothing for a frame.
 *
 * <p>It manages the interest set of its selection key. The selector's thread, which alone may call, runs {@link #poll}
 * whenever the key is selected and {@link #flush} after sending. After an {@link IOException} it calls {@link #close}.
 */
public final class FramedConnection implements FrameSink, AutoCloseable {
    private static final int PREFIX_LENGTH = Integer.BYTES;

    /**
     * The memory bounds of a connection.
     *
     * @param maxFrameLength the longest frame to receive
     * @param sendBufferLimit {@link #send} refuses frames while this many bytes are unwritten
     */
    public record Limits(int maxFrameLength, int sendBufferLimit) {}

    private final Transport transport;
    private final ByteQueue input = new ByteQueue();
    private final ByteQueue output = new ByteQueue();
    private Limits limits;
    private boolean isConnected;
    private boolean isReading = true;
    private boolean isWriteBlocked;
    private boolean isClosed;

    private FramedConnection(Transport transport, Limits limits) {
        this.transport = transport;
        this.limits = limits;
        this.isConnected = transport.channel.isConnected();
    }

    /** Starts to connect, as {@link Transport#connect} does. Frames that are sent meanwhile are written afterwards. */
    public static FramedConnection connect(
            InetSocketAddress address, @Nullable SSLContext tlsContext, Selector selector, Limits limits)
            throws IOException {
        return new FramedConnection(Transport.connect(address, tlsContext, selector), limits);
    }

    /** Takes over a channel that a listener has accepted. */
    public static FramedConnection accept(
            SocketChannel channel, @Nullable SSLContext tlsContext, Selector selector, Limits limits)
            throws IOException {
        return new FramedConnection(Transport.accept(channel, tlsContext, List.of(Tls.PROTOCOL), selector), limits);
    }

    /** Sets the attachment of the selection key. */
    public void attach(Object attachment) {
        transport.attach(attachment);
    }

    /** Applies from the next frame on, typically once the remote end is authenticated. */
    public void setLimits(Limits limits) {
        this.limits = limits;
    }

    /**
     * Continues connecting and writing, reads once, and passes each complete frame to {@code handler}. After the
     * handler has refused a frame the key is not selected for input, so the owner polls again when it is ready.
     *
     * @throws java.io.EOFException after the last frame, if the remote end has closed the connection
     * @throws ProtocolException if a frame's length is negative or above the limit
     */
    public void poll(FrameHandler handler) throws IOException {
        if (isClosed || (!isConnected && !transport.channel.finishConnect())) {
            return;
        }
        boolean shouldWrite = isWriteBlocked || !isConnected;
        isConnected = true;
        if (isReading || deliverFrames(handler)) {
            do {
                readInput();
            } while (deliverFrames(handler) && transport.hasBufferedInput());
        }
        if (isClosed) {
            return;
        }
        if (shouldWrite || !isReading) {
            writeOutput();
        } else {
            transport.setInterest(true, isWriteBlocked);
        }
    }

    @Override
    public boolean canSend() {
        return !isClosed && output.getLength() < limits.sendBufferLimit();
    }

    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
        if (!canSend()) {
            return false;
        }
        output.reserve(PREFIX_LENGTH + length);
        output.getBuffer().putInt(output.getTail(), length, LITTLE_ENDIAN);
        output.getBuffer().putBytes(output.getTail() + PREFIX_LENGTH, buffer, offset, length);
        output.advanceTail(PREFIX_LENGTH + length);
        return true;
    }

    /** Writes the buffered frames without blocking. Later polls write what the socket does not take now. */
    public void flush() throws IOException {
        if (output.getLength() > 0 && isConnected && !isWriteBlocked && !isClosed) {
            writeOutput();
        }
    }

    /** Returns whether the TCP handshake has completed. */
    public boolean isConnected() {
        return isConnected;
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Returns the heap that the buffers of unhandled and unwritten frames take. */
    public long getBufferBytes() {
        return (long) input.getCapacity() + output.getCapacity();
    }

    /** Returns the remote address, for log messages. */
    public String describeRemoteAddress() {
        return transport.describeRemoteAddress();
    }

    /** Closes the socket and drops unwritten frames. */
    @Override
    public void close() {
        isClosed = true;
        transport.close();
    }

    private void readInput() throws IOException {
        input.reserve(transport.getMinReadSpace());
        ByteBuffer freeSpace = input.viewFreeSpace();
        transport.read(freeSpace);
        input.advanceTail(freeSpace.position() - input.getTail());
        input.growIfFull();
    }

    /** Returns whether the connection is ready for more input. */
    private boolean deliverFrames(FrameHandler handler) throws ProtocolException {
        isReading = true;
        while (isReading && !isClosed && input.getLength() >= PREFIX_LENGTH) {
            int length = input.getBuffer().getInt(input.getHead(), LITTLE_ENDIAN);
            if (length < 0 || length > limits.maxFrameLength()) {
                isReading = false;
                throw new ProtocolException("frame length " + Integer.toUnsignedString(length)
                        + " exceeds the limit of " + limits.maxFrameLength() + " bytes");
            }
            if (input.getLength() < PREFIX_LENGTH + length) {
                break;
            }
            isReading = handler.onFrame(input.getBuffer(), input.getHead() + PREFIX_LENGTH, length);
            if (isReading) {
                input.advanceHead(PREFIX_LENGTH + length);
            }
        }
        return isReading && !isClosed;
    }

    private void writeOutput() throws IOException {
        do {
            ByteBuffer content = output.viewContent();
            transport.write(content);
            isWriteBlocked = content.hasRemaining();
            output.advanceHead(content.position() - output.getHead());
        } while (!isWriteBlocked && output.getLength() > 0);
        transport.setInterest(isReading, isWriteBlocked);
    }
}
