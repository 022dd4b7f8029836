package io.tidemark.ledger.settlement;

import io.tidemark.ledger.funds.Confirmations;
import io.tidemark.ledger.funds.ExpiredPositions;
import io.tidemark.ledger.funds.FundsMonitor;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.Valuation;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.ledger.valuation.ProfitFractions;
import io.tidemark.ledger.valuation.RevaluationScheduler;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.DayClosedDecoder;
import io.tidemark.protocol.wire.ExpiredLotsDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Moves the day's profit into cash and keeps the members' statements. Each engine sends {@code DayClosed} behind its last
 * fill, and matches nothing more until every shard has settled, so all shards settle the same set of trades.
 */
public final class Settlement {
    /** The days whose statements stay in memory. The archive serves older ones. */
    public static final int RETAINED_DAY_COUNT = 5;

    private static final int STATEMENTS_PER_PAGE = 10;

    private final Shard shard;
    private final Marks marks;
    private final Members members;
    private final RevaluationScheduler corrector;
    private final FundsMonitor monitor;
    public final ExpiredPositions expiredPositions;
    public final ProfitFractions fractions;

    /** By trading day and member name. */
    private final Map<Integer, Map<String, Statement>> statements = new TreeMap<>();

    private int tradingDay = 1;
    private boolean isClosing;
    private int closedEngineCount;

    /** The version of the marks when the last engine closed, which has every contract at its settlement price. */
    private long closingVersion;

    public Settlement(
            Shard shard,
            Marks marks,
            Members members,
            RevaluationScheduler corrector,
            FundsMonitor monitor,
            Confirmations confirmations) {
        this.shard = shard;
        this.marks = marks;
        this.members = members;
        this.corrector = corrector;
        this.monitor = monitor;
        expiredPositions = new ExpiredPositions(shard, members, confirmations);
        fractions = new ProfitFractions(shard, members);
    }

    public int getTradingDay() {
        return tradingDay;
    }

    /** Returns the trading day after the settlement in progress, if there is one. */
    public int getRequestedDay() {
        return isClosing ? tradingDay + 1 : tradingDay;
    }

    public void onCloseDay() {
        Invariant.check(!isClosing, "one settlement runs at a time", tradingDay);
        isClosing = true;
        fractions.carryFractions(/* receivedAmount= */ 0);
    }

    public void onDayClosed(DayClosedDecoder message) {
        Invariant.check(
                isClosing && message.tradingDay() == tradingDay, "shards close a day before engines", tradingDay);
        if (++closedEngineCount == shard.layout.engineCount()) {
            marks.beginDay();
            closingVersion = marks.getVersion();
            corrector.requestPass();
        }
    }

    public void onExpiredLots(ExpiredLotsDecoder message) {
        expiredPositions.onExpiredLots(message, isClosing);
    }

    public void settleIfReady() {
        if (closedEngineCount < shard.layout.engineCount()
                || corrector.computeCorrectedVersion() < closingVersion
                || fractions.isCollecting()) {
            return;
        }
        expiredPositions.closePositions();
        // An operator's mark may have followed the close, so profit is taken at the settlement prices themselves.
        ReferenceData referenceData = shard.getReferenceData();
        Valuation closing = new Valuation(closingVersion, referenceData, Valuation.listSettlementPrices(referenceData));
        for (LedgerMember member : members.listMembers()) {
            settleMember(member, closing);
        }
        statements.remove(tradingDay - RETAINED_DAY_COUNT);
        tradingDay++;
        isClosing = false;
        closedEngineCount = 0;
    }

    public Statement getStatement(String member, int day) {
        Statement statement = statements.getOrDefault(day, Map.of()).get(member);
        if (statement == null) {
            throw createMissingDayError("member " + Decimals.quote(member) + " has no statement", day);
        }
        return statement;
    }

    /** {@code startIndex} is a member's index, as in the archive, which serves the next page if the day leaves memory meanwhile. */
    public Page<Statement> listStatements(int day, int startIndex) {
        if (day >= tradingDay || day < Math.max(1, tradingDay - RETAINED_DAY_COUNT)) {
            throw createMissingDayError("there are no statements", day);
        }
        Map<String, Statement> dayStatements = statements.getOrDefault(day, Map.of());
        ReferenceData referenceData = shard.getReferenceData();
        List<Statement> rows = new ArrayList<>();
        for (int member = startIndex; member < referenceData.getMemberCount(); member++) {
            Statement statement =
                    dayStatements.get(referenceData.getMember(member).name());
            if (statement != null) {
                if (rows.size() == STATEMENTS_PER_PAGE) {
                    return new Page<>(rows, new Page.Cursor(member, 0));
                }
                rows.add(statement);
            }
        }
        return new Page<>(rows, null);
    }

