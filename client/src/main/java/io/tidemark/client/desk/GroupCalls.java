package io.tidemark.client.desk;

import io.tidemark.client.AdminCaller;
import io.tidemark.client.OutcomeUnknownException;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Blocking requests to one or many groups. */
final class GroupCalls {
    /** Covers several failovers of a group whose answer is required. */
    static final Duration REQUIRED_TIMEOUT = Duration.ofSeconds(10);

    /** Covers one failover of a group that the result can do without. */
    private static final Duration OPTIONAL_TIMEOUT = Duration.ofSeconds(3);

    private static final long MIN_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    @FunctionalInterface
    interface Poll<T> {
        T readValue() throws IOException;
    }

    private final AdminCaller caller;

    GroupCalls(AdminCaller caller) {
        this.caller = caller;
    }

    GroupLayout getLayout() {
        return caller.getLayout();
    }

    <R> R callGroup(int group, AdminRequest<R> request) throws IOException {
        return awaitResult(caller.call(group, request, REQUIRED_TIMEOUT));
    }

    <R> R callAuthority(LedgerRequest<R> request) throws IOException {
        return callGroup(getAuthorityGroup(), request);
    }

    int getAuthorityGroup() {
        return getLayout().getShardGroup(LedgerRequest.AUTHORITY_SHARD);
    }

    /** Calls the shards concurrently and concatenates their results. */
    <T> Stream<T> callShards(LedgerRequest<List<T>> request) throws IOException {
        return awaitRows(getLayout()
                .listGroups(Role.LEDGER)
                .mapToObj(group -> caller.call(group, request, REQUIRED_TIMEOUT))
                .toList());
    }

    /** Calls {@code groups} concurrently, and returns the results of those that answer in time, by group. */
    <R> SortedMap<Integer, R> callReachable(IntStream groups, AdminRequest<R> request) throws IOException {
        return callReachable(groups, request, OPTIONAL_TIMEOUT);
    }

    <R> SortedMap<Integer, R> callReachable(IntStream groups, AdminRequest<R> request, Duration timeout)
            throws IOException {
        return awaitReachable(groups, group -> caller.callIfAvailable(group, request, timeout));
    }

    private static <R> SortedMap<Integer, R> awaitReachable(
            IntStream groups, IntFunction<CompletableFuture<R>> startCall) throws IOException {
        Map<Integer, CompletableFuture<R>> calls = new HashMap<>();
        groups.forEach(group -> calls.put(group, startCall.apply(group)));
        SortedMap<Integer, R> results = new TreeMap<>();
        for (Map.Entry<Integer, CompletableFuture<R>> call : calls.entrySet()) {
            try {
                results.put(call.getKey(), awaitResult(call.getValue()));
            } catch (OutcomeUnknownException timeout) {
                // The missing key tells the caller that the group is unreachable.
            }
        }
        return results;
    }

    /** Reads all pages from each of {@code groups} concurrently, and concatenates the rows. */
    <T> Stream<T> readPages(IntStream groups, Function<Page.Cursor, AdminRequest<Page<T>>> queryAt) throws IOException {
        return awaitRows(groups.mapToObj(
                        group -> readAllPages(start -> caller.call(group, queryAt.apply(start), REQUIRED_TIMEOUT)))
                .toList());
    }

    /** Like {@link #readPages}, without the rows of the groups that do not answer in time. */
    <T> PartialPage<T> readReachablePages(IntStream groups, Function<Page.Cursor, AdminRequest<Page<T>>> queryAt)
            throws IOException {
        return collectReachable(
                groups,
                group -> readAllPages(start -> caller.callIfAvailable(group, queryAt.apply(start), OPTIONAL_TIMEOUT)));
    }

    /** Like {@link #readPages} for all shards. If {@code allowsPartial}, it fails only if no shard responds. */
    <T> PartialPage<T> readShardPages(boolean allowsPartial, Function<Page.Cursor, AdminRequest<Page<T>>> queryAt)
            throws IOException {
        IntStream shards = getLayout().listGroups(Role.LEDGER);
        return allowsPartial
                ? requireOneShard(readReachablePages(shards, queryAt))
                : new PartialPage<>(readPages(shards, queryAt).toList(), null, List.of());
    }

    /** Like {@link #callShards}, but it fails only if no shard responds. */
    <T> PartialPage<T> callReachableShards(LedgerRequest<List<T>> request) throws IOException {
        return requireOneShard(collectReachable(
                getLayout().listGroups(Role.LEDGER),
                group -> caller.callIfAvailable(group, request, OPTIONAL_TIMEOUT)));
    }

