package io.tidemark.audit;

import io.tidemark.audit.archive.ArchiveCoverage;
import io.tidemark.audit.history.FalseRejectCounter;
import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.audit.history.HistoryChecker;
import io.tidemark.audit.history.HistoryPipeline;
import io.tidemark.audit.log.ClusterChecker;
import io.tidemark.audit.log.LogAudit;
import io.tidemark.audit.promise.Activity;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Tasks;
import io.tidemark.audit.promise.Violation;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.FileDisk;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.directory.ReplicaDisks;
import io.tidemark.workload.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Checks the logs of a running or stopped cluster, and optionally a client history, against every promise. */
public final class ClusterAudit {
    /** A log shows that an entry is committed only in a later record, which an idle leader writes after 200 ms. */
    private static final long COMMIT_VISIBILITY_DELAY_MS = 500;

    private final ClusterChecker logs;
    private final HistoryChecker history;
    private final FalseRejectCounter falseRejects;
    private final List<String> notes = new ArrayList<>();
    private final Set<AuditedPromise> uncheckedPromises = EnumSet.of(AuditedPromise.DEPOSIT_USABLE);
    private @Nullable Throwable countingFailure;

    private ClusterAudit(Exchange exchange, GroupLayout layout, AllocationPolicy policy) {
        logs = new ClusterChecker(exchange, layout, policy);
        history = new HistoryChecker(exchange.referenceData());
        falseRejects = new FalseRejectCounter(exchange);
    }

    /** Audits the nodes of {@code topology}, whose directories must be readable here, or throws a {@link Violation}. */
    public static AuditReport run(Topology topology, @Nullable Path historyFile)
            throws IOException, InterruptedException {
        return runWithHistory(topology, openHistory(historyFile));
    }

    /** Like {@link #run(Topology, Path)}, for a history that need not be in a file. */
    public static AuditReport runWithHistory(Topology topology, @Nullable History history)
            throws IOException, InterruptedException {
        Thread.sleep(COMMIT_VISIBILITY_DELAY_MS);
        Map<Integer, Disk> disksByNode = ReplicaDisks.openDisks(topology);
        IntFunction<Optional<Disk>> disks = node -> Optional.ofNullable(disksByNode.get(node));
        IntFunction<Optional<Disk>> archiveDisks = node -> disks.apply(node)
                .map(disk -> new FileDisk(topology.nodes().get(node).getArchiveDirectory(), () -> {}));
        return new ClusterAudit(
                        Exchange.readBinaryFile(topology.exchangeFile()),
                        topology.layout(),
                        topology.tuning().createAllocationPolicy())
                .checkAll(topology.createPreviousReleases()::createFactory, disks, archiveDisks, history);
    }

    /** Like {@link #run(Topology, Path)}, for disks of any kind. {@code disks} is indexed by node id. */
    public static AuditReport run(
            Exchange exchange,
            GroupLayout layout,
            AllocationPolicy policy,
            IntFunction<Optional<Disk>> disks,
            @Nullable Path historyFile) {
        return new ClusterAudit(exchange, layout, policy)
                .checkAll(group -> PredecessorFactory.NONE, disks, disks, openHistory(historyFile));
    }

    private AuditReport checkAll(
            IntFunction<PredecessorFactory> predecessors,
            IntFunction<Optional<Disk>> disks,
            IntFunction<Optional<Disk>> archiveDisks,
            @Nullable History clientHistory) {
        CompletableFuture<Void> historyTask = clientHistory == null
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(() -> readHistory(clientHistory));
        LogAudit.Coverage coverage = LogAudit.run(logs, predecessors, disks);
        notes.addAll(coverage.notes());
        if (!coverage.isMajorityProven()) {
            uncheckedPromises.add(AuditedPromise.DURABILITY);
        }
        if (logs.getRestoredGroupCount() > 0) {
            notes.add(
                    logs.getRestoredGroupCount()
                            + " groups have trimmed their logs or were upgraded, and were checked from their oldest snapshot or the upgrade");
        }
        if (!logs.isQuiescent()) {
            notes.add("messages were in transit, so loans and positions were not compared across groups");
        }
        Optional<ArchiveCoverage> archive = checkArchives(archiveDisks);
        Tasks.awaitResult(historyTask);
        Optional<FalseRejectReport> falseRejectReport =
                clientHistory == null ? Optional.empty() : compareHistoryWithLogs();
        var report = new AuditReport(
                logs.getLayout().getGroupCount(),
                coverage.entryCount(),
                logs.getActivity(),
                logs.getCheckedInterval(),
                archive,
                uncheckedPromises,
                falseRejectReport,
                notes);
        coverage.completenessCheck().run();
        return report;
    }

