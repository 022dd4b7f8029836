package io.tidemark.server.events;

import io.tidemark.gateway.Gateway;
import io.tidemark.replication.Replica;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** For a heap without room for a second gateway: replaces all missed events with the current state. Only the event loop may call. */
public record GapOnlyEventStore(Supplier<Replica<Gateway>> replica) implements EventStore {
    @Override
    public EventChunk readChunk(long position, IntPredicate memberFilter, int maxByteCount) {
        // A follower's state belongs to a background thread.
        return replica.get().isLeader()
                ? GapNotice.encodeGap(replica.get().getStateMachine(), position, memberFilter)
                : new EventChunk(List.of(), position, /* isGap= */ false);
    }

    @Override
    public void releaseCache() {}
}
