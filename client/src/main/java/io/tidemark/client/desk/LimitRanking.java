package io.tidemark.client.desk;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.LedgerLimit;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.WorkingLots;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the most used position limits. The shards know the held lots and the gateways the working lots. A limit without
 * working lots can be among the first {@code maxCount} only if it is so by its held lots, so the candidates are those and
 * the limits with working lots.
 */
record LimitRanking(
        GroupCalls calls, @Nullable Scope scope, @Nullable String id, int maxCount, boolean allowsPartial) {
    PartialPage<LimitUsage> listLimits() throws IOException {
        PartialPage<WorkingLots> gatewayRows =
                calls.readReachablePages(calls.getLayout().listGroups(Role.GATEWAY), AdminRequest.ListWorkingLots::new);
        Map<Long, Long> workingLots = gatewayRows.rows().stream()
                .collect(Collectors.toMap(WorkingLots::resource, WorkingLots::lots, Long::sum));
        Set<String> unreachableGroups = new TreeSet<>(gatewayRows.unreachableGroups());
        Map<Long, LedgerLimit> candidates = new TreeMap<>();
        unreachableGroups.addAll(addCandidates(maxCount, null, candidates));
        List<Long> resources = List.copyOf(workingLots.keySet());
        for (int start = 0; start < resources.size(); start += Page.MAX_ROW_COUNT) {
            int end = Math.min(resources.size(), start + Page.MAX_ROW_COUNT);
            unreachableGroups.addAll(addCandidates(Page.MAX_ROW_COUNT, resources.subList(start, end), candidates));
        }
        List<LimitUsage> rows = candidates.values().stream()
                .map(limit -> new LimitUsage(
                        limit.scope(),
                        limit.id(),
                        limit.product(),
                        limit.longSide(),
                        limit.limit(),
                        limit.held(),
                        workingLots.getOrDefault(limit.resource(), 0L)))
                .sorted(Comparator.comparingDouble(
                        usage -> -LedgerLimit.computeUsedFraction(usage.held() + usage.working(), usage.limit())))
                .limit(maxCount)
                .toList();
        return new PartialPage<>(rows, null, List.copyOf(unreachableGroups));
    }

    /** Returns the shards that did not respond. */
    private List<String> addCandidates(int rowCount, @Nullable List<Long> resources, Map<Long, LedgerLimit> candidates)
            throws IOException {
        PartialPage<LedgerLimit> limits = calls.readShardPages(
                allowsPartial, start -> new LedgerRequest.ListLimits(scope, id, rowCount, start, resources));
        limits.rows().forEach(limit -> candidates.put(limit.resource(), limit));
        return limits.unreachableGroups();
    }
}
