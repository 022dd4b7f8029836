package io.tidemark.protocol;

import java.util.stream.IntStream;

/**
 * Numbers the replica groups of a cluster from 0: gateways, then engines, then ledger shards. A gateway's group number
 * therefore equals its gateway number.
 */
public record GroupLayout(int gatewayCount, int engineCount, int shardCount) {
    public int getGroupCount() {
        return gatewayCount + engineCount + shardCount;
    }

    public int getEngineGroup(int engine) {
        return gatewayCount + engine;
    }

    public int getShardGroup(int shard) {
        return gatewayCount + engineCount + shard;
    }

    /** Returns the shard that owns the member or the account group with index {@code owner}. */
    public int getOwnerShard(int owner) {
        return owner % shardCount;
    }

    public Role getRole(int group) {
        if (group < gatewayCount) {
            return Role.GATEWAY;
        }
        return group < gatewayCount + engineCount ? Role.ENGINE : Role.LEDGER;
    }

    /** Returns the gateway, engine or shard number of {@code group}. */
    public int getIndexInRole(int group) {
        return switch (getRole(group)) {
            case GATEWAY -> group;
            case ENGINE -> group - gatewayCount;
            case LEDGER -> group - gatewayCount - engineCount;
        };
    }

    /** Returns a name such as {@code engine-3}. */
    public String getGroupName(int group) {
        return getRole(group).getCode() + "-" + getIndexInRole(group);
    }

    /** Returns the numbers of the groups that have {@code role}. */
    public IntStream listGroups(Role role) {
        return IntStream.range(0, getGroupCount()).filter(group -> getRole(group) == role);
    }
}
