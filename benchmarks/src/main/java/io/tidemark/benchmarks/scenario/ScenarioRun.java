package io.tidemark.benchmarks.scenario;

import io.tidemark.audit.AuditReport;
import io.tidemark.audit.history.FalseRejectCounter;
import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.audit.history.HistoryChecker;
import io.tidemark.audit.history.HistoryPipeline;
import io.tidemark.benchmarks.load.LoadOptions;
import io.tidemark.benchmarks.load.LoadResult;
import io.tidemark.benchmarks.load.LoadRun;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.desk.MemberFigures;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.CreditChecks;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.history.History;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import io.tidemark.workload.replay.Replay;
import io.tidemark.workload.replay.report.LatencyKind;
import io.tidemark.workload.replay.report.ReplayReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/** One tape on a new local cluster, or on one that is already running. */
final class ScenarioRun implements AutoCloseable {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration READINESS_TIMEOUT = Duration.ofMinutes(1);

    private final Workload workload;
    private final LoadOptions options;
    private final FigureTable table;
    private final @Nullable LoadRun localRun;
    private final ClusterDirectory cluster;
    private final OperatorClient operator;

    @FunctionalInterface
    interface ClusterStarter {
        LoadRun startCluster(Workload workload) throws IOException, InterruptedException;
    }

    /** {@code falseRejects} is empty if the history does not explain the cluster's state. */
    record Outcome(ReplayReport report, Optional<FalseRejectReport> falseRejects) {
        double getRequestsPerThousandOrders() {
            return report.getLedgerRequestsPerThousandOrders();
        }

        FalseRejectReport requireFalseRejects() {
            return falseRejects.orElseThrow(() -> new InvalidInputException(
                    "false rejects cannot be counted, because the history lacks some of the cluster's events"));
        }
    }

    ScenarioRun(
            Workload workload,
            LoadOptions options,
            @Nullable Path clusterDirectory,
            ClusterStarter starter,
            FigureTable table)
            throws IOException, InterruptedException {
        if (options.isAuditSkipped()) {
            throw new InvalidInputException("--skip-audit is not available, because the figures come from the history");
        }
        this.workload = workload;
        this.options = options;
        this.table = table;
        if (clusterDirectory == null) {
            localRun = starter.startCluster(workload);
            cluster = localRun.getCluster();
        } else {
            localRun = null;
            cluster = ClusterDirectory.open(clusterDirectory);
            if (!cluster.hasExchange(workload.exchange())) {
                throw new InvalidInputException(
                        clusterDirectory + " was not created from the --write-exchange output of these options");
            }
            new LocalCluster(cluster).awaitAllNodes(READINESS_TIMEOUT);
        }
        operator = OperatorClient.connect(cluster.createClientConfig(UserRole.OPERATOR));
    }

    Workload getWorkload() {
        return workload;
    }

    ReferenceData getReferenceData() {
        return workload.exchange().referenceData();
    }

    LoadRun requireLocalRun() {
        if (localRun == null) {
            throw new InvalidInputException("--cluster needs --fault external");
        }
        return localRun;
    }

    OperatorClient getOperator() {
        return operator;
    }

    /** Plays the tape, audits the result and adds the figures that all scenarios share. */
    Outcome playTape(Replay.ProgressListener listener) throws IOException, InterruptedException {
        Outcome outcome;
        if (localRun == null) {
            ReplayReport report = cluster.connectReplay()
                    .playTape(workload.tape(), options.createReplayOptions(), getHistoryFile(), listener);
            outcome = new Outcome(report, auditHistory());
            table.addHeading("the history passed the audit");
        } else {
            LoadResult result = localRun.playTape(listener);
            outcome = new Outcome(result.report(), result.audit().flatMap(AuditReport::falseRejects));
            table.addHeading("the logs and the history passed the audit");
        }
        ReplayReport report = outcome.report();
        table.addFigure("Unanswered requests", report.getCount(ReplayReport.Count.UNANSWERED), Target.equalTo(0));
        for (LatencyKind kind : List.of(LatencyKind.ACCEPT, LatencyKind.CANCEL, LatencyKind.SEND)) {
            table.addFigure(
                    "Latency of " + Codes.getCode(kind) + ", p50, ms",
                    report.getLatency(kind).getPercentileUs(50) / 1e3);
            table.addFigure(
                    "Latency of " + Codes.getCode(kind) + ", p99, ms",
                    report.getLatency(kind).getPercentileUs(99) / 1e3);
        }
        report.getRejectsByReason().forEach((reason, count) -> table.addFigure("Rejected with " + reason, count));
        report.getOtherRejectsByReason()
                .forEach((reason, count) -> table.addFigure("Other requests rejected with " + reason, count));
        return outcome;
    }

