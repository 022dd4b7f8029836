package io.tidemark.cli.desk;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.csv.CsvReader;
import io.tidemark.reference.model.Bounds;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Reads the CSV files of the desk's commands. Their columns are those of the exchange directory. */
final class DeskFiles {
    private DeskFiles() {}

    static List<Command.ContractPrices> readPrices(Path file) {
        return readRows(
                file,
                List.of("contract", "settlement_price", "lower_limit", "upper_limit"),
                csv -> new Command.ContractPrices(
                        csv.getColumn("contract").getString(),
                        csv.getColumn("settlement_price").getPrice(),
                        csv.getColumn("lower_limit").getPrice(),
                        csv.getColumn("upper_limit").getPrice(),
                        csv.getColumn("min_margin").isEmpty()
                                ? null
                                : csv.getColumn("min_margin").getMoney()));
    }

    static List<Command.PriceLimits> readPriceLimits(Path file) {
        return readRows(
                file,
                List.of("contract", "lower_limit", "upper_limit"),
                csv -> new Command.PriceLimits(
                        csv.getColumn("contract").getString(),
                        csv.getColumn("lower_limit").getPrice(),
                        csv.getColumn("upper_limit").getPrice()));
    }

    static List<Command.Expiry> readExpiries(Path file) {
        return readRows(
                file,
                List.of("contract", "final_price"),
                csv -> new Command.Expiry(
                        csv.getColumn("contract").getString(),
                        csv.getColumn("final_price").getPrice()));
    }

    static List<Command.NewAccount> readAccounts(Path file) {
        return readRows(
                file,
                List.of("account", "member", "gateway", "group"),
                csv -> new Command.NewAccount(
                        csv.getColumn("account").getString(),
                        readIdentifier(csv, "member"),
                        csv.getColumn("gateway").getInt(),
                        csv.getColumn("group").getString()));
    }

    /** The first of {@code columns} identifies a row. */
    static <T> List<T> readRows(Path file, List<String> columns, Function<CsvReader, T> rowParser) {
        String keyColumn = columns.get(0);
        Map<String, T> rowsByName = new LinkedHashMap<>();
        CsvReader.read(
                file,
                columns,
                csv -> csv.forEachRow(() -> {
                    String name = readIdentifier(csv, keyColumn);
                    if (rowsByName.put(name, rowParser.apply(csv)) != null) {
                        throw new InvalidInputException("duplicate " + keyColumn + " " + Decimals.quote(name));
                    }
                    Bounds.checkRange("the row count", rowsByName.size(), 1, Command.MAX_ROW_COUNT);
                }));
        if (rowsByName.isEmpty()) {
            throw new InvalidInputException(file + ": the file has no data row");
        }
        return List.copyOf(rowsByName.values());
    }

    static String readIdentifier(CsvReader csv, String column) {
        String name = csv.getColumn(column).getString();
        Bounds.checkIdentifier(column, name);
        return name;
    }
}
