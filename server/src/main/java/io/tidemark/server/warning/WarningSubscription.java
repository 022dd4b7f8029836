package io.tidemark.server.warning;

import io.tidemark.gateway.Gateway;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.warning.WarningUpdate;
import io.tidemark.reference.warning.WarningAudience;
import io.tidemark.reference.warning.WarningBoard;
import io.tidemark.server.session.client.Identity;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one session the warnings that its user may see. It queues nothing: a client that reads slowly gets the latest state of each
 * limit that has changed meanwhile.
 */
public final class WarningSubscription {
    private final Gateway gateway;
    private final Identity identity;
    private final FrameSink sink;

    // What the latest update was computed from.
    private @Nullable User user;
    private long audienceVersion;
    private long changeCount;

    public WarningSubscription(Gateway gateway, Identity identity, FrameSink sink) {
        this.gateway = gateway;
        this.identity = identity;
        this.sink = sink;
    }

    public void sendChanges() {
        WarningBoard board = gateway.getWarnings().board;
        WarningAudience audience = gateway.getWarnings().audience;
        User currentUser = identity.getPrimaryUser();
        // The identity replaces the instance only if the user has changed.
        @SuppressWarnings("ReferenceEquality")
        boolean isComplete = currentUser != user || audience.getVersion() != audienceVersion;
        if ((!isComplete && board.getChangeCount() == changeCount) || !sink.canSend()) {
            return;
        }
        List<LimitUse> rows = board.streamChangesSince(isComplete ? 0 : changeCount)
                .filter(warning -> audience.isVisible(warning.key(), identity::includesMember, currentUser.accounts()))
                .map(warning -> warning.createRow(gateway.getReferenceData()))
                .toList();
        if ((!isComplete && rows.isEmpty()) || sendUpdate(new WarningUpdate(isComplete, rows))) {
            user = currentUser;
            audienceVersion = audience.getVersion();
            changeCount = board.getChangeCount();
        }
    }

    private boolean sendUpdate(WarningUpdate update) {
        byte[] frame = update.encodeMessage();
        return sink.send(new UnsafeBuffer(frame), 0, frame.length);
    }
}
