package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.audit.AuditReport;
import io.tidemark.audit.ClusterAudit;
import io.tidemark.audit.archive.ArchiveAudit;
import io.tidemark.audit.promise.Violation;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.archive.ArchiveState;
import io.tidemark.ledger.archive.RecordType;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.ArchivePage;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.ArchiveQuery.AccountProfit;
import io.tidemark.protocol.admin.ArchiveQuery.Fill;
import io.tidemark.protocol.admin.ArchiveQuery.Selection;
import io.tidemark.protocol.admin.ArchiveQuery.SettledPosition;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.LogFactory;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.server.archive.ArchiveConfig;
import io.tidemark.server.archive.ArchiveReader;
import io.tidemark.server.archive.ArchiveUnavailableException;
import io.tidemark.server.archive.SegmentFile;
import io.tidemark.workload.history.HistoryType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One shard whose log keeps only a few hundred fills. A lot is worth 0.37 times its price, rounded to cents. */
class ArchiveTest {
    private static final int FIRST_ACCOUNT = 0;
    private static final int SECOND_ACCOUNT = 1;
    private static final int COUNTERPARTY = 2;
    private static final Exchange OPENING = new Exchange(ReferenceData.builder()
            .addProduct("P", "0.1", "0", 1_000_000, 1_000_000)
            .addContract("C", "P", 0, "0.37", "0.01", "100", "50", "150", "0", 1)
            .addMember("FUND", "1000000")
            .addMember("MAKER", "1000000")
            .addAccount("F1", "FUND", 0, "")
            .addAccount("F2", "FUND", 0, "")
            .addAccount("M1", "MAKER", 0, "")
            .build());

    private Exchange opening = OPENING;
    private SimulatedExchange exchange;
    private long lastId;

    @Test
    void everyFillOutlivesTheLogAndTheLossOfEachDiskInTurn() {
        startExchange(8 << 10);
        for (SimulatedNode<StateMachine> node : listShardNodes()) {
            node.crashProcess();
            node.getDisk().wipe();
            tradeLots(700);
            node.startProcess();
            waitUntilRebuilt(node);
            assertThat(node.getReplica().getCounters().loadedSnapshotCount()).isPositive();
        }
        listShardNodes().forEach(SimulatedNode::losePower);
        exchange.getCluster().startStoppedNodes();

        for (SimulatedNode<StateMachine> node : listShardNodes()) {
            waitUntilRebuilt(node);
            assertThat(listRows(node, ArchiveQuery.ListFills::new, "FUND", 1, null))
                    .extracting(Fill::tradeId)
                    .hasSize(2_100)
                    .isEqualTo(listReceivedTradeIds(FIRST_ACCOUNT));
        }
        AuditReport report = runAudit();
        assertThat(report.interval().isWholeHistory()).isFalse();
        assertThat(report.interval().startUs())
                .isGreaterThan(report.archive().orElseThrow().completeFromUs());
        assertThat(report.interval().eventCount())
                .isLessThan(exchange.getEvents().size());
        assertThat(report.archive().orElseThrow().fillCount()).isEqualTo(4_200);
    }

    @Test
    void shardContinuesWhileAllArchiveDisksAreFull() {
        startExchange(8 << 10);
        setArchiveDisksFull(true);
        tradeLots(700);
        assertThat(listShardNodes()).allMatch(SimulatedNode::isRunning);

        setArchiveDisksFull(false);

        for (SimulatedNode<StateMachine> node : listShardNodes()) {
            restartNode(node);
            assertThat(node.getDisk().listFiles()).contains(SegmentFile.formatName(0));
            assertThat(listRows(node, ArchiveQuery.ListFills::new, "FUND", 1, null))
                    .hasSize(700);
        }
    }

