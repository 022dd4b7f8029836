package io.tidemark.gateway;

import io.tidemark.margin.Bounds;
import io.tidemark.margin.CloseCalculator;
import io.tidemark.margin.Contract;
import io.tidemark.margin.MarginTerms;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.prices.PriceSets;
import io.tidemark.margin.settings.ExchangeSettings;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** The current terms and marks of the contracts. The terms are not copied, because the replicas of a process share them. */
final class Contracts {
    private final ExchangeSettings settings;
    private final GroupLayout layout;
    private final PriceSets priceSets;
    private final IntConsumer markAdopter = this::adoptMark;
    private int contractCount;
    private ReferenceData terms;
    private PortfolioCalculator portfolio;
    private CloseCalculator closeCalculator;

    Contracts(ExchangeSettings settings, GroupLayout layout) {
        this.settings = settings;
        this.layout = layout;
        priceSets = new PriceSets(settings.getReferenceData());
        createCalculators();
    }

    /** Takes the terms from the settings, and keeps the marks. */
    void applySettings() {
        if (settings.getReferenceData() == terms) {
            return;
        }
        PortfolioCalculator previous = portfolio;
        int previousCount = contractCount;
        createCalculators();
        for (int contract = 0; contract < previousCount; contract++) {
            setMark(contract, previous.getMark(contract));
            boolean isLower = portfolio.getLotMargin(contract) < previous.getLotMargin(contract);
            portfolio.setPeakLotMargin(contract, isLower ? 0 : previous.getPeakLotMargin(contract));
        }
        priceSets.setReferenceData(terms);
        IntStream.range(previousCount, contractCount).forEach(markAdopter);
    }

    /** Applies a {@code PriceSet}. */
    void onPriceSet(DirectBuffer buffer, int offset) {
        priceSets.onPriceSet(buffer, offset, markAdopter);
    }

    PriceSets getPriceSets() {
        return priceSets;
    }

    int getOwnerEngine(int contract) {
        return terms.getOwnerEngine(getProduct(contract));
    }

    boolean isKnown(int contract) {
        return contract >= 0 && contract < contractCount;
    }

    Contract getContract(int contract) {
        return terms.getContract(contract);
    }

    int getProduct(int contract) {
        return getContract(contract).product();
    }

    int getWeight(int contract) {
        return getContract(contract).weight();
    }

    int getEngineGroup(int contract) {
        return layout.getEngineGroup(getContract(contract).engine());
    }

    long getMark(int contract) {
        return portfolio.getMark(contract);
    }

    void setMark(int contract, long price) {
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
        return OffMarketLoss.computeLoss(terms.getMarginTerms(contract), isBuy, price, portfolio.getMark(contract));
    }

    /** Returns {@code price}, or the daily limit for a market order. */
    long getWorstPrice(int contract, boolean isBuy, long price) {
        if (price != Messages.NO_PRICE) {
            return price;
        }
        return isBuy
                ? getContract(contract).upperLimit()
                : getContract(contract).lowerLimit();
    }

    /** Returns the worst price up to {@code price} at which a lot loses at most {@code maxLoss} cents against the mark. */
    long computeProtectionPrice(int contract, boolean isBuy, long price, long maxLoss) {
        return OffMarketLoss.computeProtectionPrice(
                terms.getMarginTerms(contract),
                isBuy,
                getWorstPrice(contract, isBuy, price),
                getMark(contract),
                maxLoss);
    }

    /** Checks that the contract trades, the price, which is {@link Messages#NO_PRICE} for a market order, and the quantity. */
    Reason validateTerms(int contract, long price, long quantity) {
        if (terms.getRefusal(contract) != Reason.NONE) {
            return terms.getRefusal(contract);
        }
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
        return terms.getProduct(getProduct(contract)).maxOrderQuantity();
    }

    long selectFreezePrice(int contract, long price) {
        return getContract(contract).selectFreezePrice(price, getMark(contract));
    }

    long computeLotMargin(int contract, long price) {
        return terms.getMarginTerms(contract).computeLotMargin(price);
    }

    /** For {@link Prefetcher}: reads the terms of known contracts, and returns a meaningless sum. */
    long loadContracts(int[] contracts, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Contract contract = getContract(contracts[index]);
            MarginTerms marginTerms = terms.getMarginTerms(contracts[index]);
            sum += contract.product() + contract.weight() + getMark(contracts[index]);
            sum += marginTerms.tickSize() + marginTerms.minMarginCents();
        }
        return sum;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        for (int contract = 0; contract < contractCount; contract++) {
            output.writeLong(getMark(contract));
            output.writeLong(portfolio.getPeakLotMargin(contract));
        }
        priceSets.writeSnapshot(output);
    }

    /** The settings must be restored first. */
    void readSnapshot(DataInput input) throws IOException {
        applySettings();
        for (int contract = 0; contract < contractCount; contract++) {
            setMark(contract, input.readLong());
            portfolio.setPeakLotMargin(contract, input.readLong());
        }
        priceSets.readSnapshot(input, terms);
    }

    private void adoptMark(int contract) {
        setMark(contract, priceSets.getPrices(contract).mark);
    }

    private void createCalculators() {
        terms = settings.getReferenceData();
        contractCount = terms.getContractCount();
        portfolio = new PortfolioCalculator(terms);
        closeCalculator = new CloseCalculator(terms, portfolio);
    }
}
