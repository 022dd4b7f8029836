package io.tidemark.server.archive;

import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import java.util.List;

/** Converts records, whose layouts {@link RecordType} lists, to the rows of query results. */
public record ArchiveRows(ReferenceData referenceData) {
    public ArchiveQuery.Fill toFill(long[] fields) {
        return new ArchiveQuery.Fill(
                fields[6],
                fields[5],
                referenceData.getAccountName((int) fields[0]),
                getContractName(fields[1]),
                fields[2] > 0 ? Side.BUY : Side.SELL,
                fields[3] % 2 == 1 ? Effect.OPEN : Effect.CLOSE,
                Math.abs(fields[2]),
                fields[4],
                fields[3] < 2 ? null : Reason.get((short) (fields[3] / 2)));
    }

    public ArchiveQuery.Transfer toTransfer(long[] fields) {
        return new ArchiveQuery.Transfer(
                fields[2],
                fields[0],
                fields[1] > 0 ? TransferType.DEPOSIT : TransferType.WITHDRAW,
                Math.abs(fields[1]));
    }

    public ArchiveQuery.AccountProfit toAccountProfit(long[] fields) {
        return new ArchiveQuery.AccountProfit(referenceData.getAccountName((int) fields[0]), fields[1]);
    }

    public ArchiveQuery.SettledPosition toSettledPosition(long[] fields) {
        return new ArchiveQuery.SettledPosition(
                referenceData.getAccountName((int) fields[0]),
                getContractName(fields[1]),
                fields[2],
                fields[3],
                fields[4]);
    }

    public Statement toStatement(int tradingDay, int member, long[] fields, List<long[]> positions) {
        return new Statement(
                tradingDay,
                referenceData.getMember(member).name(),
                fields[0],
                fields[1],
                fields[2],
                fields[3],
                fields[4],
                fields[5],
                fields[6],
                fields[7],
                positions.stream()
                        .map(line -> new Statement.Line(getContractName(line[0]), line[1], line[2], line[3]))
                        .toList());
    }

    private String getContractName(long contract) {
        return referenceData.getContract((int) contract).name();
    }
}