    @Test
    void fullArchiveDisksStopTheShardBeforeItsRecordsExhaustTheHeap() {
        startExchange(1 << 10);
        setArchiveDisksFull(true);

        for (int count = 0; count < 2_000 && listShardNodes().stream().allMatch(SimulatedNode::isRunning); count++) {
            exchange.sendRequest(createOrder(COUNTERPARTY, Side.SELL, Effect.OPEN, 1, "100"));
            exchange.sendRequest(createOrder(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 1, "100"));
            exchange.runFor(Duration.ofMillis(10));
        }

        assertThat(listShardNodes())
                .anySatisfy(node -> assertThat(node.getStorageFailure()).hasMessageContaining("No space left"));
    }

    @Test
    void recordsInTheStateAreBoundedWhileNoFollowerApplies() {
        createExchange(
                LogConfig.builder().setBatchesFollowerApplies(true),
                new ArchiveConfig(30, 1 << 10, 0, /* maxPendingBytes= */ 8 << 10));
        exchange.start();
        tradeLots(1);
        List<SimulatedNode<StateMachine>> followers = listShardNodes().stream()
                .filter(node -> !node.getReplica().isLeader())
                .toList();
        followers.forEach(node -> node.getDisk().setApplyLatency(TimeUnit.SECONDS.toNanos(6)));

        for (int count = 1; count < 400; count++) {
            exchange.sendRequest(createOrder(COUNTERPARTY, Side.SELL, Effect.OPEN, 1, "100"));
            exchange.sendRequest(createOrder(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 1, "100"));
            exchange.runFor(Duration.ofMillis(2));
        }
        exchange.runFor(Duration.ofSeconds(2));

        ArchiveState archive = exchange.getLedger(0).getArchive();
        assertThat(archive.getSealedSegmentEnd() - archive.getStoredSegmentEnd())
                .isBetween(8, 12);
        followers.forEach(node -> node.getDisk().resetApplyLatency());
        exchange.waitUntilQuiescent();
        for (SimulatedNode<StateMachine> node : listShardNodes()) {
            waitUntilRebuilt(node);
            assertThat(listRows(node, ArchiveQuery.ListFills::new, "FUND", 1, null))
                    .extracting(Fill::tradeId)
                    .hasSize(400)
                    .isEqualTo(listReceivedTradeIds(FIRST_ACCOUNT));
        }
    }

    @Test
    void shardThatTakesNoMessagesFencesNoGateway() {
        createExchange(
                LogConfig.builder().setBatchesFollowerApplies(true),
                new ArchiveConfig(30, 1 << 10, 0, /* maxPendingBytes= */ 8 << 10));
        exchange.start();
        tradeLots(1);
        listShardNodes().stream()
                .filter(node -> !node.getReplica().isLeader())
                .forEach(node -> node.getDisk().setApplyLatency(TimeUnit.SECONDS.toNanos(20)));
        for (int count = 1; count < 400; count++) {
            exchange.sendRequest(createOrder(COUNTERPARTY, Side.SELL, Effect.OPEN, 1, "100"));
            exchange.sendRequest(createOrder(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 1, "100"));
            exchange.runFor(Duration.ofMillis(2));
        }

        exchange.runFor(Duration.ofSeconds(15));
        listShardNodes().forEach(node -> node.getDisk().resetApplyLatency());
        exchange.runFor(Duration.ofSeconds(15));

        assertThat(exchange.getLedger(0).getCounters().getValue("fences_total")).isZero();
        assertThat(exchange.getGateway(0).isReady()).isTrue();
    }

