package io.tidemark.simulation.funds;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.simulation.SimulatedExchange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Cuts and delays the links between whole groups, and pauses groups, so that they know different positions and marks. */
final class GroupFaults {
    private static final int KIND_COUNT = 10;

    private final SimulatedCluster<?> cluster;
    private final GroupLayout layout;
    private final FundsModel model;
    private final RandomGenerator random;
    private final Consumer<String> trace;
    private final List<Runnable> repairs = new ArrayList<>();

    /** Most faults of a run are of one kind, because the others could hide its effect. */
    private final int preferredKind;

    GroupFaults(SimulatedExchange exchange, FundsModel model, RandomGenerator random, Consumer<String> trace) {
        this.model = model;
        this.random = random;
        this.trace = trace;
        cluster = exchange.getCluster();
        layout = exchange.getLayout();
        preferredKind = random.nextInt(KIND_COUNT);
    }

    void addFault() {
        int gateway = random.nextInt(HedgeExchange.MEMBER_GATEWAY_COUNT);
        int engine = random.nextInt(layout.engineCount());
        int engineGroup = layout.getEngineGroup(engine);
        int shardGroup = layout.getShardGroup(random.nextInt(6) == 0 ? 0 : layout.getOwnerShard(HedgeExchange.MEMBER));
        switch (random.nextInt(3) > 0 ? preferredKind : random.nextInt(KIND_COUNT)) {
            case 0, 1, 2 -> disturbLink(gateway, engineGroup);
            case 3, 4 -> disturbLink(engineGroup, shardGroup);
            case 5 -> disturbLink(engineGroup, layout.getEngineGroup((engine + 1) % layout.engineCount()));
            case 6 -> disturbLink(gateway, shardGroup);
            case 7 -> pauseGroup(engineGroup);
            case 8 -> pauseGroup(gateway);
            default -> pauseGroup(shardGroup);
        }
    }

    void endFaults() {
        trace.accept("ending all faults");
        cluster.getNetwork().healPartitions();
        repairs.forEach(Runnable::run);
        repairs.clear();
    }

    private void disturbLink(int group, int otherGroup) {
        boolean isCut = random.nextInt(3) > 0;
        long delayNs = TimeUnit.MILLISECONDS.toNanos(random.nextInt(10, 700));
        int directions = random.nextInt(1, 4);
        for (int direction = 0; direction < 2; direction++) {
            if ((directions >> direction & 1) == 0) {
                continue;
            }
            int source = direction == 0 ? group : otherGroup;
            int destination = direction == 0 ? otherGroup : group;
            trace.accept((isCut ? "cutting " : "adding " + delayNs + " ns from ") + layout.getGroupName(source) + " to "
                    + layout.getGroupName(destination));
            if (isCut) {
                cluster.blockGroupLink(source, destination);
            } else {
                setDelay(source, destination, delayNs);
                repairs.add(() -> setDelay(source, destination, 0));
            }
        }
        if (layout.getRole(group) != Role.ENGINE && layout.getRole(otherGroup) != Role.ENGINE) {
            beginLeaseFault();
        }
    }

    private void setDelay(int sourceGroup, int destinationGroup, long delayNs) {
        for (SimulatedNode<?> source : cluster.getGroupNodes(sourceGroup)) {
            for (SimulatedNode<?> destination : cluster.getGroupNodes(destinationGroup)) {
                cluster.getNetwork().setLinkDelay(source.getId(), destination.getId(), delayNs);
            }
        }
    }

    private void pauseGroup(int group) {
        trace.accept("pausing " + layout.getGroupName(group));
        cluster.getGroupNodes(group).forEach(SimulatedNode::pauseProcess);
        repairs.add(() -> cluster.getGroupNodes(group).forEach(SimulatedNode::resumeProcess));
        if (layout.getRole(group) != Role.ENGINE) {
            beginLeaseFault();
        }
    }

    private void beginLeaseFault() {
        model.beginLeaseFault();
        repairs.add(model::endLeaseFault);
    }
}
