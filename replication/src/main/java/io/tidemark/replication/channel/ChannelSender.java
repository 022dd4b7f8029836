package io.tidemark.replication.channel;

import io.tidemark.replication.channel.monitor.AckMonitor;
import io.tidemark.replication.channel.monitor.CongestionMonitor;
import io.tidemark.replication.channel.packet.ChannelBuffer;
import io.tidemark.replication.channel.packet.ChannelPacket;
import io.tidemark.replication.channel.packet.MessageFrames;

/** The sending end of one channel during one term of leadership: a go-back-N window over the replicated backlog. */
final class ChannelSender {
    /** Logging an acknowledgement only frees memory, so it waits until it frees this much or empties the backlog. */
    private static final int MIN_TRIM_BYTES = 4096;

    private final int destinationGroup;
    private final LeaderContext context;
    private final Backlog backlog;
    private final AckMonitor monitor;
    private final CongestionMonitor congestion;
    private long nextPosition;
    private long ackPosition;
    private long loggedAckPosition;
    private boolean isStallLogged;
    private boolean isAckVerified;
    private long nextFlushNs = Long.MIN_VALUE;

    // The end of the backlog at a query of its age, and the time of the last such sample that has been acknowledged.
    private long sampledPosition = Long.MIN_VALUE;
    private long sampleTimeNs = Long.MIN_VALUE / 2;
    private long acknowledgedTimeNs = Long.MIN_VALUE / 2;

    ChannelSender(int destinationGroup, LeaderContext context) {
        this.destinationGroup = destinationGroup;
        this.context = context;
        backlog = context.state().getBacklog(destinationGroup);
        isStallLogged = context.state().isStalled(destinationGroup);
        monitor = new AckMonitor(context.config(), isStallLogged);
        ackPosition = backlog.getStartPosition();
        loggedAckPosition = ackPosition;
        nextPosition = ackPosition;
        congestion = new CongestionMonitor(context.config(), ackPosition);
    }

    /** An unresponsive peer is left to the state machine. */
    boolean isCongested() {
        return congestion.isCongested() && !monitor.isStalled();
    }

    /** A peer that is behind acknowledges without delay, so that its status follows its progress. */
    boolean isAckUrgent() {
        return monitor.isStalled() || congestion.isAckUrgent();
    }

    AckMonitor getMonitor() {
        return monitor;
    }

    long getNextPosition() {
        return nextPosition;
    }

    boolean hasUnacknowledgedMessages() {
        return ackPosition < backlog.getEndPosition();
    }

    long getAckPosition() {
        return ackPosition;
    }

    /** Returns whether the peer can have received this log's messages up to {@code position}. */
    boolean checkAck(long position) {
        boolean isValid = position <= backlog.getEndPosition() && (isAckVerified || isFrameBoundary(position));
        isAckVerified |= isValid && position > ackPosition;
        return isValid;
    }

    /** Adds the record whose commit proves that this group has lost entries. */
    void logLoss() {
        context.input().addAcknowledgement(destinationGroup, ChannelState.LOST_POSITION, /* isStalled= */ true);
    }

    void onAck(long position) {
        ackPosition = Math.max(ackPosition, position);
        nextPosition = Math.max(nextPosition, ackPosition);
    }

    long getUnloggedAckBytes() {
        return Math.max(0, ackPosition - backlog.getStartPosition());
    }

    /** Returns an upper bound of the age of the oldest unacknowledged message. Each call samples the backlog, so repeated calls tighten it. */
    long sampleBacklogAgeNs(long nowNs) {
        if (ackPosition >= sampledPosition) {
            acknowledgedTimeNs = sampleTimeNs;
            sampledPosition = backlog.getEndPosition();
            sampleTimeNs = nowNs;
        }
        return hasUnacknowledgedMessages() ? nowNs - acknowledgedTimeNs : 0;
    }

    void rewind() {
        nextPosition = ackPosition;
    }

    /** Runs the timeouts, and forces a log entry only if that can change {@link ChannelState#isResponsive}. */
    void updateResponsiveness(long nowNs) {
        monitor.update(ackPosition, backlog.getEndPosition(), nowNs);
        congestion.update(ackPosition, backlog.getEndPosition(), nowNs);
        boolean isBacklogLarge = backlog.getLength() > ChannelState.MAX_RESPONSIVE_BACKLOG_BYTES / 2;
        if (isLinkStalled() != isStallLogged || (isBacklogLarge && ackPosition > loggedAckPosition)) {
            logAck();
        }
    }

    void logDeferredAck() {
        long trimLength = ackPosition - loggedAckPosition;
        if (trimLength >= MIN_TRIM_BYTES || (trimLength > 0 && ackPosition == backlog.getEndPosition())) {
            logAck();
        }
    }

    /** Returns when the next payload may be sent. */
    long getFlushDeadlineNs() {
        long unsentLength = backlog.getEndPosition() - nextPosition;
        if (unsentLength == 0 || nextPosition - ackPosition >= context.config().windowBytes()) {
            return Long.MAX_VALUE;
        }
        return unsentLength > ChannelPacket.MAX_PAYLOAD_LENGTH ? Long.MIN_VALUE : nextFlushNs;
    }

    /** Copies the next frames into {@code packet} and returns their length. */
    int putPayload(ChannelPacket packet) {
        ChannelBuffer segment = backlog.getSegment(nextPosition);
        int length = MessageFrames.getPayloadLength(segment, nextPosition);
        packet.putPayload(segment.getBuffer(), segment.getOffset(nextPosition), length);
        return length;
    }

    void onPayloadSent(int length, long nowNs) {
        nextPosition += length;
        if (nextPosition == backlog.getEndPosition()) {
            onFlushed(nowNs);
        }
    }

    /** Returns when {@code minFlushIntervalNs} next permits a partly filled packet. */
    long getNextFlushNs() {
        return nextFlushNs;
    }

    void onFlushed(long nowNs) {
        nextFlushNs = nowNs + context.config().minFlushIntervalNs();
    }

    private boolean isFrameBoundary(long position) {
        long boundary = ackPosition;
        while (boundary < position) {
            ChannelBuffer segment = backlog.getSegment(boundary);
            boundary += MessageFrames.HEADER_LENGTH
                    + MessageFrames.getMessageLength(segment.getBuffer(), segment.getOffset(boundary));
        }
        return position <= ackPosition || boundary == position;
    }

    /** A group that takes no messages has cut itself off. Its state machine must not attribute the silence to the peer. */
    private boolean isLinkStalled() {
        return monitor.isStalled() || !context.input().acceptsMessages();
    }

    private void logAck() {
        loggedAckPosition = ackPosition;
        isStallLogged = isLinkStalled();
        context.input().addAcknowledgement(destinationGroup, ackPosition, isStallLogged);
    }
}