    @Test
    void cursorStaysValidWhenItsSegmentMovesToAFile() {
        startExchange(256 << 10);
        tradeLots(1_500);
        SimulatedNode<StateMachine> node = listShardNodes().get(0);
        waitUntilRebuilt(node);
        ArchivePage<Fill> first = readResult(node, new ArchiveQuery.ListFills(new Selection("FUND", 1, null, null)));
        assertThat(exchange.getLedger(0).getArchive().getSealedSegmentEnd()).isZero();

        settleDay("100");
        ArchivePage<Fill> second =
                readResult(node, new ArchiveQuery.ListFills(new Selection("FUND", 1, null, first.nextCursor())));

        assertThat(exchange.getLedger(0).getArchive().getStoredSegmentEnd()).isEqualTo(1);
        assertThat(first.rows()).hasSize(1_000);
        assertThat(second.nextCursor()).isNull();
        assertThat(Stream.concat(first.rows().stream(), second.rows().stream()).map(Fill::tradeId))
                .isEqualTo(listReceivedTradeIds(FIRST_ACCOUNT));
        assertThatThrownBy(() -> readResult(
                        node, new ArchiveQuery.ListFills(new Selection("FUND", 2, null, first.nextCursor()))))
                .hasMessageContaining("does not belong to trading_day 2");
    }

    @Test
    void profitsByAccountAddUpToTheStatement() {
        startExchange(256);
        trade(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 3, "100.01");
        trade(SECOND_ACCOUNT, Side.SELL, Effect.OPEN, 2, "100.05");
        settleDay("100.10");
        trade(FIRST_ACCOUNT, Side.SELL, Effect.CLOSE, 3, "100.17");
        settleDay("100.03");
        SimulatedNode<StateMachine> node = listShardNodes().get(0);

        // Day 1: 3 * (37.04 - 37.00) and 2 * (37.02 - 37.04). Day 2: 3 * (37.06 - 37.04) and 2 * (37.04 - 37.01).
        assertThat(listRows(node, ArchiveQuery.ListAccountProfits::new, "FUND", 1, null))
                .containsExactly(new AccountProfit("F1", 12), new AccountProfit("F2", -4));
        assertThat(readResult(node, new LedgerRequest.GetStatement("FUND", 1)).profit())
                .isEqualTo(8);
        assertThat(listRows(node, ArchiveQuery.ListAccountProfits::new, "FUND", 2, null))
                .containsExactly(new AccountProfit("F1", 6), new AccountProfit("F2", 6));
        assertThat(readResult(node, new LedgerRequest.GetStatement("FUND", 2)).profit())
                .isEqualTo(12);
        assertThat(listRows(node, ArchiveQuery.ListSettledPositions::new, "FUND", 2, null))
                .containsExactly(new SettledPosition("F2", "C", 0, 2, Prices.parse("100.03")));
        assertThat(listRows(node, ArchiveQuery.ListFills::new, "FUND", 1, "F2"))
                .extracting(Fill::side, Fill::effect, Fill::quantity, Fill::price)
                .containsExactly(Tuple.tuple(Side.SELL, Effect.OPEN, 2L, Prices.parse("100.05")));
        assertThatThrownBy(() -> listRows(node, ArchiveQuery.ListFills::new, "FUND", 1, "M1"))
                .hasMessage("member 'FUND' has no account 'M1'");
        assertThat(runAudit().archive().orElseThrow().statementCount()).isEqualTo(4);
    }

    @Test
    void profitOfTenToTheFifteenthKeepsItsSign() {
        ReferenceData data = ReferenceData.builder()
                .addProduct("P", "0.01", "0", 10_000_000, 10_000_000)
                .addContract("C", "P", 0, "10000000", "1", "100", "50", "150", "0", 1)
                .addMember("FUND", "500000000000000")
                .addMember("MAKER", "1000000000000000")
                .addAccount("F1", "FUND", 0, "")
                .addAccount("F2", "FUND", 0, "")
                .addAccount("M1", "MAKER", 0, "")
                .build();
        opening = new Exchange(data);
        startExchange(256);
        trade(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 1_000_000, "50");
        settleDay("150");

        assertThat(listRows(listShardNodes().get(0), ArchiveQuery.ListAccountProfits::new, "FUND", 1, null))
                .containsExactly(new AccountProfit("F1", 1_000_000_000_000_000_00L));
        assertThat(runAudit().archive().orElseThrow().statementCount()).isEqualTo(2);
    }

