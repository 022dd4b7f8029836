package io.tidemark.audit.archive;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.ledger.archive.ArchiveDay;
import io.tidemark.ledger.archive.ArchiveSegment;
import io.tidemark.ledger.archive.RecordType;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.server.archive.ArchiveRows;
import java.nio.LongBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives each statement of a shard from its archived fills, transfers and positions, as a member would. */
final class Reconciliation {
    /** One member's records of the current day. The maps hold cents by account. */
    private static final class MemberDay {
        final Map<String, Long> paidValues = new HashMap<>();
        final Map<String, Long> closingValues = new HashMap<>();
        final Map<String, Long> profits = new HashMap<>();
        long fillCount;
        long deposits;
        long withdrawals;

        @Nullable
        Statement statement;
    }

    private final ReferenceData referenceData;
    private final ArchiveRows rows;
    private final ArchiveDay firstDay;
    private final Map<Integer, MemberDay> members = new TreeMap<>();

    /** By member and account. Null if the previous settlement is not retained. */
    private @Nullable Map<Integer, Map<String, Long>> openingValues;

    private int tradingDay;
    private long fillCount;
    private long transferCount;
    private long statementCount;

    Reconciliation(Exchange opening, ReferenceData referenceData, ArchiveDay firstDay) {
        this.referenceData = referenceData;
        this.firstDay = firstDay;
        rows = new ArchiveRows(referenceData);
        tradingDay = firstDay.tradingDay();
        openingValues = tradingDay == 1 ? computeOpeningValues(opening) : null;
    }

    void addSegment(ArchiveSegment segment) {
        for (int key : segment.listStreamKeys()) {
            RecordType type = RecordType.fromStreamKey(key);
            long[] fields = new long[type.getFieldCount()];
            for (LongBuffer records = segment.getFields(key); records.hasRemaining(); ) {
                records.get(fields);
                addRecord(RecordType.getMember(key), type, fields);
            }
        }
    }

    void finishDay(ArchiveDay day) {
        if (!day.isSettled()) {
            return;
        }
        Map<Integer, Map<String, Long>> closingValues = new HashMap<>();
        members.forEach((member, records) -> {
            if (day.isWhole()) {
                checkStatement(member, records);
            }
            closingValues.put(member, records.closingValues);
        });
        openingValues = closingValues;
        members.clear();
        tradingDay++;
    }

    ArchiveCoverage getCoverage() {
        return new ArchiveCoverage(
                firstDay.tradingDay(), tradingDay, firstDay.startTimeUs(), fillCount, transferCount, statementCount);
    }

    private void addRecord(int member, RecordType type, long[] fields) {
        MemberDay records = members.computeIfAbsent(member, index -> new MemberDay());
        switch (type) {
            case FILL -> {
                ArchiveQuery.Fill fill = rows.toFill(fields);
                long lots = fill.side() == Side.BUY ? fill.quantity() : -fill.quantity();
                records.paidValues.merge(fill.account(), computeValue(fill.contract(), lots, fill.price()), Long::sum);
                records.fillCount++;
                fillCount++;
            }
            case TRANSFER -> {
                ArchiveQuery.Transfer transfer = rows.toTransfer(fields);
                if (transfer.type() == TransferType.DEPOSIT) {
                    records.deposits += transfer.amount();
                } else {
                    records.withdrawals += transfer.amount();
                }
                transferCount++;
            }
            case STATEMENT -> records.statement = rows.toStatement(tradingDay, member, fields, List.of());
            case ACCOUNT_PROFIT -> {
                ArchiveQuery.AccountProfit row = rows.toAccountProfit(fields);
                records.profits.put(row.account(), row.profit());
            }
            case ACCOUNT_POSITION -> {
                ArchiveQuery.SettledPosition row = rows.toSettledPosition(fields);
                long value = computeValue(row.contract(), row.longLots() - row.shortLots(), row.settlementPrice());
                records.closingValues.merge(row.account(), value, Long::sum);
            }
            case MEMBER_POSITION -> {}
        }
    }

    private void checkStatement(int member, MemberDay records) {
        String subject = "day " + tradingDay + " of member "
                + referenceData.getMember(member).name();
        Statement statement = records.statement;
        if (statement == null) {
            throw new Violation(AuditedPromise.EXACTLY_ONCE, "the archive has records but no statement for " + subject);
        }
        checkEqual("the fill count on " + subject, statement.fillCount(), records.fillCount);
        checkEqual("the deposited cents on " + subject, statement.deposits(), records.deposits);
        checkEqual("the withdrawn cents on " + subject, statement.withdrawals(), records.withdrawals);
        long profit =
                records.profits.values().stream().mapToLong(Long::longValue).sum();
        // Profit that does not fit in the range of cash moves to a later statement.
        if (!isSaturated(statement.openingCash()) && !isSaturated(statement.closingCash())) {
            checkEqual("the profit in cents on " + subject, statement.profit(), profit);
        }
        if (openingValues != null) {
            Map<String, Long> opening = openingValues.getOrDefault(member, Map.of());
            Stream.of(opening, records.paidValues, records.closingValues, records.profits)
                    .flatMap(values -> values.keySet().stream())
                    .distinct()
                    .forEach(account -> checkEqual(
                            "the profit in cents of account " + account + " on " + subject,
                            records.profits.getOrDefault(account, 0L),
                            records.closingValues.getOrDefault(account, 0L)
                                    - opening.getOrDefault(account, 0L)
                                    - records.paidValues.getOrDefault(account, 0L)));
        }
        statementCount++;
    }

    private Map<Integer, Map<String, Long>> computeOpeningValues(Exchange opening) {
        ReferenceData openingData = opening.referenceData();
        PositionStore positions = opening.createPositionStore(account -> true);
        Map<Integer, Map<String, Long>> values = new HashMap<>();
        for (int account = 0; account < openingData.getAccountCount(); account++) {
            for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
                Contract contract = openingData.getContract(positions.getEntryContract(account, entry));
                long lots = positions.getEntryLongLots(account, entry) - positions.getEntryShortLots(account, entry);
                values.computeIfAbsent(openingData.getAccountMember(account), member -> new HashMap<>())
                        .merge(
                                openingData.getAccountName(account),
                                computeValue(contract.name(), lots, contract.settlementPrice()),
                                Long::sum);
            }
        }
        return values;
    }

    /** The product may wrap around, which leaves a difference that fits in a {@code long} exact. */
    private long computeValue(String contract, long lots, long price) {
        return lots
                * MarginMath.roundDownToCents(
                        referenceData.computeLotValue(referenceData.requireContract(contract), price));
    }

    private static boolean isSaturated(long cents) {
        return Math.abs(cents) == WideSum.clampResult(Long.MAX_VALUE);
    }

    private static void checkEqual(String subject, long stated, long derived) {
        if (stated != derived) {
            throw new Violation(
                    AuditedPromise.EXACTLY_ONCE,
                    "%s is %d, but the archived records give %d".formatted(subject, stated, derived));
        }
    }
}
