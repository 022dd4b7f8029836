package io.tidemark.server.session.client;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.wire.SessionOpenedEncoder;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * The frames to one client. Events can wait at their source, so {@link #send} refuses them when the connection is full.
 * Replies cannot, so they are queued; the queue is bounded because no request is taken while it is in use.
 */
public final class ClientOutput implements FrameSink {
    private static final int MAX_FIXED_MESSAGE_LENGTH = 128;

    private final FrameSink sink;
    private final Runnable pollRequester;
    private final Queue<byte[]> queuedReplies = new ArrayDeque<>();
    private final UnsafeBuffer messageBuffer = new UnsafeBuffer(new byte[MAX_FIXED_MESSAGE_LENGTH]);
    private long sentFrameCount;
    private long queuedByteCount;

    public ClientOutput(FrameSink sink, Runnable pollRequester) {
        this.sink = sink;
        this.pollRequester = pollRequester;
    }

    /** Has the connection polled in its replica's next iteration. Otherwise only input, output or its deadline cause a poll. */
    public void requestPoll() {
        pollRequester.run();
    }

    @Override
    public boolean canSend() {
        return queuedReplies.isEmpty() && sink.canSend();
    }

    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
        return canSend() && forwardFrame(buffer, offset, length);
    }

    /** Starts a reply of fixed length, without allocating. The caller sets every field. */
    public <E extends MessageEncoderFlyweight> E beginReply(E encoder) {
        return Messages.wrapEncoder(encoder, messageBuffer, 0);
    }

    public void sendReply(MessageEncoderFlyweight encoder) {
        sendReply(messageBuffer, 0, Messages.HEADER_LENGTH + encoder.encodedLength());
    }

    public void sendReply(DirectBuffer buffer, int offset, int length) {
        if (!send(buffer, offset, length)) {
            byte[] frame = new byte[length];
            buffer.getBytes(offset, frame);
            queuedReplies.add(frame);
            queuedByteCount += length;
            requestPoll();
        }
    }

    public void sendReply(byte[] frame) {
        sendReply(new UnsafeBuffer(frame), 0, frame.length);
    }

    public void sendSessionOpened(long nextRequestId, long nextPosition, long evictionCount) {
        sendReply(beginReply(new SessionOpenedEncoder())
                .nextRequestId(nextRequestId)
                .nextPosition(nextPosition)
                .evictionCount(evictionCount));
    }

    public void sendQueuedReplies() {
        while (!queuedReplies.isEmpty() && sink.canSend()) {
            byte[] frame = queuedReplies.remove();
            queuedByteCount -= frame.length;
            forwardFrame(new UnsafeBuffer(frame), 0, frame.length);
        }
    }

    public long getQueuedByteCount() {
        return queuedByteCount;
    }

    public long getSentFrameCount() {
        return sentFrameCount;
    }

    private boolean forwardFrame(DirectBuffer buffer, int offset, int length) {
        sentFrameCount++;
        requestPoll();
        return sink.send(buffer, offset, length);
    }
}
