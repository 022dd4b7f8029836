package io.tidemark.reference.warning;

import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated warnings of one group. A shard decides those of its members and account groups. A gateway decides those of its accounts,
 * and has a copy of all shards'.
 */
public final class WarningBoard {
    /** Each limit has a history of its own, so no other limit displaces a margin call. */
    static final int MAX_HISTORY_LENGTH = 10;

    /** A limit without a warning keeps its history for this many days. */
    static final int RETENTION_DAY_COUNT = 7;

    private static final List<Scope> SCOPES = List.of(Scope.values());

    private static final class Entry {
        /** Newest first, and never empty. */
        final Deque<Warning> changes = new ArrayDeque<>(1);

        long changeTimeNs;
        long changeNumber;
    }

    private final NavigableMap<LimitKey, Entry> entriesByKey = new TreeMap<>();
    private final NavigableSet<LimitKey> activeKeys = new TreeSet<>();
    private final Consumer<Warning> listener;
    private long lastPurgeDay;

    // For the node's subscriptions. The numbers are not replicated.
    private final NavigableMap<Long, Entry> entriesByChangeNumber = new TreeMap<>();
    private long changeCount;

    /** {@code listener} receives each change. */
    public WarningBoard(Consumer<Warning> listener) {
        this.listener = listener;
    }

    /** Applies {@link WarningLevels} to a new use. {@code limit} may be {@link LimitUse#NO_LIMIT}. */
    public void updateUse(LimitKey key, long used, long limit, long logTimeNs, long wallTimeUs) {
        Entry entry = entriesByKey.get(key);
        int level = getLevel(key);
        if (entry != null && logTimeNs - entry.changeTimeNs >= WarningLevels.MIN_DURATION_NS) {
            level = Math.min(level, WarningLevels.computeRetainedLevel(used, limit));
        }
        setLevel(
                key,
                used,
                limit,
                Math.max(level, WarningLevels.computeReachedLevel(used, limit)),
                logTimeNs,
                wallTimeUs);
    }

    /** Does nothing if {@code key} has that level. */
    public void setLevel(LimitKey key, long used, long limit, int level, long logTimeNs, long wallTimeUs) {
        if (level != getLevel(key)) {
            Warning previous = findLatest(key);
            long timeUs = previous == null ? wallTimeUs : Math.max(wallTimeUs, previous.timeUs() + 1);
            publishChange(new Warning(key, used, limit, level, timeUs), MAX_HISTORY_LENGTH, logTimeNs);
        }
    }

    /** Stores a change that another group has decided, without a history. */
    public void addCopy(Warning warning) {
        publishChange(warning, /* maxHistoryLength= */ 1, /* logTimeNs= */ 0);
    }

    public int getLevel(LimitKey key) {
        Warning latest = findLatest(key);
        return latest == null ? 0 : latest.level();
    }

    public @Nullable Warning findLatest(LimitKey key) {
        Entry entry = entriesByKey.get(key);
        return entry == null ? null : entry.changes.getFirst();
    }

    /** Returns a view of the keys whose level is not 0. */
    public NavigableSet<LimitKey> viewActiveKeys() {
        return Collections.unmodifiableNavigableSet(activeKeys);
    }

    /** Returns a copy of the keys whose level is not 0, of the owners from {@code firstOwner} up to {@code endOwner}. */
    public List<LimitKey> listActiveKeys(Scope scope, int firstOwner, int endOwner) {
        return List.copyOf(
                activeKeys.subSet(LimitKey.createFirst(scope, firstOwner), LimitKey.createFirst(scope, endOwner)));
    }

    /** Returns the current warnings in key order. */
    public Stream<Warning> streamActiveWarnings() {
        return activeKeys.stream().map(key -> Objects.requireNonNull(findLatest(key)));
    }

    /** Returns a number that rises with each change of this instance. */
    public long getChangeCount() {
        return changeCount;
    }

