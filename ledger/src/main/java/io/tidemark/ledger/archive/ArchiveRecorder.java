package io.tidemark.ledger.archive;

import io.tidemark.ledger.settlement.Settlement;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.TransferRequest;
import io.tidemark.ledger.state.Valuation;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.collections.LongArrayList;

/** Adds the shard's fills, transfers and statements to its archive, and attributes each day's profit to accounts. */
public final class ArchiveRecorder {

    private final ArchiveState archive = new ArchiveState();
    private final Shard shard;
    private final Members members;
    private final Settlement settlement;
    private final long[] fillFields = new long[RecordType.FILL.getFieldCount()];

    /**
     * By account, the value of its positions at the last settlement plus what it has paid for lots since, in cents. The sums wrap
     * around, which leaves their differences exact for any profit that a statement can show.
     */
    private final LongArrayList costs = new LongArrayList();

    public ArchiveRecorder(Shard shard, Members members, Settlement settlement) {
        this.shard = shard;
        this.members = members;
        this.settlement = settlement;
    }

    public ArchiveState getArchive() {
        return archive;
    }

    /** Starts the archive in the first entry, which after an upgrade from 0.1.0 can be in the middle of a day. */
    public void beginEntry() {
        if (archive.isStarted()) {
            return;
        }
        var settled =
                new Valuation(0, shard.getReferenceData(), Valuation.listSettlementPrices(shard.getReferenceData()));
        boolean isWhole = settlement.getRequestedDay() == settlement.getTradingDay();
        for (LedgerMember member : members.listMembers()) {
            isWhole &= isUnchangedSince(settled, member);
            member.accounts.forEachInt(account -> setCost(account, computeSettledValue(account)));
        }
        archive.startDay(settlement.getTradingDay(), shard.getWallTimeUs(), isWhole);
    }

    public void addFill(FillReportDecoder fill) {
        ReferenceData referenceData = shard.getReferenceData();
        int member = referenceData.getAccountMember(fill.account());
        if (!shard.isOwnerOf(member)) {
            return;
        }
        long signedLots = fill.side() == Side.BUY ? fill.quantity() : -fill.quantity();
        long paidValue = signedLots * computeLotCents(fill.contract(), fill.price());
        setCost(fill.account(), getCost(fill.account()) + paidValue);
        fillFields[0] = fill.account();
        fillFields[1] = fill.contract();
        fillFields[2] = signedLots;
        fillFields[3] = (fill.effect() == Effect.OPEN ? 1 : 0)
                + 2L * DeskOrderIds.getKind(fill).value();
        fillFields[4] = fill.price();
        fillFields[5] = fill.tradeId();
        // An engine of release 0.1.0 sent no time.
        fillFields[6] = fill.wallTimeUs() == FillReportDecoder.wallTimeUsNullValue()
                ? shard.getWallTimeUs()
                : fill.wallTimeUs();
        archive.addRecord(RecordType.FILL, member, fillFields);
    }

    /** Adds a transfer that has moved money. */
    public void addTransfer(TransferRequest transfer) {
        long signedCents = transfer.type() == TransferType.DEPOSIT ? transfer.amount() : -transfer.amount();
        archive.addRecord(
                RecordType.TRANSFER, transfer.member(), transfer.transferId(), signedCents, shard.getWallTimeUs());
    }

    /** Adds the statements and starts the next day, if the day has just been settled. */
    public void followSettlement() {
        ArchiveDay day = archive.getCurrentDay();
        if (day.tradingDay() == settlement.getTradingDay()) {
            return;
        }
        archive.beginStatements();
        for (LedgerMember member : members.listMembers()) {
            String name = shard.getReferenceData().getMember(member.index).name();
            addStatement(member.index, settlement.getStatement(name, day.tradingDay()));
            member.accounts.forEachInt(account -> settleAccount(member.index, account, day.isWhole()));
        }
        archive.startDay(settlement.getTradingDay(), shard.getWallTimeUs(), /* isWhole= */ true);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        archive.writeSnapshot(output);
        for (LedgerMember member : members.listMembers()) {
            for (int index = 0; index < member.accounts.size(); index++) {
                output.writeLong(getCost(member.accounts.getInt(index)));
            }
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        archive.readSnapshot(input);
        for (LedgerMember member : members.listMembers()) {
            for (int index = 0; index < member.accounts.size(); index++) {
                setCost(member.accounts.getInt(index), input.readLong());
            }
        }
    }

    /** Returns whether the member has had no fill or transfer today, and has no profit at the {@code settled} prices. */
    private boolean isUnchangedSince(Valuation settled, LedgerMember member) {
        var profit = new WideSum();
        profit.copyFrom(member.profit);
        members.addGain(member, member.valuation, settled, profit);
        return member.fillCount == 0
                && member.deposits == 0
                && member.withdrawals == 0
                && profit.divideRoundingDown(1) == 0;
    }

    private void addStatement(int member, Statement statement) {
        archive.addRecord(
                RecordType.STATEMENT,
                member,
                statement.openingCash(),
                statement.deposits(),
                statement.withdrawals(),
                statement.profit(),
                statement.closingCash(),
                statement.requirement(),
                statement.marginCall(),
                statement.fillCount());
        for (Statement.Line line : statement.positions()) {
            int contract = shard.getReferenceData().requireContract(line.contract());
            archive.addRecord(
                    RecordType.MEMBER_POSITION,
                    member,
                    contract,
                    line.longLots(),
                    line.shortLots(),
                    line.settlementPrice());
        }
    }

    private void settleAccount(int member, int account, boolean isCostKnown) {
        PositionStore positions = members.getAccountPositions();
        long value = computeSettledValue(account);
        long profit = value - getCost(account);
        setCost(account, value);
        if (isCostKnown && (profit != 0 || positions.getEntryCount(account) > 0)) {
            archive.addRecord(RecordType.ACCOUNT_PROFIT, member, account, profit);
        }
        for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
            int contract = positions.getEntryContract(account, entry);
            archive.addRecord(
                    RecordType.ACCOUNT_POSITION,
                    member,
                    account,
                    contract,
                    positions.getEntryLongLots(account, entry),
                    positions.getEntryShortLots(account, entry),
                    shard.getReferenceData().getContract(contract).settlementPrice());
        }
    }

    private long computeLotCents(int contract, long price) {
        return MarginMath.roundDownToCents(shard.getReferenceData().computeLotValue(contract, price));
    }

    private long getCost(int account) {
        return account < costs.size() ? costs.getLong(account) : 0;
    }

    private void setCost(int account, long cost) {
        while (costs.size() <= account) {
            costs.addLong(0);
        }
        costs.setLong(account, cost);
    }

    private long computeSettledValue(int account) {
        ReferenceData referenceData = shard.getReferenceData();
        PositionStore positions = members.getAccountPositions();
        long value = 0;
        for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
            int contract = positions.getEntryContract(account, entry);
            long netLots = positions.getEntryLongLots(account, entry) - positions.getEntryShortLots(account, entry);
            value += netLots
                    * computeLotCents(
                            contract, referenceData.getContract(contract).settlementPrice());
        }
        return value;
    }
}
