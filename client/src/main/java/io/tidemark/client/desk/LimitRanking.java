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
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the most used position limits. The shards know the held lots and the gateways the working lots. A limit without
 * working lots can be among the first {@code maxCount} only if it is so by its held lots, so the candidates are those and
 * the limits with working lots.
 */
record LimitRanking(
        GroupCalls calls, @Nullable Scope scope, @Nullable String id, int maxCount) {
    List<LimitUsage> listLimits() throws IOException {
        Map<Long, Long> workingLots = calls.readReachablePages(
                        listGroups(Role.GATEWAY), AdminRequest.ListWorkingLots::new)
                .collect(Collectors.toMap(WorkingLots::resource, WorkingLots::lots, Long::sum));
        Map<Long, LedgerLimit> candidates = new TreeMap<>();
        addCandidates(maxCount, null, candidates);
        List<Long> resources = List.copyOf(workingLots.keySet());
        for (int start = 0; start < resources.size(); start += Page.MAX_ROW_COUNT) {
            int end = Math.min(resources.size(), start + Page.MAX_ROW_COUNT);
            addCandidates(Page.MAX_ROW_COUNT, resources.subList(start, end), candidates);
        }
        return candidates.values().stream()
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
    }

    private void addCandidates(int rowCount, @Nullable List<Long> resources, Map<Long, LedgerLimit> candidates)
            throws IOException {
        calls.readPages(
                        listGroups(Role.LEDGER),
                        start -> new LedgerRequest.ListLimits(scope, id, rowCount, start, resources))
                .forEach(limit -> candidates.put(limit.resource(), limit));
    }

    private IntStream listGroups(Role role) {
        return calls.getLayout().listGroups(role);
    }
}
