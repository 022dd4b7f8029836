package io.tidemark.server.archive;

import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.archive.ArchiveDay;
import io.tidemark.ledger.archive.ArchiveState;
import io.tidemark.ledger.archive.RecordType;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.ArchivePage;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.io.Disk;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the queries of a shard's archive. The event loop, which alone may call, checks a query and selects the segments.
 * The disk's {@code MAINTENANCE} queue reads them, and the result completes on the event loop.
 */
public final class ArchiveReader {
    private static final int MAX_PENDING_READ_COUNT = 64;

    /** Bounds the work for one page of a member with few records in a long day, or of a rarely used account. */
    private static final int MAX_BLOCKS_PER_PAGE = 200;

    private static final int STATEMENTS_PER_PAGE = 10;

    @FunctionalInterface
    private interface Read<T> {
        T readResult(OpenSegments files) throws IOException;
    }

    private final Archiver archiver;
    private final Disk disk;
    private final Supplier<Ledger> ledger;
    private final IntPredicate isOwnMember;
    private int pendingReadCount;

    /** {@code isOwnMember} tests whether this shard owns the member with an index. */
    public ArchiveReader(Archiver archiver, Supplier<Ledger> ledger, IntPredicate isOwnMember) {
        this.archiver = archiver;
        this.ledger = ledger;
        this.isOwnMember = isOwnMember;
        disk = archiver.getDisk();
    }

    /**
     * Starts to read the result of {@code request}, or returns null if the state machine has it. The result fails with an
     * {@link ArchiveUnavailableException} if the request should be retried. An account that fails {@code accountFilter} counts as unknown.
     *
     * @throws InvalidInputException for a name or a day that the archive does not have
     */
    public @Nullable CompletableFuture<?> startQuery(AdminRequest<?> request, IntPredicate accountFilter) {
        if (!isArchiveQuery(request)) {
            return null;
        }
        var rows = new ArchiveRows(ledger.get().getReferenceData());
        if (request instanceof ArchiveQuery.ListFills query) {
            return readPage(query.selection(), accountFilter, RecordType.FILL, rows::toFill);
        } else if (request instanceof ArchiveQuery.ListTransfers query) {
            return readPage(query.selection(), accountFilter, RecordType.TRANSFER, rows::toTransfer);
        } else if (request instanceof ArchiveQuery.ListAccountProfits query) {
            return readPage(query.selection(), accountFilter, RecordType.ACCOUNT_PROFIT, rows::toAccountProfit);
        } else if (request instanceof ArchiveQuery.ListSettledPositions query) {
            return readPage(query.selection(), accountFilter, RecordType.ACCOUNT_POSITION, rows::toSettledPosition);
        } else if (request instanceof LedgerRequest.FindTrade query) {
            return submitRead(
                    new TradeSearch(ledger.get().getArchive(), rows.referenceData(), query.tradeId())::findFills);
        } else if (request instanceof LedgerRequest.GetStatement query) {
            return readStatement(query);
        }
        return readStatementPage((LedgerRequest.ListStatements) request);
    }

    /** The state machine has only the recent statements. */
    public boolean isArchiveQuery(AdminRequest<?> request) {
        return request instanceof ArchiveQuery<?>
                || request instanceof LedgerRequest.FindTrade
                || (request instanceof LedgerRequest.GetStatement query
                        && !ledger.get().hasStatements(query.tradingDay()))
                || (request instanceof LedgerRequest.ListStatements page
                        && !ledger.get().hasStatements(page.tradingDay()));
    }

    private <T> CompletableFuture<ArchivePage<T>> readPage(
            ArchiveQuery.Selection selection, IntPredicate accountFilter, RecordType type, Function<long[], T> rowOf) {
        int member = requireMember(selection.member());
        IntPredicate isSelected = createAccountFilter(selection, member, accountFilter);
        ArchiveDay day = requireDay(selection.tradingDay(), type);
        var scan = new StreamScan(ledger.get().getArchive(), day, type, member, selection.cursor());
        return submitRead(files -> {
            List<T> rows = new ArrayList<>();
            for (int count = 0;
                    count < MAX_BLOCKS_PER_PAGE && rows.size() < Page.MAX_ROW_COUNT && !scan.isDone();
                    count++) {
                for (long[] fields : scan.readRecords(files, Page.MAX_ROW_COUNT - rows.size())) {
                    if (type == RecordType.TRANSFER || isSelected.test((int) fields[0])) {
                        rows.add(rowOf.apply(fields));
                    }
                }
            }
            return new ArchivePage<>(rows, scan.formatCursor(), day.startTimeUs(), day.isWhole());
        });
    }