    @Test
    void bothSidesHaveTheTimeOfTheMatchWhenTheShardIsLate() {
        startExchange(256);
        tradeLots(1);
        listShardNodes().forEach(SimulatedNode::pauseProcess);
        exchange.sendRequest(createOrder(COUNTERPARTY, Side.SELL, Effect.OPEN, 1, "100"));
        exchange.executeRequest(createOrder(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 1, "100"));
        exchange.runFor(Duration.ofSeconds(2));
        listShardNodes().forEach(SimulatedNode::resumeProcess);
        exchange.waitUntilQuiescent();
        SimulatedNode<StateMachine> node = listShardNodes().get(0);
        waitUntilRebuilt(node);

        List<Fill> fills = listRows(node, ArchiveQuery.ListFills::new, "FUND", 1, null);
        assertThat(fills.get(1).timeUs() - fills.get(0).timeUs()).isBetween(1L, 1_000_000L);
        assertThat(listRows(node, ArchiveQuery.ListFills::new, "MAKER", 1, null))
                .extracting(Fill::timeUs)
                .containsExactly(fills.get(0).timeUs(), fills.get(1).timeUs());
    }

    @Test
    void thirtySettledDaysAreKeptAndOlderFilesAreDeleted() {
        startExchange(8 << 10);
        List<Statement> statements = new ArrayList<>();
        for (int day = 1; day <= 32; day++) {
            tradeLots(1);
            var deposit = new SimulatedRequest.Transfer(TransferType.DEPOSIT, 0, day, 100 + day);
            assertThat(exchange.executeRequest(deposit)).isEqualTo(Reason.NONE);
            assertThat(exchange.executeRequest(deposit)).isEqualTo(Reason.NONE);
            assertThat(exchange.executeRequest(
                            new SimulatedRequest.Transfer(TransferType.WITHDRAW, 0, 100 + day, Money.MAX_CENTS)))
                    .isEqualTo(Reason.INSUFFICIENT_FUNDS);
            settleDay("100.0" + day % 10);
            statements.add(exchange.getLedger(0).getStatement(new LedgerRequest.GetStatement("FUND", day)));
        }
        SimulatedNode<StateMachine> node = listShardNodes().get(0);

        assertThat(readResult(node, new LedgerRequest.GetStatement("FUND", 3))).isEqualTo(statements.get(2));
        assertThat(readResult(node, new LedgerRequest.ListStatements(3, Page.Cursor.START))
                        .rows())
                .hasSize(2)
                .contains(statements.get(2));
        assertThat(listRows(node, ArchiveQuery.ListFills::new, "FUND", 3, null)).hasSize(1);
        assertThat(listRows(node, ArchiveQuery.ListTransfers::new, "FUND", 3, null))
                .extracting(
                        ArchiveQuery.Transfer::transferId, ArchiveQuery.Transfer::type, ArchiveQuery.Transfer::amount)
                .containsExactly(Tuple.tuple(3L, TransferType.DEPOSIT, 103L));
        assertThatThrownBy(() -> listRows(node, ArchiveQuery.ListFills::new, "FUND", 2, null))
                .hasMessage(
                        "there are no records for trading_day 2; the current day is 33, and the archive starts with day 3");
        assertThatThrownBy(() -> readResult(node, new LedgerRequest.GetStatement("FUND", 33)))
                .hasMessageContaining("there is no statement for trading_day 33");
        assertThat(node.getDisk().listFiles())
                .contains(SegmentFile.formatName(2))
                .doesNotContain(SegmentFile.formatName(0), SegmentFile.formatName(1));
        assertThat(runAudit().archive().orElseThrow().statementCount()).isEqualTo(60);
    }

