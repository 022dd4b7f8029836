package io.tidemark.replication.channel;

import io.tidemark.replication.channel.packet.ChannelPacket;
import io.tidemark.replication.channel.packet.MessageFrames;

/** The receiving end of one channel during one term of leadership: drops duplicates and schedules acknowledgements. */
final class ChannelReceiver {
    /** The part of the window that is acknowledged without delay, so that a busy sender never waits for the timer. */
    private static final int EAGER_ACK_DIVISOR = 8;

    private final int sourceGroup;
    private final LeaderContext context;

    /**
     * The end of what has been handed to the log. While this node leads, everything handed over is committed in order;
     * if it is deposed, its successor starts from the committed position. So no byte enters the log twice.
     */
    private long acceptedPosition;

    private long lastAckPosition;
    private long probedPosition;
    private long ackDeadlineNs = Long.MAX_VALUE;
    private boolean isGapReported;

    ChannelReceiver(int sourceGroup, LeaderContext context) {
        this.sourceGroup = sourceGroup;
        this.context = context;
        acceptedPosition = getCommittedPosition();
        lastAckPosition = acceptedPosition;
    }

    /** Hands the new part of the payload to the log. Returns true if the sender must be told to rewind. */
    boolean acceptPayload(ChannelPacket packet) {
        boolean isProbe = packet.hasFlag(ChannelPacket.PROBE);
        if (packet.getPosition() > acceptedPosition) {
            // The packets behind a gap would each cause another retransmission. A probe recovers a lost report.
            boolean mustReport = isProbe || !isGapReported;
            isGapReported = true;
            return mustReport;
        }
        int duplicateLength = (int) Math.min(acceptedPosition - packet.getPosition(), packet.getPayloadLength());
        int length = packet.getPayloadLength() - duplicateLength;
        context.counters().duplicateByteCount += duplicateLength;
        if (length > 0
                && duplicateLength
                        != MessageFrames.getCompleteLength(
                                packet.getBuffer(), ChannelPacket.HEADER_LENGTH, duplicateLength)) {
            // The sender has lost entries, so its messages differ from those received. The acknowledgement tells it.
            return true;
        }
        if (length > 0 && context.input().acceptsMessages()) {
            int offset = ChannelPacket.HEADER_LENGTH + duplicateLength;
            context.input().addMessages(sourceGroup, acceptedPosition, packet.getBuffer(), offset, length);
            acceptedPosition += length;
            isGapReported = false;
        }
        if (isProbe) {
            probedPosition = acceptedPosition;
        }
        return false;
    }

    long getCommittedPosition() {
        return context.state().getReceivedPosition(sourceGroup);
    }

    /** Starts the timer if more has been committed, and returns when an acknowledgement needs a packet of its own. */
    long scheduleAck(long nowNs) {
        long unacknowledgedLength = getCommittedPosition() - lastAckPosition;
        if (unacknowledgedLength > 0) {
            boolean isUrgent = lastAckPosition < probedPosition
                    || unacknowledgedLength >= context.config().windowBytes() / EAGER_ACK_DIVISOR;
            ackDeadlineNs = Math.min(
                    ackDeadlineNs, isUrgent ? nowNs : nowNs + context.config().ackDelayNs());
        }
        return ackDeadlineNs;
    }

    void onAckSent() {
        lastAckPosition = getCommittedPosition();
        ackDeadlineNs = Long.MAX_VALUE;
    }
}
