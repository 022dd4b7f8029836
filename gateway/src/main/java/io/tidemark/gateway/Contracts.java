package io.tidemark.gateway;

import io.tidemark.margin.Bounds;
import io.tidemark.margin.CloseCalculator;
import io.tidemark.margin.Contract;
import io.tidemark.margin.ExchangeSettings;
import io.tidemark.margin.MarginTerms;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/** The current terms and marks of the contracts. */
final class Contracts {
    /** What the order path reads of one contract. In the reference data it is spread over many cache lines. */
    private static final class Row {
        final Contract definition;
        final MarginTerms marginTerms;
        final int product;
        final int weight;
        final int engineGroup;
        final long maxOrderQuantity;
        long mark;

        Row(ReferenceData referenceData, GroupLayout layout, int contract) {
            definition = referenceData.getContract(contract);
            marginTerms = referenceData.getMarginTerms(contract);
            product = definition.product();
            weight = definition.weight();
            engineGroup = layout.getEngineGroup(definition.engine());
            maxOrderQuantity = referenceData.getProduct(product).maxOrderQuantity();
            mark = definition.settlementPrice();
        }
    }

    private final ExchangeSettings settings;
    private final GroupLayout layout;
    private final Row[] rows;
    private ReferenceData appliedData;
    private PortfolioCalculator portfolio;
    private CloseCalculator closeCalculator;

    Contracts(ExchangeSettings settings, GroupLayout layout) {
        this.settings = settings;
        this.layout = layout;
        rows = new Row[settings.getReferenceData().getContractCount()];
        Arrays.setAll(rows, contract -> new Row(settings.getReferenceData(), layout, contract));
        createCalculators();
    }

    /** Copies the terms from the settings, and keeps the marks. */
    void applySettings() {
        if (settings.getReferenceData() == appliedData) {
            return;
        }
        createCalculators();
        for (int contract = 0; contract < rows.length; contract++) {
            long mark = getMark(contract);
            rows[contract] = new Row(settings.getReferenceData(), layout, contract);
            setMark(contract, mark);
        }
    }

    boolean isKnown(int contract) {
        return contract >= 0 && contract < rows.length;
    }

    Contract getContract(int contract) {
        return rows[contract].definition;
    }

    int getProduct(int contract) {
        return rows[contract].product;
    }

    int getWeight(int contract) {
        return rows[contract].weight;
    }

    int getEngineGroup(int contract) {
        return rows[contract].engineGroup;
    }

    long getMark(int contract) {
        return rows[contract].mark;
    }

    void setMark(int contract, long price) {
        rows[contract].mark = price;
        portfolio.setMark(contract, price);
    }

    /** Returns the calculator at the current terms and marks, for reads. */
    PortfolioCalculator getPortfolio() {
        return portfolio;
    }

    CloseCalculator getCloseCalculator() {
        return closeCalculator;
    }

    /** Returns the cents that a lot traded at {@code price} loses against the mark. */
    long computeLoss(int contract, boolean isBuy, long price) {
        return OffMarketLoss.computeLoss(rows[contract].marginTerms, isBuy, price, rows[contract].mark);
    }

    /** Checks the price, which is {@link Messages#NO_PRICE} for a market order, and the range of the quantity. */
    Reason validateTerms(int contract, long price, long quantity) {
        if (price != Messages.NO_PRICE) {
            if (!getContract(contract).isWithinDailyLimits(price)) {
                return Reason.PRICE_LIMIT;
            }
            if (!getContract(contract).isOnTick(price)) {
                return Reason.INVALID_PRICE;
            }
        }
        return quantity < 1 || quantity > Bounds.MAX_ORDER_QUANTITY ? Reason.INVALID_QUANTITY : Reason.NONE;
    }

    long getMaxOrderQuantity(int contract) {
        return rows[contract].maxOrderQuantity;
    }

    long selectFreezePrice(int contract, long price) {
        return getContract(contract).selectFreezePrice(price, getMark(contract));
    }

    long computeLotMargin(int contract, long price) {
        return rows[contract].marginTerms.computeLotMargin(price);
    }

    /** For {@link Prefetcher}: reads the terms of known contracts, and returns a meaningless sum. */
    long loadContracts(int[] contracts, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Row row = rows[contracts[index]];
            sum += row.product + row.definition.product() + row.definition.weight();
            sum += row.marginTerms.tickSize() + row.marginTerms.minMarginCents();
        }
        return sum;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        for (Row row : rows) {
            output.writeLong(row.mark);
        }
    }

    /** The settings must be restored first. */
    void readSnapshot(DataInput input) throws IOException {
        applySettings();
        for (int contract = 0; contract < rows.length; contract++) {
            setMark(contract, input.readLong());
        }
    }

    private void createCalculators() {
        appliedData = settings.getReferenceData();
        portfolio = new PortfolioCalculator(appliedData);
        closeCalculator = new CloseCalculator(appliedData, portfolio);
    }
}