    @Test
    void pageOfArchivedStatementsReadsEachIndexOnce() {
        ReferenceDataBuilder builder = OPENING.referenceData().toBuilder();
        IntStream.range(0, 20).forEach(index -> builder.addMember("M" + index, "100"));
        opening = new Exchange(builder.build());
        startExchange(256 << 10);
        IntStream.range(0, 6).forEach(day -> settleDay("100"));
        SimulatedNode<StateMachine> node = listShardNodes().get(0);
        long openCount = node.getDisk().getReadOnlyOpenCount();

        Page<Statement> page = readResult(node, new LedgerRequest.ListStatements(1, new Page.Cursor(10, 0)));

        assertThat(page.rows()).map(Statement::member).startsWith("M8").hasSize(10);
        assertThat(node.getDisk().getReadOnlyOpenCount() - openCount).isOne();
    }

    @Test
    void lowerRetentionAppliesOnlyOnceEveryReplicaHasIt() {
        startExchange(8 << 10);
        for (int day = 1; day <= 4; day++) {
            tradeLots(1);
            settleDay("100");
        }
        exchange.setArchiveConfig(new ArchiveConfig(1, 8 << 10, TimeUnit.MINUTES.toNanos(10)));
        List<SimulatedNode<StateMachine>> nodes = listShardNodes();

        for (SimulatedNode<StateMachine> node : nodes.subList(0, 2)) {
            restartNode(node);
            for (int attempt = 0; !node.getReplica().isLeader(); attempt++) {
                assertThat(attempt).isLessThan(50);
                nodes.stream()
                        .filter(other -> other.getReplica().isLeader())
                        .findFirst()
                        .orElseThrow()
                        .getReplica()
                        .startHandover();
                exchange.runFor(Duration.ofSeconds(3));
            }
            exchange.runFor(Duration.ofSeconds(3));
            assertThat(exchange.getLedger(0).getArchive().getFirstDay().tradingDay())
                    .isOne();
        }

        restartNode(nodes.get(2));
        assertThat(exchange.getLedger(0).getArchive().getFirstDay().tradingDay())
                .isEqualTo(4);
    }

    @Test
    void daysExpireWhileOneReplicaStaysDown() {
        startExchange(8 << 10);
        exchange.setArchiveConfig(new ArchiveConfig(1, 8 << 10, TimeUnit.SECONDS.toNanos(10)));
        listShardNodes().get(2).crashProcess();
        exchange.runFor(Duration.ofSeconds(8));
        listShardNodes().subList(0, 2).forEach(this::restartNode);
        for (int day = 1; day <= 3; day++) {
            settleDay("100");
        }

        exchange.runFor(Duration.ofSeconds(12));

        assertThat(exchange.getLedger(0).getArchive().getFirstDay().tradingDay())
                .isEqualTo(3);
    }

    /** The archive of a release that is being upgraded also starts with the first entry of a leader. */
    @Test
    void leaderThatHasWaitedForItsFirstEntryStillWaitsForTheThirdRetention() {
        createExchange(LogConfig.builder(), new ArchiveConfig(1, 8 << 10, TimeUnit.SECONDS.toNanos(10)));
        listShardNodes().forEach(node -> exchange.getCluster().getNetwork().isolateNode(node.getId()));
        exchange.getCluster().startStoppedNodes();
        exchange.runFor(Duration.ofSeconds(11));
        exchange.getCluster().getNetwork().healPartitions();
        exchange.waitUntil(
                "the shard has a leader",
                () -> listShardNodes().stream()
                        .anyMatch(node -> node.getReplica().isLeader()));
        listShardNodes().stream()
                .filter(node -> !node.getReplica().isLeader())
                .findFirst()
                .orElseThrow()
                .crashProcess();
        exchange.waitUntil("the gateway is ready", () -> exchange.getGateway(0).isReady());

        for (int day = 1; day <= 3; day++) {
            settleDay("100");
        }

        assertThat(exchange.getLedger(0).getArchive().getFirstDay().tradingDay())
                .isOne();
    }

