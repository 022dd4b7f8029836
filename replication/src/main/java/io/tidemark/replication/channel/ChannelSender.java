package io.tidemark.replication.channel;

/** The sending end of one channel during one term of leadership: a go-back-N window over the replicated backlog. */
final class ChannelSender {
    /** Logging an acknowledgement only frees memory, so it waits until it frees this much or empties the backlog. */
    private static final int MIN_TRIM_BYTES = 4096;

    /** About 150 orders. A sender with a shorter backlog is not the cause of its receiver's overload. */
    private static final int MIN_OVERLOAD_BYTES = 8 << 10;

    private final int destinationGroup;
    private final LeaderContext context;
    private final Backlog backlog;
    private final AckMonitor monitor;
    private final OverloadDetector overloadDetector;
    private long nextPosition;
    private long ackPosition;
    private long loggedAckPosition;
    private int loggedStatus;
    private long nextRoundNs;
    private long nextFlushNs = Long.MIN_VALUE;

    ChannelSender(int destinationGroup, LeaderContext context) {
        this.destinationGroup = destinationGroup;
        this.context = context;
        backlog = context.state().getBacklog(destinationGroup);
        loggedStatus = context.state().getPeerStatus(destinationGroup);
        ackPosition = backlog.getStartPosition();
        monitor = new AckMonitor(context.config(), (loggedStatus & PeerStatus.STALLED) != 0, ackPosition);
        overloadDetector = new OverloadDetector(ackPosition, MIN_OVERLOAD_BYTES);
        loggedAckPosition = ackPosition;
        nextPosition = ackPosition;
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

    void setNextRoundNs(long nextRoundNs) {
        this.nextRoundNs = nextRoundNs;
    }

    void onAck(long position) {
        ackPosition = Math.max(ackPosition, position);
        nextPosition = Math.max(nextPosition, ackPosition);
    }

    long getUnloggedAckBytes() {
        return Math.max(0, ackPosition - backlog.getStartPosition());
    }

    void rewind() {
        nextPosition = ackPosition;
    }

    /** Runs the timeouts, and forces a log entry only if that can change what {@link ChannelState} reports of the peer. */
    void updateStatus(boolean isOverloadAnnounced, long nowNs) {
        monitor.update(ackPosition, backlog.getEndPosition(), nowNs);
        overloadDetector.updatePositions(ackPosition, backlog.getEndPosition(), nowNs);
        int status = isOverloadAnnounced || isBacklogExcessive(nowNs) ? PeerStatus.OVERLOADED : PeerStatus.HEALTHY;
        if (monitor.isStalled()) {
            status |= monitor.isAdvancing() ? PeerStatus.STALLED | PeerStatus.ADVANCING : PeerStatus.STALLED;
        }
        boolean isBacklogLarge = backlog.getLength() > ChannelState.MAX_RESPONSIVE_BACKLOG_BYTES / 2;
        if (status != loggedStatus || (isBacklogLarge && ackPosition > loggedAckPosition)) {
            loggedStatus = status;
            logAck();
        }
    }

    /** Returns whether the peer applies this channel's messages, but too slowly. */
    boolean isBacklogExcessive(long nowNs) {
        return overloadDetector.isOverloaded(nowNs) && monitor.isAdvancing();
    }

    /** A peer that is behind acknowledges without delay, so that its status follows its progress. */
    boolean isAckUrgent() {
        return monitor.isStalled() || overloadDetector.needsPromptUpdates();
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

    /** Returns when the pacing next permits a partly filled packet. */
    long getNextFlushNs() {
        return nextFlushNs;
    }

    void onFlushed(long nowNs) {
        nextFlushNs = Math.max(nowNs + context.config().minFlushIntervalNs(), nextRoundNs);
    }

    private void logAck() {
        loggedAckPosition = ackPosition;
        context.input().addAcknowledgement(destinationGroup, ackPosition, loggedStatus);
    }
}
