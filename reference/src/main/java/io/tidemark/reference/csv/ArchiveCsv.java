package io.tidemark.reference.csv;

import static io.tidemark.reference.csv.StatementWriter.escapeName;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.ArchiveQuery;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The CSV form of one type of archived rows. Its columns are the trading day, the member and the fields of the JSON. */
public record ArchiveCsv<T>(List<String> columns, BiConsumer<T, CsvWriter> fieldWriter) {
    public static final ArchiveCsv<ArchiveQuery.Fill> FILLS = new ArchiveCsv<>(
            List.of("time_us", "trade_id", "account", "contract", "side", "effect", "quantity", "price", "correction"),
            (fill, writer) -> writer.addLong(fill.timeUs())
                    .addLong(fill.tradeId())
                    .addText(escapeName(fill.account()))
                    .addText(escapeName(fill.contract()))
                    .addText(Codes.getCode(fill.side()))
                    .addText(Codes.getCode(fill.effect()))
                    .addLong(fill.quantity())
                    .addPrice(fill.price())
                    .addText(fill.correction() == null ? "" : Codes.getCode(fill.correction())));

    public static final ArchiveCsv<ArchiveQuery.Transfer> TRANSFERS = new ArchiveCsv<>(
            List.of("time_us", "transfer_id", "type", "amount"),
            (transfer, writer) -> writer.addLong(transfer.timeUs())
                    .addLong(transfer.transferId())
                    .addText(Codes.getCode(transfer.type()))
                    .addMoney(transfer.amount()));

    public static final ArchiveCsv<ArchiveQuery.AccountProfit> ACCOUNT_PROFITS = new ArchiveCsv<>(
            List.of("account", "profit"),
            (row, writer) -> writer.addText(escapeName(row.account())).addMoney(row.profit()));

    public static final ArchiveCsv<ArchiveQuery.SettledPosition> SETTLED_POSITIONS = new ArchiveCsv<>(
            List.of("account", "contract", "long_lots", "short_lots", "settlement_price"),
            (position, writer) -> writer.addText(escapeName(position.account()))
                    .addText(escapeName(position.contract()))
                    .addLong(position.longLots())
                    .addLong(position.shortLots())
                    .addPrice(position.settlementPrice()));

    /** Returns a writer that has written the header row. */
    public CsvWriter openWriter(OutputStream output) {
        return new CsvWriter(
                output,
                Stream.concat(Stream.of("trading_day", "member"), columns.stream())
                        .toList());
    }

    public void writeRows(ArchiveQuery.Selection selection, List<T> rows, CsvWriter writer) throws IOException {
        for (T row : rows) {
            fieldWriter.accept(row, writer.addLong(selection.tradingDay()).addText(escapeName(selection.member())));
            writer.endRow();
        }
    }
}