    private Optional<ArchiveCoverage> checkArchives(IntFunction<Optional<Disk>> disks) {
        GroupLayout layout = logs.getLayout();
        List<ArchiveCoverage> shards = new ArrayList<>();
        for (int shard = 0; shard < layout.shardCount(); shard++) {
            Map<String, Disk> disksByNode = new TreeMap<>();
            for (int replica = 0; replica < ReplicaIds.REPLICA_COUNT; replica++) {
                int node = ReplicaIds.getNode(layout.getShardGroup(shard), replica);
                disks.apply(node).ifPresent(disk -> disksByNode.put(ReplicaDefinition.formatName(layout, node), disk));
            }
            try {
                logs.getArchiveAudit(shard)
                        .checkArchive(disksByNode, notes::add)
                        .ifPresent(shards::add);
            } catch (Violation violation) {
                throw violation.withLocation("the archive of " + layout.getGroupName(layout.getShardGroup(shard)));
            }
        }
        return shards.stream().reduce(ArchiveCoverage::mergeWith);
    }

    private void readHistory(History clientHistory) {
        try {
            HistoryPipeline.readHistory(
                    clientHistory,
                    List.of(history::addBatch, batch -> countFalseRejects(() -> falseRejects.addBatch(batch))));
            countFalseRejects(falseRejects::awaitBatches);
        } catch (Violation violation) {
            throw violation.withLocation(clientHistory.toString());
        }
    }

    /** The counter assumes possible values. The comparison with the logs reports an impossible one first, with better evidence. */
    private void countFalseRejects(Runnable step) {
        try {
            if (countingFailure == null) {
                step.run();
            }
        } catch (ArithmeticException | AssertionError failure) {
            countingFailure = failure;
        }
    }

    private Optional<FalseRejectReport> compareHistoryWithLogs() {
        history.checkAgainstLogs(logs);
        if (history.getUnansweredCount() > 0) {
            notes.add(history.getUnansweredCount() + " requests in the history have no answer");
        }
        Optional<String> gap = findHistoryGap();
        if (gap.isEmpty() && countingFailure != null) {
            throw new IllegalStateException(
                    "false rejects and deposits could not be judged, although the history is complete: "
                            + countingFailure,
                    countingFailure);
        }
        Optional<FalseRejectReport> report = gap.isEmpty() ? falseRejects.createReport() : Optional.empty();
        if (report.isEmpty()) {
            notes.add("false rejects and deposit latency were not judged, because "
                    + gap.orElse("the history has an account that was added later, or an event without its request"));
        } else if (logs.getRestoredGroupCount() == 0) {
            // A trimmed log could hide a withdrawal or a mark that justifies a rejection.
            report.get().checkDeposits();
            report.get()
                    .findDepositNote()
                    .ifPresentOrElse(notes::add, () -> uncheckedPromises.remove(AuditedPromise.DEPOSIT_USABLE));
        }
        return report;
    }

    /** Describes what the logs contain and the history does not explain. */
    private Optional<String> findHistoryGap() {
        Activity recorded = history.getActivity();
        Activity logged = logs.getActivity();
        if (logs.isReferenceDataChanged()) {
            return Optional.of("the history lacks an operator's change of the reference data, or a settlement");
        }
        return recorded.includes(logged)
                ? Optional.empty()
                : Optional.of(
                        "the history lacks part of the logs: it has %d of %d account events, %d of %d transfers and %d of %d marks"
                                .formatted(
                                        recorded.eventCount(),
                                        logged.eventCount(),
                                        recorded.transferCount(),
                                        logged.transferCount(),
                                        recorded.markCount(),
                                        logged.markCount()));
    }

    private static @Nullable History openHistory(@Nullable Path file) {
        return file == null ? null : History.fromFile(file);
    }
}
