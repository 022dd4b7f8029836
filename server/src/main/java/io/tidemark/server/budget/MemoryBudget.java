package io.tidemark.server.budget;

import io.tidemark.fix.message.FixLimits;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.GrowthLimit;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.events.EventRing;
import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.session.admission.Capacity;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.BitUtil;

/**
 * Derives from a process's heap how many bytes its connections, and how many live orders and FIX records its gateways and engines may hold.
 * If the heap is too small for their full capacities, all shrink by the same factor. {@code journal/memory.md} has the measured sizes.
 */
public final class MemoryBudget {
    private static final long MIB = 1 << 20;
    private static final long PROCESS_BYTES = 128 * MIB;
    private static final long PROCESS_BYTES_PER_ACCOUNT = 512;

    /** Includes 8 MiB for the index of the active log: 2.5 bytes for each record, and those of an idle group have 80 bytes. */
    private static final long REPLICA_BYTES = 16 * MIB;

    private static final int GATEWAY_CAPACITY = 1 << 20;
    private static final int ENGINE_CAPACITY = 1 << 23;

    private static final long GATEWAY_ORDER_BYTES = 192;
    private static final long ENGINE_ORDER_BYTES = 128;

    /** Old events are regenerated with one copy for this many gateways, if the heap has room for their opening states. */
    private static final int GATEWAYS_PER_REPLAYER = 8;

    /** At a gateway's full FIX limits: 16 MiB of statuses, 24 MiB of further ids and 4 MiB of messages behind a gap. */
    private static final long FIX_ID_BYTES = 44 * MIB;

    /** FIX messages are off the heap, where the JVM allows as much as on it. They may take this share of the old generation's size. */
    private static final double DIRECT_SHARE = 1.0 / 2;

    private static final long MIN_INPUT_BYTES = 32 * MIB;

    /** The share of the spare heap that connections get besides {@link #MIN_INPUT_BYTES}. */
    private static final double INPUT_SHARE = 1.0 / 4;

    /** The rest of the spare heap is for connections, new positions, waiting requests, snapshots being loaded and garbage. */
    private static final double ORDER_SHARE = 2.0 / 3;

    /** A replica's state for one member, product, contract or spread, at most. */
    private static final long OTHER_ROW_BYTES = 1_024;

    /** A decoded row of a change that has not arrived in full. Shard 0 has a quarter of that in its channel to each group. */
    private static final long PENDING_ROW_BYTES = 256;

    private static final double MIN_CAPACITY_FACTOR = 1.0 / 64;

    private final GroupLayout layout;
    private final long openingSize;
    private final double fullCapacityBytes;
    private final long spareBytes;
    private final double bytesPerAccount;
    private final long inputBytes;
    private final long directBytes;
    private final int gatewayCount;
    private final int replayerCount;
    private final GrowthLimit growthLimit;

    /** The gateways that share the memory for FIX. A gateway never loses all of its sessions. */
    private final Set<Integer> fixGroups = ConcurrentHashMap.newKeySet();

