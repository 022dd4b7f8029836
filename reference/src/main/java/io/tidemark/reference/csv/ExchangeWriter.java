package io.tidemark.reference.csv;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Account;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.LimitOverride;
import io.tidemark.reference.model.Member;
import io.tidemark.reference.model.Product;
import io.tidemark.reference.model.Spread;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes an exchange directory that {@code ExchangeReader} reads back to the same indexes and values. */
public final class ExchangeWriter {
    private ExchangeWriter() {}

    /** Creates {@code directory} if necessary, and creates or replaces all seven files in it. */
    public static void write(Exchange exchange, Path directory) throws IOException {
        Files.createDirectories(directory);
        ReferenceData data = exchange.referenceData();
        for (ExchangeFile file : ExchangeFile.values()) {
            List<String> columns = new ArrayList<>(file.getColumns());
            if (file == ExchangeFile.PRODUCTS) {
                columns.addAll(List.of(ExchangeFile.MAX_ORDER_QUANTITY, ExchangeFile.LEAD, ExchangeFile.MARK_VOLUME));
            }
            try (CsvWriter csv = CsvWriter.create(file.getPath(directory), columns)) {
                switch (file) {
                    case PRODUCTS -> writeProducts(data, csv);
                    case CONTRACTS -> writeContracts(data, csv);
                    case MEMBERS -> writeMembers(data, csv);
                    case ACCOUNTS -> writeAccounts(data, csv);
                    case POSITIONS -> writePositions(data, exchange.positions(), csv);
                    case LIMITS -> writeLimits(data, csv);
                    case SPREADS -> writeSpreads(data, csv);
                }
            }
        }
    }

    private static void writeProducts(ReferenceData data, CsvWriter csv) throws IOException {
        for (Product product : data.getProducts()) {
            csv.addText(product.name())
                    .addDecimal(product.marginRate(), Bounds.RATE_SCALE)
                    .addMoney(product.calendarChargeCents())
                    .addLong(product.memberLimit())
                    .addLong(product.groupLimit())
                    .addLong(product.maxOrderQuantity())
                    .addText(product.lead())
                    .addLong(product.markVolume())
                    .endRow();
        }
    }

    private static void writeContracts(ReferenceData data, CsvWriter csv) throws IOException {
        for (Contract contract : data.getContracts()) {
            csv.addText(contract.name())
                    .addText(data.getProduct(contract.product()).name())
                    .addLong(contract.engine())
                    .addPrice(contract.multiplier())
                    .addPrice(contract.tickSize())
                    .addPrice(contract.settlementPrice())
                    .addPrice(contract.lowerLimit())
                    .addPrice(contract.upperLimit())
                    .addMoney(contract.minMarginCents())
                    .addLong(contract.weight())
                    .endRow();
        }
    }

    private static void writeMembers(ReferenceData data, CsvWriter csv) throws IOException {
        for (Member member : data.getMembers()) {
            csv.addText(member.name()).addMoney(member.equityCents()).endRow();
        }
    }

    private static void writeAccounts(ReferenceData data, CsvWriter csv) throws IOException {
        for (int index = 0; index < data.getAccountCount(); index++) {
            Account account = data.getAccount(index);
            csv.addText(account.name())
                    .addText(data.getMember(account.member()).name())
                    .addLong(account.gateway())
                    .addText(account.group() == ReferenceData.NO_GROUP ? "" : data.getGroupName(account.group()))
                    .endRow();
        }
    }

    private static void writePositions(ReferenceData data, CarriedPositions positions, CsvWriter csv)
            throws IOException {
        for (int account = 0; account < data.getAccountCount(); account++) {
            for (int row = positions.getStartRow(account); row < positions.getEndRow(account); row++) {
                csv.addText(data.getAccountName(account))
                        .addText(data.getContract(positions.getContract(row)).name())
                        .addLong(positions.getLongLots(row))
                        .addLong(positions.getShortLots(row))
                        .endRow();
            }
        }
    }

    private static void writeLimits(ReferenceData data, CsvWriter csv) throws IOException {
        for (LimitOverride override : data.getLimitOverrides()) {
            csv.addText(override.scope().getCode())
                    .addText(data.getOwnerName(override.scope(), override.owner()))
                    .addText(data.getProduct(override.product()).name())
                    .addLong(override.limit())
                    .endRow();
        }
    }

    private static void writeSpreads(ReferenceData data, CsvWriter csv) throws IOException {
        for (Spread spread : data.getSpreads()) {
            csv.addText(data.getProduct(spread.productA()).name())
                    .addLong(spread.ratioA())
                    .addText(data.getProduct(spread.productB()).name())
                    .addLong(spread.ratioB())
                    .addDecimal(spread.creditRate(), Bounds.RATE_SCALE)
                    .endRow();
        }
    }
}