    /** Returns the latest change of each limit that has changed since {@link #getChangeCount} returned {@code earlierCount}. */
    public Stream<Warning> streamChangesSince(long earlierCount) {
        return entriesByChangeNumber.tailMap(earlierCount, /* inclusive= */ false).values().stream()
                .map(entry -> entry.changes.getFirst());
    }

    /** Returns the row of {@code key} with its current figures. */
    public LimitUse createRow(ReferenceData data, LimitKey key, long used, long limit) {
        Warning latest = findLatest(key);
        return key.createRow(data, used, limit, getLevel(key), latest == null ? 0 : latest.timeUs());
    }

    /** Reads a page of the warnings that pass {@code filter}. A cursor has an owner and the index of its scope. */
    public Page<LimitUse> readPage(UsageQuery.ListWarnings query, ReferenceData data, Predicate<LimitKey> filter) {
        Bounds.checkRange("start.key", query.start().key(), 0, SCOPES.size() - 1);
        LimitKey start = LimitKey.createFirst(
                SCOPES.get((int) query.start().key()), query.start().index());
        List<LimitUse> rows = new ArrayList<>();
        LimitKey previous = start;
        for (LimitKey key : (query.history() ? entriesByKey.navigableKeySet() : activeKeys).tailSet(start)) {
            if (rows.size() >= Page.MAX_ROW_COUNT
                    && (key.owner() != previous.owner() || key.scope() != previous.scope())) {
                return new Page<>(rows, new Page.Cursor(key.owner(), SCOPES.indexOf(key.scope())));
            }
            previous = key;
            if (filter.test(key)) {
                Objects.requireNonNull(entriesByKey.get(key)).changes.stream()
                        .limit(query.history() ? MAX_HISTORY_LENGTH : 1)
                        .forEach(warning -> rows.add(warning.createRow(data)));
            }
        }
        return new Page<>(rows, null);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastPurgeDay);
        Snapshots.writeEach(output, entriesByKey.values(), entry -> {
            output.writeLong(entry.changeTimeNs);
            Snapshots.writeEach(
                    output,
                    List.copyOf(entry.changes),
                    warning -> Snapshots.writeBytes(output, warning.encodeChange()));
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        lastPurgeDay = input.readLong();
        Snapshots.readEach(input, () -> {
            var entry = new Entry();
            entry.changeTimeNs = input.readLong();
            Snapshots.readEach(
                    input,
                    () -> entry.changes.add(Warning.decodeChange(new UnsafeBuffer(Snapshots.readBytes(input)), 0)));
            indexEntry(entry);
        });
    }

    private void publishChange(Warning warning, int maxHistoryLength, long logTimeNs) {
        purgeEndedWarnings(TimeUnit.MICROSECONDS.toDays(warning.timeUs()));
        Entry entry = entriesByKey.computeIfAbsent(warning.key(), key -> new Entry());
        if (entry.changes.size() == maxHistoryLength) {
            entry.changes.removeLast();
        }
        entry.changes.addFirst(warning);
        entry.changeTimeNs = logTimeNs;
        indexEntry(entry);
        listener.accept(warning);
    }

    private void indexEntry(Entry entry) {
        Warning latest = entry.changes.getFirst();
        entriesByKey.put(latest.key(), entry);
        entriesByChangeNumber.remove(entry.changeNumber);
        entry.changeNumber = ++changeCount;
        entriesByChangeNumber.put(entry.changeNumber, entry);
        if (latest.level() > 0) {
            activeKeys.add(latest.key());
        } else {
            activeKeys.remove(latest.key());
        }
    }

    private void purgeEndedWarnings(long day) {
        if (day > lastPurgeDay) {
            lastPurgeDay = day;
            Predicate<Entry> isExpired = entry -> entry.changes.getFirst().level() == 0
                    && TimeUnit.MICROSECONDS.toDays(entry.changes.getFirst().timeUs()) < day - RETENTION_DAY_COUNT;
            entriesByKey.values().removeIf(isExpired);
            entriesByChangeNumber.values().removeIf(isExpired);
        }
    }
}