    /**
     * Refuses an {@code oldGenerationBytes} that would leave next to no capacity. That minimum is the one of release 0.3.0, so that an
     * upgrade needs no more memory. The copies get only what exceeds it.
     */
    public MemoryBudget(
            Topology topology,
            ProcessConfig process,
            Exchange exchange,
            long oldGenerationBytes,
            long youngGenerationBytes) {
        layout = topology.layout();
        List<Role> roles = listRoles(process);
        gatewayCount = Collections.frequency(roles, Role.GATEWAY);
        long eventCount = BitUtil.findNextPositivePowerOfTwo(topology.tuning().getInt(Setting.EVENT_RING_CAPACITY));
        long openingBytes = PROCESS_BYTES
                + PROCESS_BYTES_PER_ACCOUNT * exchange.referenceData().getAccountCount()
                + roles.stream()
                        .mapToLong(role -> REPLICA_BYTES + estimateStateBytes(exchange, role))
                        .sum()
                + gatewayCount * eventCount * EventRing.SLOT_LENGTH;
        long engineOrderCount = Collections.frequency(roles, Role.ENGINE) * getFullCapacity(Role.ENGINE);
        long orderBytes = gatewayCount * GATEWAY_ORDER_BYTES * GATEWAY_CAPACITY + engineOrderCount * ENGINE_ORDER_BYTES;
        long requiredBytes = openingBytes + (long) (MIN_CAPACITY_FACTOR * (orderBytes / ORDER_SHARE));
        if (oldGenerationBytes < requiredBytes) {
            throw new InvalidInputException(
                    "%s needs a heap of at least %d MiB besides the young generation, but has %d MiB; add memory or hosts, or set -Xmx"
                            .formatted(process.name(), requiredBytes / MIB + 1, oldGenerationBytes / MIB));
        }

        if (gatewayCount == layout.gatewayCount()) {
            // This heap then bounds all gateways, and each resting order is a live order of one.
            engineOrderCount = Math.min(engineOrderCount, (long) gatewayCount * GATEWAY_CAPACITY);
        }
        int targetReplayerCount = (gatewayCount + GATEWAYS_PER_REPLAYER - 1) / GATEWAYS_PER_REPLAYER;
        long fullGatewayBytes = GATEWAY_CAPACITY * GATEWAY_ORDER_BYTES + FIX_ID_BYTES;
        fullCapacityBytes =
                ((gatewayCount + targetReplayerCount) * fullGatewayBytes + engineOrderCount * ENGINE_ORDER_BYTES)
                        / ORDER_SHARE;

        // If MIN_INPUT_BYTES does not fit, PROCESS_BYTES has room for it.
        long excessBytes = Math.max(0, oldGenerationBytes - requiredBytes - MIN_INPUT_BYTES);
        // A copy is temporary. So the part that exceeds half of the excess may stay in the young generation.
        long gatewayStateBytes = Math.max(1, estimateStateBytes(exchange, Role.GATEWAY));
        int minReplayerCount =
                (int) Math.min(targetReplayerCount, (excessBytes + youngGenerationBytes) / gatewayStateBytes);
        long copyBytes = minReplayerCount * gatewayStateBytes;
        excessBytes -= Math.max(copyBytes - youngGenerationBytes, Math.min(copyBytes, excessBytes / 2));

        long freeBytes = requiredBytes - openingBytes + excessBytes;
        // Further copies take half of what the full capacities leave.
        double replayerBytes = (gatewayStateBytes + fullGatewayBytes) / ORDER_SHARE;
        double surplusBytes = Math.max(0, freeBytes - fullCapacityBytes);
        replayerCount = (int) Math.min(gatewayCount, minReplayerCount + surplusBytes / 2 / replayerBytes);
        spareBytes = freeBytes - (long) ((replayerCount - minReplayerCount) * replayerBytes);
        openingSize = exchange.referenceData().computeSize();
        bytesPerAccount = estimateBytesPerAccount(roles);
        growthLimit = computeGrowthLimit(topology, youngGenerationBytes);
        directBytes = (long) (DIRECT_SHARE * oldGenerationBytes);
        inputBytes = MIN_INPUT_BYTES + (long) (INPUT_SHARE * freeBytes);
    }

    /** Returns the bytes that long-lived objects may occupy in this JVM. */
    public static long readOldGenerationLimit() {
        // Of a heap's pools, only the old generation supports a usage threshold.
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                .mapToLong(pool -> pool.getUsage().getMax())
                .max()
                .orElse(Runtime.getRuntime().maxMemory());
    }

    /** Returns the bytes that objects may occupy in this JVM once the old generation is full. */
    public static long readYoungGenerationLimit() {
        return Math.max(0, Runtime.getRuntime().maxMemory() - readOldGenerationLimit());
    }

    public InputBudget createInputBudget() {
        return new InputBudget(
                inputBytes, FileDescriptorBudget.getMaxConnectionCount(FileDescriptorBudget.readLimit()));
    }

    /** Returns how many of the gateways may hold a copy of their state at once. */
    public int getReplayerCount() {
        return replayerCount;
    }

    public ReplayerHeapCheck createReplayerHeapCheck() {
        return new ReplayerHeapCheck(gatewayCount);
    }

    public GrowthLimit getGrowthLimit() {
        return growthLimit;
    }

