package io.tidemark.protocol.admin;

import org.jspecify.annotations.Nullable;

/** A {@link Command} that changes nothing outside {@link #member}, and that this member's risk users may therefore send. */
public interface MemberScoped {
    /** Returns null if the command concerns a user of the exchange. Shard 0 must reject any name in the command that is another member's. */
    @Nullable
    String member();
}