    /** Sends a query for which one shard has rows to all of them, and returns those rows without waiting for the others. */
    <T> List<T> readFromOwnerShard(AdminRequest<Page<T>> query) throws IOException {
        var ownerRows = new CompletableFuture<List<T>>();
        CompletableFuture<?>[] calls = getLayout()
                .listGroups(Role.LEDGER)
                .mapToObj(group -> caller.call(group, query, REQUIRED_TIMEOUT).whenComplete((page, failure) -> {
                    if (failure == null && !page.rows().isEmpty()) {
                        ownerRows.complete(page.rows());
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        return awaitResult(ownerRows.applyToEither(
                CompletableFuture.allOf(calls).thenApply(unused -> ownerRows.getNow(List.of())), Function.identity()));
    }

    private <T> PartialPage<T> requireOneShard(PartialPage<T> page) throws IOException {
        if (page.unreachableGroups().size() == getLayout().shardCount()) {
            page.requireComplete();
        }
        return page;
    }

    private <T> PartialPage<T> collectReachable(IntStream groups, IntFunction<CompletableFuture<List<T>>> startCall)
            throws IOException {
        int[] calledGroups = groups.toArray();
        SortedMap<Integer, List<T>> results = awaitReachable(IntStream.of(calledGroups), startCall);
        return new PartialPage<>(
                results.values().stream().flatMap(List::stream).toList(),
                null,
                IntStream.of(calledGroups)
                        .filter(group -> !results.containsKey(group))
                        .mapToObj(getLayout()::getGroupName)
                        .toList());
    }

    /** Reads from {@code cursor} on, through the ascending {@code groups}, until it has a full page. */
    <T> PartialPage<T> readPage(
            IntStream groups, ClusterPage.Cursor cursor, Function<Page.Cursor, AdminRequest<Page<T>>> queryAt)
            throws IOException {
        List<T> rows = new ArrayList<>();
        List<String> unreachableGroups = new ArrayList<>();
        for (int group : groups.filter(candidate -> candidate >= cursor.group()).toArray()) {
            Page.Cursor start = group == cursor.group() ? cursor.start() : Page.Cursor.START;
            try {
                while (start != null) {
                    if (rows.size() >= Page.MAX_ROW_COUNT) {
                        String nextCursor = new ClusterPage.Cursor(group, start).formatText();
                        return new PartialPage<>(rows, nextCursor, unreachableGroups);
                    }
                    Page<T> page = awaitResult(caller.callIfAvailable(group, queryAt.apply(start), REQUIRED_TIMEOUT));
                    rows.addAll(page.rows());
                    start = page.next();
                }
            } catch (OutcomeUnknownException timeout) {
                unreachableGroups.add(getLayout().getGroupName(group));
            }
        }
        return new PartialPage<>(rows, null, unreachableGroups);
    }

    /** Polls with a growing interval. Returns the first value that satisfies {@code isDone}, or the last at the timeout. */
    static <T> T pollUntil(T firstValue, Poll<T> poll, Predicate<T> isDone, Duration timeout) throws IOException {
        long startNs = System.nanoTime();
        T value = firstValue;
        for (long elapsedNs = 0;
                !isDone.test(value) && elapsedNs < timeout.toNanos();
                elapsedNs = System.nanoTime() - startNs) {
            LockSupport.parkNanos(Math.min(MAX_POLL_INTERVAL_NS, MIN_POLL_INTERVAL_NS + elapsedNs / 4));
            value = poll.readValue();
        }
        return value;
    }

    /** Waits for {@code call}, and throws its exception unwrapped. */
    static <R> R awaitResult(CompletableFuture<R> call) throws IOException {
        try {
            return call.join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }

    private static <T> CompletableFuture<List<T>> readAllPages(
            Function<Page.Cursor, CompletableFuture<Page<T>>> readPageAt) {
        return appendPages(readPageAt, Page.Cursor.START, new ArrayList<>());
    }

    private static <T> CompletableFuture<List<T>> appendPages(
            Function<Page.Cursor, CompletableFuture<Page<T>>> readPageAt, Page.Cursor start, List<T> rows) {
        return readPageAt.apply(start).thenCompose(page -> {
            rows.addAll(page.rows());
            return page.next() == null
                    ? CompletableFuture.completedFuture(rows)
                    : appendPages(readPageAt, page.next(), rows);
        });
    }

    private static <T> Stream<T> awaitRows(List<CompletableFuture<List<T>>> calls) throws IOException {
        List<T> rows = new ArrayList<>();
        for (CompletableFuture<List<T>> call : calls) {
            rows.addAll(awaitResult(call));
        }
        return rows.stream();
    }
}
