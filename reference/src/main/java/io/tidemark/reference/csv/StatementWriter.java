package io.tidemark.reference.csv;

import io.tidemark.protocol.admin.Statement;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Writes statements as CSV: for each, one {@code funds} row and then one {@code position} row per contract. */
public final class StatementWriter {
    private static final List<String> FUNDS_COLUMNS = List.of(
            "opening_cash", "deposits", "withdrawals", "profit", "closing_cash", "requirement", "margin_call", "fills");
    private static final List<String> POSITION_COLUMNS = List.of("contract", "long", "short", "settlement_price");
    private static final List<String> COLUMNS = Stream.of(
                    List.of("trading_day", "member", "type"), FUNDS_COLUMNS, POSITION_COLUMNS)
            .flatMap(List::stream)
            .toList();

    private static final String MONTH =
            "jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?";

    /** Identifiers that a spreadsheet would read as a formula, a number, a time, a date or a boolean, in that order. */
    private static final Pattern CONVERTED_NAME = Pattern.compile(
            "-.*|[.0-9]+e-?[0-9]+|[.0-9]+[ap]m|(?=.*[0-9])[-.0-9]*(" + MONTH + ")?[-.0-9]*|true|false",
            Pattern.CASE_INSENSITIVE);

    private StatementWriter() {}

    /** Writes one header row and all of {@code statements}, then closes {@code output}. */
    public static void writeStatements(List<Statement> statements, OutputStream output) throws IOException {
        try (CsvWriter writer = new CsvWriter(output, COLUMNS)) {
            for (Statement statement : statements) {
                writeStatement(statement, writer);
            }
        }
    }

    private static void writeStatement(Statement statement, CsvWriter writer) throws IOException {
        startRow(writer, statement, "funds")
                .addMoney(statement.openingCash())
                .addMoney(statement.deposits())
                .addMoney(statement.withdrawals())
                .addMoney(statement.profit())
                .addMoney(statement.closingCash())
                .addMoney(statement.requirement())
                .addMoney(statement.marginCall())
                .addLong(statement.fillCount())
                .addEmpty(POSITION_COLUMNS.size())
                .endRow();
        for (Statement.Line line : statement.positions()) {
            startRow(writer, statement, "position")
                    .addEmpty(FUNDS_COLUMNS.size())
                    .addText(escapeName(line.contract()))
                    .addLong(line.longLots())
                    .addLong(line.shortLots())
                    .addPrice(line.settlementPrice())
                    .endRow();
        }
    }

    public static String escapeName(String name) {
        return CONVERTED_NAME.matcher(name).matches() ? "'" + name : name;
    }

    private static CsvWriter startRow(CsvWriter writer, Statement statement, String type) {
        return writer.addLong(statement.tradingDay())
                .addText(escapeName(statement.member()))
                .addText(type);
    }
}