    void readHistory(Consumer<HistoryRow> consumer) {
        getHistory().readRows(consumer);
    }

    /** Passes each {@code accepted} row with the time on the tape, in microseconds, of the order that it answers. */
    void readAcceptances(ObjLongConsumer<HistoryRow> consumer) {
        // The first row is scheduled earliest, but another thread's row may be sent before it.
        MutableLong startUs = new MutableLong(Long.MAX_VALUE);
        long firstTimeUs = workload.tape().getTimeUs(0);
        readHistory(row -> {
            if (row.type().isSent()) {
                startUs.set(Math.min(startUs.get(), row.scheduledUs() - firstTimeUs));
            } else if (row.type() == HistoryType.ACCEPTED) {
                consumer.accept(row, row.scheduledUs() - startUs.get());
            }
        });
    }

    /** Returns the responses of all groups of {@code role}. */
    <R> List<R> queryGroups(Role role, AdminRequest<R> request) {
        List<CompletableFuture<R>> responses = operator.getLayout()
                .listGroups(role)
                .mapToObj(group -> operator.call(group, request, QUERY_TIMEOUT))
                .toList();
        return responses.stream().map(CompletableFuture::join).toList();
    }

    /** Returns the rows of every page of all groups of {@code role}. */
    <T> List<T> queryAllRows(Role role, Function<Page.Cursor, AdminRequest<Page<T>>> requestFactory) {
        List<T> rows = new ArrayList<>();
        operator.getLayout().listGroups(role).forEach(group -> {
            for (Page.Cursor start = Page.Cursor.START; start != null; ) {
                Page<T> page = operator.call(group, requestFactory.apply(start), QUERY_TIMEOUT)
                        .join();
                rows.addAll(page.rows());
                start = page.next();
            }
        });
        return rows;
    }

    LongSummaryStatistics queryCounter(Role role, String name) {
        return queryGroups(role, new AdminRequest.GetCounters()).stream()
                .mapToLong(counters -> counters.getValue(name))
                .summaryStatistics();
    }

    /** Returns the sums over all gateways, by member index. */
    Map<Integer, CreditChecks> queryCreditChecks() {
        return queryGroups(Role.GATEWAY, new AdminRequest.ListCreditChecks()).stream()
                .flatMap(List::stream)
                .collect(Collectors.toMap(
                        CreditChecks::memberIndex,
                        Function.identity(),
                        (first, second) -> new CreditChecks(
                                first.memberIndex(),
                                first.checkCount() + second.checkCount(),
                                first.missCount() + second.missCount(),
                                first.ledgerRequestCount() + second.ledgerRequestCount())));
    }

    /** Lists the members' figures by index, once they reflect every trade and mark. */
    List<MemberFigures> queryMembers() throws IOException {
        RiskDesk desk = new RiskDesk(operator);
        if (!desk.awaitCurrentFigures()) {
            throw new IOException("the ledger's figures did not become current");
        }
        return desk.listMembers();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(operator, localRun);
    }

    private Path getHistoryFile() {
        return cluster.path().resolve("history.csv");
    }

    private History getHistory() {
        return localRun == null ? History.fromFile(getHistoryFile()) : localRun.getHistory();
    }

    private Optional<FalseRejectReport> auditHistory() {
        var checker = new HistoryChecker(getReferenceData());
        var counter = new FalseRejectCounter(workload.exchange());
        HistoryPipeline.readHistory(getHistory(), List.of(checker::addBatch, counter::addBatch));
        return counter.createReport();
    }
}
