package io.tidemark.trail;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.trail.file.Checkpoint;
import io.tidemark.trail.file.Gap;
import org.jspecify.annotations.Nullable;

/**
 * The recorder's position in one gateway's events. A session starts one event early, and compares that event with the recorded one, because
 * a restored cluster reuses the positions that it has lost.
 */
final class GatewayCursor {
    private final int gateway;
    private long position;
    private long lastEventTimeUs;
    private long completeUntilUs;
    private boolean expectsRecordedEvent;
    private boolean isInGap;

    GatewayCursor(int gateway, Checkpoint.Progress progress) {
        this.gateway = gateway;
        position = progress.position();
        lastEventTimeUs = progress.lastEventTimeUs();
        completeUntilUs = progress.completeUntilUs();
        expectsRecordedEvent = lastEventTimeUs != 0;
    }

    /** Returns the position of the next event that the session delivers. */
    long getSessionPosition() {
        return expectsRecordedEvent ? position - 1 : position;
    }

    Checkpoint.Progress getProgress() {
        return new Checkpoint.Progress(position, lastEventTimeUs, completeUntilUs);
    }

    /** Returns false for the event that is recorded already. */
    boolean acceptEvent(long timeUs) {
        if (expectsRecordedEvent) {
            if (timeUs != lastEventTimeUs) {
                throw createMismatch();
            }
            expectsRecordedEvent = false;
            return false;
        }
        position++;
        lastEventTimeUs = timeUs;
        completeUntilUs = timeUs;
        return true;
    }

    /** The notice of a move takes a position. It has no time by which a later session could recognize it. */
    void skipNotice() {
        if (expectsRecordedEvent) {
            throw createMismatch();
        }
        position++;
        lastEventTimeUs = 0;
    }

    private InvalidInputException createMismatch() {
        return new InvalidInputException("event " + (position - 1) + " of gateway " + gateway
                + " differs from the recorded one. " + Recorder.RESTORE_ADVICE);
    }

    void onCaughtUp(long nowUs) {
        completeUntilUs = nowUs;
    }

    void onResumeGap() {
        isInGap = true;
    }

    /** Returns the events that the session has skipped on its way to {@code sessionPosition}, if any. */
    @Nullable
    Gap advanceTo(long sessionPosition, long nowUs) {
        if (!isInGap) {
            if (sessionPosition != getSessionPosition()) {
                throw new InvalidInputException("gateway " + gateway
                        + " withholds events from this token; use that of a read-only user or an operator");
            }
            return null;
        }
        isInGap = false;
        expectsRecordedEvent = false;
        if (sessionPosition == position) {
            return null;
        }
        var gap = new Gap(gateway, position, sessionPosition - position, completeUntilUs, nowUs);
        position = sessionPosition;
        lastEventTimeUs = 0;
        return gap;
    }
}
