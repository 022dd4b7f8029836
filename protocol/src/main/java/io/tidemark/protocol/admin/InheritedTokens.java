package io.tidemark.protocol.admin;

import java.util.Map;

/**
 * The token hashes that commands had set in a group's state when it was upgraded from release 0.3.0, which kept no replaced ones.
 *
 * @param changeTimeUs the wall time of that state's latest change, which orders the backups of one cluster. Only a shard knows it
 */
public record InheritedTokens(long changeTimeUs, Map<Integer, String> hashesByMember) {
    public static final InheritedTokens NONE = new InheritedTokens(0, Map.of());
}
