package io.tidemark.server.events;

import io.tidemark.gateway.Gateway;
import io.tidemark.protocol.user.AccountScope;
import io.tidemark.replication.Replica;
import java.util.List;
import java.util.function.Supplier;

/** For a heap without room for a second gateway: replaces all missed events with the current state. Only the event loop may call. */
public record GapOnlyEventStore(Supplier<Replica<Gateway>> replica) implements EventStore {
    @Override
    public EventChunk readChunk(long position, AccountScope scope, int maxByteCount) {
        // A follower's state belongs to a background thread.
        return replica.get().isLeader()
                ? GapNotice.encodeGap(replica.get().getStateMachine(), position, scope)
                : new EventChunk(List.of(), position, /* isGap= */ false);
    }

    @Override
    public void releaseCache() {}
}