    private InvalidInputException createMissingDayError(String problem, int day) {
        return new InvalidInputException(problem + " for trading_day " + day + "; the current day is " + tradingDay);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(tradingDay);
        output.writeBoolean(isClosing);
        output.writeInt(closedEngineCount);
        output.writeLong(closingVersion);
        expiredPositions.writeSnapshot(output);
        fractions.writeSnapshot(output);
        Snapshots.writeEach(
                output,
                statements.values().stream()
                        .flatMap(day -> day.values().stream())
                        .toList(),
                statement -> writeStatement(output, statement));
    }

    public void readSnapshot(DataInput input) throws IOException {
        tradingDay = input.readInt();
        isClosing = input.readBoolean();
        closedEngineCount = input.readInt();
        closingVersion = input.readLong();
        expiredPositions.readSnapshot(input);
        fractions.readSnapshot(input);
        Snapshots.readEach(input, () -> addStatement(readStatement(input)));
    }

    private void settleMember(LedgerMember member, Valuation closing) {
        members.addGain(member, member.valuation, closing, member.profit);
        // Fills since the review can exceed the range of cash. The excess then stays profit, so that no money is lost.
        long closingCash = WideSum.clampResult(
                member.getCash() + member.profit.divideRoundingDown(MarginMath.VALUE_UNITS_PER_CENT));
        long profit = closingCash - member.getCash();
        addStatement(new Statement(
                tradingDay,
                shard.getReferenceData().getMember(member.index).name(),
                member.openingCash,
                member.deposits,
                member.withdrawals,
                profit,
                closingCash,
                members.computeRequirement(member),
                members.computeMarginCall(member),
                member.fillCount,
                listPositions(member)));
        member.openingCash = closingCash;
        member.addSettlementProfit(profit);
        member.deposits = 0;
        member.withdrawals = 0;
        member.fillCount = 0;
        member.unconfirmedFills.confirmAll();
        member.profit.addProduct(-profit, MarginMath.VALUE_UNITS_PER_CENT);
        members.addGain(member, closing, member.valuation, member.profit);
        monitor.onFiguresChanged(member);
    }

    private List<Statement.Line> listPositions(LedgerMember member) {
        PositionStore positions = members.getMemberPositions();
        return IntStream.range(0, positions.getEntryCount(member.index))
                .mapToObj(entry -> {
                    Contract contract =
                            shard.getReferenceData().getContract(positions.getEntryContract(member.index, entry));
                    return new Statement.Line(
                            contract.name(),
                            positions.getEntryLongLots(member.index, entry),
                            positions.getEntryShortLots(member.index, entry),
                            contract.settlementPrice());
                })
                .toList();
    }

    private void addStatement(Statement statement) {
        statements
                .computeIfAbsent(statement.tradingDay(), day -> new TreeMap<>())
                .put(statement.member(), statement);
    }

    private void writeStatement(DataOutput output, Statement statement) throws IOException {
        Snapshots.writeEach(output, statement.positions(), line -> {
            output.writeInt(shard.getReferenceData().requireContract(line.contract()));
            Snapshots.writeLongs(output, line.longLots(), line.shortLots(), line.settlementPrice());
        });
        output.writeInt(statement.tradingDay());
        output.writeUTF(statement.member());
        Snapshots.writeLongs(
                output,
                statement.openingCash(),
                statement.deposits(),
                statement.withdrawals(),
                statement.profit(),
                statement.closingCash(),
                statement.requirement(),
                statement.marginCall(),
                statement.fillCount());
    }

    private Statement readStatement(DataInput input) throws IOException {
        List<Statement.Line> lines = new ArrayList<>();
        Snapshots.readEach(input, () -> {
            String contract =
                    shard.getReferenceData().getContract(input.readInt()).name();
            lines.add(new Statement.Line(contract, input.readLong(), input.readLong(), input.readLong()));
        });
        return new Statement(
                input.readInt(),
                input.readUTF(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                List.copyOf(lines));
    }
}