    @Test
    void damagedBlockAffectsOnlyItsMemberAndIsRepairedFromAPeer() throws IOException {
        startExchange(8 << 10);
        tradeLots(100);
        SimulatedNode<StateMachine> node = listShardNodes().get(0);
        waitUntilRebuilt(node);
        String name = SegmentFile.formatName(0);
        // The last block is that of the member with the highest index.
        node.getDisk().flipBit(name, (int) node.getDisk().openReadOnlyFile(name).getSize() - 1);

        assertThat(listRows(node, ArchiveQuery.ListFills::new, "FUND", 1, null)).hasSize(100);
        assertThatThrownBy(() -> listRows(node, ArchiveQuery.ListFills::new, "MAKER", 1, null))
                .hasCauseInstanceOf(ArchiveUnavailableException.class);
        waitUntilRebuilt(node);
        assertThat(listRows(node, ArchiveQuery.ListFills::new, "MAKER", 1, null))
                .extracting(Fill::tradeId)
                .isEqualTo(listReceivedTradeIds(COUNTERPARTY));
    }

    /** After a restore, a kept archive volume holds intact files with the numbers that the cluster uses again. */
    @Test
    void fileOfAnAbandonedHistoryIsReplaced() throws IOException {
        startExchange(8 << 10);
        trade(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 7, "100");
        settleDay("100");
        listShardNodes().forEach(this::waitUntilRebuilt);
        String name = SegmentFile.formatName(0);
        DiskFile abandonedFile = listShardNodes().get(0).getDisk().openReadOnlyFile(name);
        ByteBuffer abandonedContent = ByteBuffer.allocate((int) abandonedFile.getSize());
        abandonedFile.read(0, abandonedContent);

        startExchange(8 << 10);
        SimulatedNode<StateMachine> node = listShardNodes().get(2);
        node.crashProcess();
        node.getDisk().openFile(name).write(0, abandonedContent.flip());
        trade(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 3, "100");
        settleDay("100");
        tradeLots(700);
        node.startProcess();
        waitUntilRebuilt(node);

        assertThat(listRows(node, ArchiveQuery.ListFills::new, "FUND", 1, null))
                .extracting(Fill::quantity)
                .containsExactly(3L);
    }

    @Test
    void auditDetectsFilesOfAnotherHistoryBehindTheRetainedLog() throws IOException {
        startExchange(8 << 10);
        trade(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 7, "100");
        settleDay("100");
        listShardNodes().forEach(this::waitUntilRebuilt);
        String name = SegmentFile.formatName(0);
        DiskFile otherFile = listShardNodes().get(0).getDisk().openReadOnlyFile(name);
        ByteBuffer otherContent = ByteBuffer.allocate((int) otherFile.getSize());
        otherFile.read(0, otherContent);
        startExchange(8 << 10);
        // The same position in two trades, so that the next day reconciles with either file.
        trade(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 3, "100");
        trade(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 4, "100");
        settleDay("100");
        tradeLots(700);
        listShardNodes().forEach(this::waitUntilRebuilt);

        for (SimulatedNode<StateMachine> node : listShardNodes()) {
            node.getDisk().deleteFile(name);
            node.getDisk().openFile(name).write(0, otherContent.rewind());
        }

        assertThatThrownBy(this::runAudit).hasMessageContaining("archive-0000000000 is intact on only 0 replicas");
    }

    @Test
    void auditReportsMissingFiles() throws IOException {
        startExchange(8 << 10);
        tradeLots(100);
        listShardNodes().forEach(this::waitUntilRebuilt);

        listShardNodes().get(0).getDisk().deleteFile(SegmentFile.formatName(0));
        assertThat(runAudit().notes())
                .contains("ledger-0-a lacks 1 archive segments: archive file archive-0000000000 is missing");

        listShardNodes().get(1).getDisk().flipBit(SegmentFile.formatName(0), 30);
        assertThatThrownBy(this::runAudit)
                .isInstanceOf(Violation.class)
                .hasMessageContaining("is intact on only 1 replicas");
    }

