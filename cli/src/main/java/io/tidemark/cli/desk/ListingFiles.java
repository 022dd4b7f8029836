package io.tidemark.cli.desk;

import io.tidemark.margin.opening.ExchangeReader;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.csv.CsvReader;
import io.tidemark.reference.csv.ExchangeFile;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.ListingRows;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads the CSV files of a listing. Each row is checked here as far as it can be, so that the error names its line. */
final class ListingFiles {
    private ListingFiles() {}

    static List<Command.NewProduct> readProducts(Path file) {
        return DeskFiles.readRows(file, ExchangeFile.PRODUCTS.getColumns(), csv -> {
            var row = new Command.NewProduct(
                    csv.getColumn("product").getString(),
                    csv.getColumn("margin_rate").getDecimal(Bounds.RATE_SCALE),
                    csv.getColumn("calendar_charge").getMoney(),
                    csv.getColumn("member_limit").getLong(),
                    csv.getColumn("group_limit").getLong(),
                    csv.getColumn("max_order_quantity").isEmpty()
                            ? null
                            : csv.getColumn("max_order_quantity").getLong(),
                    csv.getColumn("lead").isEmpty() ? null : DeskFiles.readIdentifier(csv, "lead"),
                    csv.getColumn("mark_volume").isEmpty()
                            ? null
                            : csv.getColumn("mark_volume").getLong());
            if (ExchangeReader.isTotalLabel(ListingRows.createProduct(row).name())) {
                throw new InvalidInputException(
                        "product '" + row.product() + "' looks like a total row: remove it, or use add-product");
            }
            return row;
        });
    }

    static List<Command.NewContract> readContracts(Path file) {
        return DeskFiles.readRows(file, ExchangeFile.CONTRACTS.getColumns(), csv -> {
            var row = new Command.NewContract(
                    csv.getColumn("contract").getString(),
                    DeskFiles.readIdentifier(csv, "product"),
                    csv.getColumn("engine").getInt(),
                    csv.getColumn("multiplier").getPrice(),
                    csv.getColumn("tick_size").getPrice(),
                    csv.getColumn("settlement_price").getPrice(),
                    csv.getColumn("lower_limit").getPrice(),
                    csv.getColumn("upper_limit").getPrice(),
                    csv.getColumn("min_margin").getMoney(),
                    csv.getColumn("weight").getInt());
            ListingRows.createContract(row, /* product= */ 0).checkMarginFloor();
            return row;
        });
    }

    static List<Command.NewSpread> readSpreads(Path file) {
        List<Command.NewSpread> rows = new ArrayList<>();
        CsvReader.read(
                file,
                ExchangeFile.SPREADS.getColumns(),
                csv -> csv.forEachRow(() -> {
                    var row = new Command.NewSpread(
                            DeskFiles.readIdentifier(csv, "product_a"),
                            csv.getColumn("ratio_a").getInt(),
                            DeskFiles.readIdentifier(csv, "product_b"),
                            csv.getColumn("ratio_b").getInt(),
                            csv.getColumn("credit_rate").getDecimal(Bounds.RATE_SCALE));
                    ListingRows.createSpread(
                            row, /* productA= */ 0, row.productA().equals(row.productB()) ? 0 : 1);
                    rows.add(row);
                }));
        if (rows.isEmpty()) {
            throw new InvalidInputException(file + ": the file has no data row");
        }
        return rows;
    }
}
