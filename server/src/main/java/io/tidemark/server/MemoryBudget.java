package io.tidemark.server;

import io.tidemark.margin.Exchange;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.replication.ReplicaIds;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Setting;
import io.tidemark.server.config.Topology;
import io.tidemark.server.events.EventRing;
import io.tidemark.server.loop.InputBudget;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.List;
import org.agrona.BitUtil;

/**
 * Derives from a process's heap how many bytes its connections, and how many live orders its gateways and engines may hold.
 * If the heap is too small for their full capacities, all shrink by the same factor. {@code journal/memory.md} has the measured sizes.
 */
public final class MemoryBudget {
    private static final long MIB = 1 << 20;
    private static final long PROCESS_BYTES = 128 * MIB;
    private static final long PROCESS_BYTES_PER_ACCOUNT = 512;
    private static final long REPLICA_BYTES = 16 * MIB;

    private static final int GATEWAY_CAPACITY = 1 << 20;
    private static final int ENGINE_CAPACITY = 1 << 23;

    private static final long MIN_INPUT_BYTES = 32 * MIB;

    /** The share of the spare heap that connections get besides {@link #MIN_INPUT_BYTES}. */
    private static final double INPUT_SHARE = 1.0 / 4;

    /** The rest of the spare heap is for connections, new positions, waiting requests, snapshots being loaded and garbage. */
    private static final double ORDER_SHARE = 2.0 / 3;

    private static final double MIN_CAPACITY_FACTOR = 1.0 / 64;

    private final GroupLayout layout;
    private final int openingAccountCount;
    private final double fullCapacityBytes;
    private final long spareBytes;
    private final double bytesPerAccount;
    private final long inputBytes;

    /** Refuses a {@code oldGenerationBytes} that would leave next to no capacity. */
    MemoryBudget(Topology topology, ProcessConfig process, Exchange exchange, long oldGenerationBytes) {
        layout = topology.layout();
        List<Role> roles = process.listReplicaIds().stream()
                .map(id -> layout.getRole(ReplicaIds.getGroup(id)))
                .toList();
        long openingBytes = PROCESS_BYTES
                + MIN_INPUT_BYTES
                + PROCESS_BYTES_PER_ACCOUNT * exchange.referenceData().getAccountCount()
                + roles.stream()
                        .mapToLong(role -> REPLICA_BYTES + estimateOpeningBytes(topology, exchange, role))
                        .sum();
        fullCapacityBytes = roles.stream()
                        .mapToLong(role -> getFullCapacity(role) * getOrderBytes(role))
                        .sum()
                / ORDER_SHARE;
        long requiredBytes = openingBytes + (long) (MIN_CAPACITY_FACTOR * fullCapacityBytes);
        if (oldGenerationBytes < requiredBytes) {
            throw new InvalidInputException(
                    "%s needs a heap of at least %d MiB besides the young generation, but has %d MiB; add memory or hosts, or set -Xmx"
                            .formatted(process.name(), requiredBytes / MIB + 1, oldGenerationBytes / MIB));
        }
        spareBytes = oldGenerationBytes - openingBytes;
        openingAccountCount = exchange.referenceData().getAccountCount();
        bytesPerAccount = PROCESS_BYTES_PER_ACCOUNT
                + roles.stream().mapToDouble(this::getBytesPerAccount).sum();
        inputBytes = MIN_INPUT_BYTES + (long) (INPUT_SHARE * spareBytes);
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

    InputBudget createInputBudget() {
        return new InputBudget(
                inputBytes, FileDescriptorBudget.getMaxConnectionCount(FileDescriptorBudget.readLimit()));
    }

    /** Returns the live orders that one replica of {@code role} may hold once the exchange has {@code accountCount} accounts. */
    int getOrderCapacity(Role role, int accountCount) {
        double capacityFactor =
                (spareBytes - bytesPerAccount * (accountCount - openingAccountCount)) / fullCapacityBytes;
        return (int) (Math.max(0, Math.min(1, capacityFactor)) * getFullCapacity(role));
    }

    private double getBytesPerAccount(Role role) {
        return switch (role) {
            case GATEWAY -> 3_072.0 / layout.gatewayCount();
            case ENGINE -> 512.0 / layout.engineCount();
            case LEDGER -> 64.0 / layout.shardCount();
        };
    }

    private long estimateOpeningBytes(Topology topology, Exchange exchange, Role role) {
        long accountCount = exchange.referenceData().getAccountCount();
        long positionCount = exchange.positions().getRowCount();
        long eventCount = BitUtil.findNextPositivePowerOfTwo(topology.tuning().getInt(Setting.EVENT_RING_CAPACITY));
        return (long) (getBytesPerAccount(role) * accountCount)
                + switch (role) {
                    case GATEWAY ->
                        256 * positionCount / layout.gatewayCount()
                                + eventCount * (EventRing.EVENT_LENGTH + Integer.BYTES);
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

    private static long getOrderBytes(Role role) {
        return role == Role.GATEWAY ? 192 : 128;
    }
}