    @Test
    void auditDetectsAnIntactFileWithOtherRecords() throws IOException {
        startExchange(256);
        trade(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 7, "100");
        tradeLots(10);
        listShardNodes().forEach(this::waitUntilRebuilt);
        ByteBuffer otherContent = ByteBuffer.allocate(1 << 10);
        listShardNodes()
                .get(0)
                .getDisk()
                .openReadOnlyFile(SegmentFile.formatName(0))
                .read(0, otherContent);
        startExchange(256);
        tradeLots(10);
        listShardNodes().forEach(this::waitUntilRebuilt);

        listShardNodes().get(2).getDisk().openFile(SegmentFile.formatName(0)).write(0, otherContent.flip());

        assertThatThrownBy(this::runAudit).hasMessageContaining("archive-0000000000 of ledger-0-c differs");
    }

    @Test
    void auditDetectsAStatementThatItsRecordsDoNotExplain() {
        startExchange(8 << 10);
        tradeLots(1);
        exchange.getLedger(0).getArchive().addRecord(RecordType.TRANSFER, 0, 1, 500, 0);
        exchange.sendRequest(new SimulatedRequest.OperatorCommand("settle", Command.Settle.createAtMarks()));
        exchange.waitUntil("the day is settled", () -> exchange.getLedger(0).getTradingDay() == 2);

        assertThatThrownBy(() -> new ArchiveAudit(OPENING, exchange.getLedger(0)).checkArchive(Map.of(), note -> {}))
                .hasMessageContaining(
                        "the deposited cents on day 1 of member FUND is 0, but the archived records give 500");
    }

    /** Segments of three records divide the sides of every other trade. Reversals repeat the ids of early trades in late segments. */
    @Test
    void everyTradeOfTwoDaysIsFoundByItsId() {
        startExchange(3 * RecordType.FILL.getFieldCount() * Long.BYTES);
        tradeLots(10);
        settleDay("100");
        tradeLots(20);
        for (long tradeId = 11; tradeId < 15; tradeId++) {
            var bust = new Command.BustTrade(
                    tradeId,
                    2,
                    "C",
                    1,
                    Prices.parse("100"),
                    new Command.TradeSide("F1", Effect.OPEN),
                    new Command.TradeSide("M1", Effect.OPEN));
            assertThat(exchange.executeRequest(new SimulatedRequest.OperatorCommand("bust-" + tradeId, bust)))
                    .isEqualTo(Reason.NONE);
        }
        tradeLots(5);
        SimulatedNode<StateMachine> node = listShardNodes().get(0);

        for (long tradeId = 1; tradeId <= 35; tradeId++) {
            int day = tradeId <= 10 ? 1 : 2;
            assertThat(readResult(node, new LedgerRequest.FindTrade(tradeId)))
                    .extracting(side -> side.tradingDay() + " " + side.fill().tradeId() + " "
                            + side.fill().account() + " " + side.fill().side())
                    .containsExactlyInAnyOrder(day + " " + tradeId + " F1 BUY", day + " " + tradeId + " M1 SELL");
        }
        assertThat(readResult(node, new LedgerRequest.FindTrade(36))).isEmpty();
        settleDay("101");
        assertThat(runAudit().archive().orElseThrow().fillCount()).isEqualTo(2 * (35 + 4));
    }

    private void startExchange(int segmentBytes) {
        createExchange(LogConfig.builder(), new ArchiveConfig(ArchiveConfig.DEFAULT.retentionDays(), segmentBytes, 0));
        exchange.start();
    }

    private void createExchange(LogConfig.Builder logConfig, ArchiveConfig archiveConfig) {
        LogConfig smallLog = logConfig
                .setRetentionBytes(32 << 10)
                .setBufferBytes(LogConfig.MIN_BUFFER_BYTES)
                .build();
        exchange = new SimulatedExchange(
                opening,
                SimulationConfig.withSeed(5).withShardCount(1).withLogFactory(LogFactory.fromConfig(smallLog)));
        exchange.setArchiveConfig(archiveConfig);
    }

