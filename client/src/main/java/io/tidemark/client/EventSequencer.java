package io.tidemark.client;

import io.tidemark.client.core.Directory;
import io.tidemark.protocol.admin.GatewayQuery.AccountPosition;
import io.tidemark.protocol.wire.MoveNoticeDecoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges the gateways' streams, so that the events of an account that moves stay in sequence. Those behind its arrival wait until the
 * stream of its previous gateway has passed the departure. If that gateway is lost, a snapshot replaces its missing events, and any that
 * it sends later are dropped. Only the I/O thread may call.
 */
final class EventSequencer {
    /** Covers a failover of the previous gateway. */
    private static final long SOURCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    interface Output {
        /** Returns whether {@code gateway} can still send its events. */
        boolean isConnected(int gateway);

        /** {@code snapshot} replaces the account's missing events of {@code gateway}. */
        void onMissingEvents(int gateway, Directory.Account account, AccountSnapshot snapshot);
    }

    /** The positions from {@code start} up to {@code end} were skipped. */
    private record Gap(long start, long end) {}

    private record Arrival(
            Directory.Account account, int source, long sourcePosition, AccountSnapshot snapshot, long timeNs) {}

    /** An event with {@code sequence}, or an arrival behind it. {@code delivery} is told whether the event is still current. */
    private record Entry(
            int gateway, long sequence, @Nullable Arrival arrival, Consumer<Boolean> delivery) {
        int getRank() {
            return arrival == null ? 0 : arrival.account().moveCount();
        }
    }

    private final Output output;
    private final Map<Integer, PriorityQueue<Entry>> entriesByAccount = new HashMap<>();

    /** By account, the sequence number behind its latest snapshot. */
    private final Map<Integer, Long> firstSequences = new HashMap<>();

    // By gateway.
    private final Map<Integer, Long> positions = new HashMap<>();
    private final Map<Integer, List<AccountPosition>> partialArrivals = new HashMap<>();
    private final Map<Integer, Gap> gaps = new HashMap<>();
    private final Int2IntCounterMap entryCounts = new Int2IntCounterMap(0);
    private final Set<Integer> gatewaysInGap = new HashSet<>();

    EventSequencer(Output output) {
        this.output = output;
    }

    void addEvent(int gateway, Directory.Account account, long sequence, Consumer<Boolean> delivery) {
        if (entriesByAccount.containsKey(account.index())) {
            addEntry(account.index(), new Entry(gateway, sequence, null, delivery));
        } else {
            delivery.accept(isCurrent(account, sequence));
        }
    }

    /** Returns the account at its new gateway once the last message of the arrival has been added, and null before. */
    Directory.@Nullable Account addArrival(int gateway, MoveNoticeDecoder message, Directory directory) {
        Directory.Account known = Objects.requireNonNull(directory.findAccount(message.account()));
        List<AccountPosition> lots = partialArrivals.computeIfAbsent(gateway, key -> new ArrayList<>());
        if (message.contract() >= 0) {
            String contract = directory.getContracts().get(message.contract()).name();
            lots.add(new AccountPosition(known.name(), contract, message.longLots(), message.shortLots()));
        }
        if (message.remainingCount() > 0) {
            return null;
        }
        partialArrivals.remove(gateway);
        long lastSequence = message.lastSequence();
        long firstSequence = message.sourcePosition() < 0 ? lastSequence + 1 : known.firstSequence();
        var account = new Directory.Account(
                known.index(), known.name(), known.member(), gateway, message.moveCount(), firstSequence);
        var snapshot = new AccountSnapshot(known.name(), lastSequence, List.of(), List.copyOf(lots));
        var arrival =
                new Arrival(account, message.sourceGateway(), message.sourcePosition(), snapshot, System.nanoTime());
        if (isCurrent(known, lastSequence + 1)) {
            addEntry(known.index(), new Entry(gateway, lastSequence, arrival, isCurrent -> {}));
        }
        return account;
    }

    /** Follows a {@code ResumeGap}, which ends at the next position of {@code gateway}. */
    void onGap(int gateway) {
        partialArrivals.remove(gateway);
        gatewaysInGap.add(gateway);
    }

    /** Returns false if the client already has a later state of {@code account} than its snapshot at {@code lastSequence}. */
    boolean tryApplySnapshot(Directory.Account account, long lastSequence) {
        boolean isCurrent = isCurrent(account, lastSequence + 1);
        firstSequences.merge(account.index(), lastSequence + 1, Math::max);
        return isCurrent;
    }

    void onPosition(int gateway, long position) {
        Long previous = positions.put(gateway, position);
        if (gatewaysInGap.remove(gateway)) {
            gaps.merge(
                    gateway,
                    new Gap(previous == null ? 0 : previous, position),
                    (first, last) -> new Gap(first.start(), last.end()));
        }
    }

    /** Returns whether an event or a part of an arrival from {@code gateway} waits. */
    boolean isHolding(int gateway) {
        return entryCounts.get(gateway) > 0 || partialArrivals.containsKey(gateway);
    }

    /** Delivers what is due. */
    void poll(long nowNs) {
        entriesByAccount.entrySet().removeIf(entry -> deliverEntries(entry.getKey(), entry.getValue(), nowNs));
    }

    private void addEntry(int account, Entry entry) {
        entriesByAccount
                .computeIfAbsent(
                        account,
                        key -> new PriorityQueue<>(
                                Comparator.comparingLong(Entry::sequence).thenComparingInt(Entry::getRank)))
                .add(entry);
        entryCounts.incrementAndGet(entry.gateway());
    }

    /** Returns whether no entry is left. */
    private boolean deliverEntries(int account, PriorityQueue<Entry> entries, long nowNs) {
        for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
            if (entry.arrival() != null && !tryPassArrival(entry.arrival(), nowNs)) {
                return false;
            }
            entry.delivery().accept(entry.sequence() >= firstSequences.getOrDefault(account, 0L));
            entries.remove();
            entryCounts.decrementAndGet(entry.gateway());
        }
        return true;
    }

    private boolean tryPassArrival(Arrival arrival, long nowNs) {
        long sourcePosition = arrival.sourcePosition();
        Gap gap = gaps.get(arrival.source());
        boolean isInGap = gap != null && sourcePosition > gap.start() && sourcePosition <= gap.end();
        if (sourcePosition >= 0 && !isInGap) {
            if (positions.getOrDefault(arrival.source(), -1L) >= sourcePosition) {
                return true;
            } else if (nowNs - arrival.timeNs() < SOURCE_TIMEOUT_NS || output.isConnected(arrival.source())) {
                return false;
            }
        }
        if (tryApplySnapshot(arrival.account(), arrival.snapshot().lastSequence())) {
            output.onMissingEvents(arrival.source(), arrival.account(), arrival.snapshot());
        }
        return true;
    }

    private boolean isCurrent(Directory.Account account, long sequence) {
        return sequence >= account.firstSequence()
                && (firstSequences.isEmpty() || sequence >= firstSequences.getOrDefault(account.index(), 0L));
    }
}