    private CompletableFuture<Statement> readStatement(LedgerRequest.GetStatement query) {
        Read<List<Statement>> read = prepareStatements(query.tradingDay(), List.of(requireMember(query.member())));
        return submitRead(files -> read.readResult(files).stream()
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("member " + Decimals.quote(query.member())
                        + " has no statement for trading_day " + query.tradingDay() + ", because it was added later")));
    }

    private CompletableFuture<Page<Statement>> readStatementPage(LedgerRequest.ListStatements query) {
        List<Integer> members = IntStream.range(
                        Math.max(0, query.start().index()),
                        ledger.get().getReferenceData().getMemberCount())
                .filter(isOwnMember)
                .limit(STATEMENTS_PER_PAGE + 1)
                .boxed()
                .toList();
        Page.Cursor next =
                members.size() > STATEMENTS_PER_PAGE ? new Page.Cursor(members.get(STATEMENTS_PER_PAGE), 0) : null;
        Read<List<Statement>> read = prepareStatements(
                query.tradingDay(), members.subList(0, Math.min(members.size(), STATEMENTS_PER_PAGE)));
        return submitRead(files -> new Page<>(read.readResult(files), next));
    }

    private Read<List<Statement>> prepareStatements(int tradingDay, List<Integer> members) {
        record MemberScans(int member, StreamScan funds, StreamScan positions) {}
        ArchiveState archive = ledger.get().getArchive();
        ArchiveDay day = requireDay(tradingDay, RecordType.STATEMENT);
        var rows = new ArchiveRows(ledger.get().getReferenceData());
        List<MemberScans> memberScans = members.stream()
                .map(member -> new MemberScans(
                        member,
                        new StreamScan(archive, day, RecordType.STATEMENT, member, null),
                        new StreamScan(archive, day, RecordType.MEMBER_POSITION, member, null)))
                .toList();
        return files -> {
            List<Statement> statements = new ArrayList<>();
            for (MemberScans scans : memberScans) {
                for (long[] funds : scans.funds().readRemainingRecords(files)) {
                    statements.add(rows.toStatement(
                            tradingDay, scans.member(), funds, scans.positions().readRemainingRecords(files)));
                }
            }
            return statements;
        };
    }

    private int requireMember(String name) {
        int member = ledger.get().getReferenceData().requireMember(name);
        if (!isOwnMember.test(member)) {
            throw new InvalidInputException("member " + Decimals.quote(name) + " belongs to another shard");
        }
        return member;
    }

    private IntPredicate createAccountFilter(ArchiveQuery.Selection selection, int member, IntPredicate accountFilter) {
        if (selection.account() == null) {
            return accountFilter;
        }
        ReferenceData referenceData = ledger.get().getReferenceData();
        int account = referenceData.findAccount(selection.account());
        if (account == ReferenceData.NOT_FOUND
                || referenceData.getAccountMember(account) != member
                || !accountFilter.test(account)) {
            throw new InvalidInputException("member " + Decimals.quote(selection.member()) + " has no account "
                    + Decimals.quote(selection.account()));
        }
        return candidate -> candidate == account;
    }

    private ArchiveDay requireDay(int tradingDay, RecordType type) {
        ArchiveState archive = ledger.get().getArchive();
        ArchiveDay day = archive.findDay(tradingDay);
        if (day == null || (type.isPartOfStatement() && !day.isSettled())) {
            throw new InvalidInputException(
                    "there %s for trading_day %d; the current day is %d, and the archive starts with day %d"
                            .formatted(
                                    type.isPartOfStatement() ? "is no statement" : "are no records",
                                    tradingDay,
                                    archive.getCurrentDay().tradingDay(),
                                    archive.getFirstDay().tradingDay()));
        }
        if (type == RecordType.ACCOUNT_PROFIT && !day.isWhole()) {
            throw new InvalidInputException(
                    "trading_day " + tradingDay + " has no profits by account, because its archive starts at "
                            + Instant.EPOCH.plus(day.startTimeUs(), ChronoUnit.MICROS)
                            + ", after its first fills or transfers");
        }
        return day;
    }

    private <T> CompletableFuture<T> submitRead(Read<T> read) {
        if (pendingReadCount == MAX_PENDING_READ_COUNT) {
            return CompletableFuture.failedFuture(
                    new ArchiveUnavailableException(MAX_PENDING_READ_COUNT + " reads of the archive are waiting"));
        }
        pendingReadCount++;
        var result = new CompletableFuture<T>();
        disk.submitTask(Disk.Queue.MAINTENANCE, new Disk.Task() {
            private Runnable completion = () -> {};

            @Override
            public void run() throws IOException {
                try (var files = new OpenSegments(disk)) {
                    T value = read.readResult(files);
                    completion = () -> result.complete(value);
                } catch (DamagedSegmentException damage) {
                    completion = () -> {
                        archiver.repairSegment(damage.getSegment());
                        result.completeExceptionally(new ArchiveUnavailableException(
                                damage.getMessage() + ", and is being copied from a peer"));
                    };
                } catch (RuntimeException failure) {
                    completion = () -> result.completeExceptionally(failure);
                }
            }

            @Override
            public void onComplete() {
                pendingReadCount--;
                completion.run();
            }
        });
        return result;
    }
}