    /** Returns what the replica of {@code group} may hold with reference data of {@code referenceSize}, in accounts. Thread-safe. */
    public Capacity computeCapacity(int group, long referenceSize, boolean hasFixSessions) {
        double spareFactor =
                (spareBytes - bytesPerAccount * Math.max(0, referenceSize - openingSize)) / fullCapacityBytes;
        double capacityFactor = Math.max(0, Math.min(1, spareFactor));
        int orderCount = (int) (capacityFactor * getFullCapacity(layout.getRole(group)));
        if (layout.getRole(group) != Role.GATEWAY) {
            return new Capacity(orderCount, 100, 100);
        }
        if (hasFixSessions) {
            fixGroups.add(group);
        }
        // A gateway counts itself before its first session, and the others make room within seconds of that.
        int fixGatewayCount = fixGroups.size() + (fixGroups.contains(group) ? 0 : 1);
        int holderCount = fixGatewayCount + Math.min(fixGatewayCount, replayerCount);
        return new Capacity(
                orderCount,
                toPercent(capacityFactor * (gatewayCount + replayerCount) / holderCount),
                toPercent(
                        ((double) directBytes / holderCount - FixLimits.MAX_RECENT_BYTES) / FixLimits.MAX_FILL_BYTES));
    }

    private List<Role> listRoles(ProcessConfig process) {
        return process.listReplicaIds().stream()
                .map(id -> layout.getRole(ReplicaIds.getGroup(id)))
                .toList();
    }

    /** Additions get the part of the spare heap that live orders cannot occupy. It assumes as much spare heap in every process. */
    private GrowthLimit computeGrowthLimit(Topology topology, long youngGenerationBytes) {
        double maxBytesPerAccount = 0;
        long maxCopyCount = layout.getGroupCount() / 4;
        for (ProcessConfig process : topology.processes()) {
            maxBytesPerAccount = Math.max(maxBytesPerAccount, estimateBytesPerAccount(listRoles(process)));
            maxCopyCount = Math.max(maxCopyCount, process.listReplicaIds().size());
        }
        double growthBytes = (1 - ORDER_SHARE) * spareBytes;
        // Pending rows are temporary, so they may stay in the young generation.
        double pendingBytes = (growthBytes + youngGenerationBytes) / 2;
        return new GrowthLimit(openingSize + (long) (growthBytes / maxBytesPerAccount), (long)
                (pendingBytes / PENDING_ROW_BYTES / maxCopyCount));
    }

    /** Returns what one account adds to a process with {@code roles}, or as much other reference data. */
    private double estimateBytesPerAccount(List<Role> roles) {
        double accountBytes =
                roles.stream().mapToDouble(this::getBytesPerAccount).sum()
                        + replayerCount * getBytesPerAccount(Role.GATEWAY);
        double otherBytes = (double) (roles.size() + replayerCount) * OTHER_ROW_BYTES / GrowthLimit.OTHER_ROW_SIZE;
        return PROCESS_BYTES_PER_ACCOUNT + Math.max(accountBytes, otherBytes);
    }

    private static int toPercent(double fraction) {
        return (int) (100 * Math.max(0, Math.min(1, fraction)));
    }

    private double getBytesPerAccount(Role role) {
        return switch (role) {
            case GATEWAY -> 3_072.0 / layout.gatewayCount();
            case ENGINE -> 512.0 / layout.engineCount();
            case LEDGER -> 64.0 / layout.shardCount();
        };
    }

    private long estimateStateBytes(Exchange exchange, Role role) {
        long accountCount = exchange.referenceData().getAccountCount();
        long positionCount = exchange.positions().getRowCount();
        return (long) (getBytesPerAccount(role) * accountCount)
                + switch (role) {
                    case GATEWAY -> 256 * positionCount / layout.gatewayCount();
                    case ENGINE -> 0;
                    case LEDGER -> 64 * positionCount / layout.shardCount();
                };
    }

    /** An engine with room for twice the gateways' orders never cancels one that they have accepted. */
    private long getFullCapacity(Role role) {
        return switch (role) {
            case GATEWAY -> GATEWAY_CAPACITY;
            case ENGINE -> Math.min(ENGINE_CAPACITY, 2L * GATEWAY_CAPACITY * layout.gatewayCount());
            case LEDGER -> 0;
        };
    }
}
