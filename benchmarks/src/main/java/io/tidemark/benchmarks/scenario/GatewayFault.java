package io.tidemark.benchmarks.scenario;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.simulation.process.PartitionProxy;
import io.tidemark.simulation.process.PartitionProxy.Partition;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A fault of all replicas of a gateway. Its clients still reach it in every partition but {@link #ISOLATION}. */
enum GatewayFault {
    KILL,
    PAUSE,
    /** The user stops and resumes the gateway. */
    EXTERNAL,
    /** Cut off from the other groups and from the clients. */
    ISOLATION,
    /** Cut off from the other groups. */
    PARTITION,
    /** Receives nothing from the other groups. */
    INBOUND,
    /** Nothing that it sends reaches the other groups. */
    OUTBOUND,
    /** Cut off from every ledger shard. */
    SHARDS,
    ONE_SHARD,
    /** Cut off from the engines with even numbers. */
    SOME_ENGINES;

    boolean isPartition() {
        return compareTo(ISOLATION) >= 0;
    }

    /** Any shard that loses contact with a gateway fences it. An engine does not. */
    boolean causesFence() {
        return this != SOME_ENGINES;
    }

    /** Returns the groups that lose contact with the gateway. {@link #ONE_SHARD} selects {@code shard}. */
    Set<Integer> selectCutGroups(GroupLayout layout, int shard) {
        IntStream groups = switch (this) {
            case SHARDS -> layout.listGroups(Role.LEDGER);
            case ONE_SHARD -> IntStream.of(layout.getShardGroup(shard));
            case SOME_ENGINES -> layout.listGroups(Role.ENGINE).filter(group -> layout.getIndexInRole(group) % 2 == 0);
            default -> IntStream.range(0, layout.getGroupCount()).filter(group -> group != GatewayOutage.GATEWAY);
        };
        return groups.boxed().collect(Collectors.toUnmodifiableSet());
    }

    Partition createPartition(Set<Integer> cutGroups) {
        IntPredicate isGateway =
                node -> node != PartitionProxy.CLIENT && ReplicaIds.getGroup(node) == GatewayOutage.GATEWAY;
        IntPredicate isCut = node ->
                node == PartitionProxy.CLIENT ? this == ISOLATION : cutGroups.contains(ReplicaIds.getGroup(node));
        return (source, target) -> (this != INBOUND && isGateway.test(source) && isCut.test(target))
                || (this != OUTBOUND && isCut.test(source) && isGateway.test(target));
    }

    /** Refuses a layout in which this fault would cut off every group of a role instead of some. */
    void checkLayout(GroupLayout layout) {
        if (this == ONE_SHARD && layout.shardCount() < 2) {
            throw new InvalidInputException("--fault " + this + " needs --shards 2 or more");
        }
        if (this == SOME_ENGINES && layout.engineCount() < 2) {
            throw new InvalidInputException("--fault " + this + " needs --engines 2 or more");
        }
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return Codes.getCode(this).replace('_', '-');
    }
}