    private SimulatedRequest createOrder(int account, Side side, Effect effect, long quantity, String price) {
        return new SimulatedRequest.NewOrder(
                account, ++lastId, 0, side, effect, quantity, Prices.parse(price), TimeInForce.DAY);
    }

    private void trade(int account, Side side, Effect effect, long quantity, String price) {
        exchange.sendRequest(
                createOrder(COUNTERPARTY, side == Side.BUY ? Side.SELL : Side.BUY, Effect.OPEN, quantity, price));
        exchange.sendRequest(createOrder(account, side, effect, quantity, price));
        exchange.waitUntilQuiescent();
    }

    private void tradeLots(int tradeCount) {
        for (int index = 0; index < tradeCount; index++) {
            trade(FIRST_ACCOUNT, Side.BUY, Effect.OPEN, 1, "100");
        }
    }

    private void settleDay(String price) {
        var prices = new Command.ContractPrices("C", Prices.parse(price), Prices.parse("50"), Prices.parse("150"));
        assertThat(exchange.executeRequest(new SimulatedRequest.OperatorCommand(
                        "settle-" + ++lastId, new Command.Settle(List.of(prices)))))
                .isEqualTo(Reason.NONE);
        exchange.runFor(Duration.ofSeconds(1));
    }

    private List<SimulatedNode<StateMachine>> listShardNodes() {
        return exchange.getCluster().getGroupNodes(exchange.getLayout().getShardGroup(0));
    }

    private void setArchiveDisksFull(boolean areFull) {
        listShardNodes()
                .forEach(node -> node.getDisk().setUnwritableFiles(name -> areFull && name.startsWith("archive")));
    }

    private void restartNode(SimulatedNode<StateMachine> node) {
        node.crashProcess();
        node.startProcess();
        waitUntilRebuilt(node);
        exchange.runFor(Duration.ofSeconds(3));
    }

    private void waitUntilRebuilt(SimulatedNode<StateMachine> node) {
        exchange.runFor(Duration.ofMillis(500));
        exchange.waitUntil("the archive is rebuilt", () -> !node.getReplica().isRebuilding());
    }

    private List<Long> listReceivedTradeIds(int account) {
        return exchange.getEvents().stream()
                .filter(event -> event.type() == HistoryType.FILLED && event.account() == account)
                .map(event -> event.tradeId())
                .toList();
    }

    @SuppressWarnings("unchecked") // A request's result has the type that the request declares.
    private <R> R readResult(SimulatedNode<StateMachine> node, AdminRequest<R> request) {
        var ledger = (Ledger) node.getReplica().getStateMachine();
        CompletableFuture<?> result = new ArchiveReader(
                        exchange.getArchiver(node.getId()), () -> ledger, member -> true)
                .startQuery(request, account -> true);
        if (result == null) {
            return request.readResult(ledger);
        }
        exchange.waitUntil("the query is served", result::isDone);
        return (R) result.join();
    }

    private <T> List<T> listRows(
            SimulatedNode<StateMachine> node,
            Function<Selection, ArchiveQuery<T>> queryOf,
            String member,
            int day,
            @Nullable String account) {
        List<T> rows = new ArrayList<>();
        String cursor = null;
        do {
            ArchivePage<T> page = readResult(node, queryOf.apply(new Selection(member, day, account, cursor)));
            assertThat(page.isWholeDay()).isTrue();
            rows.addAll(page.rows());
            cursor = page.nextCursor();
        } while (cursor != null);
        return rows;
    }

    private AuditReport runAudit() {
        return ClusterAudit.run(
                opening,
                exchange.getLayout(),
                exchange.getConfig().policy(),
                node -> Optional.of(exchange.getCluster().getNodes().get(node).openLogView()),
                null);
    }
}
