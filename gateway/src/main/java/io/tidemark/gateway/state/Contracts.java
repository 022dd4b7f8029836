package io.tidemark.gateway.state;

import io.tidemark.margin.MarginGrowth;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.marks.PriceSets;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** The current terms and marks of the contracts. The terms are not copied, because the replicas of a process share them. */
public final class Contracts {
    private final ExchangeSettings settings;
    private final GroupLayout layout;
    private final PriceSets priceSets;
    private final IntConsumer markAdopter = this::adoptMark;
    private final MarginGrowth marginGrowth = new MarginGrowth();
    private int contractCount;
    private int maxWeight;

    /** The elements of the terms' list. An array takes no interface call and no cast. */
    private Contract[] contracts;

    private ReferenceData terms;
    private PortfolioCalculator portfolio;

    public Contracts(ExchangeSettings settings, GroupLayout layout) {
        this.settings = settings;
        this.layout = layout;
        priceSets = new PriceSets(settings.getReferenceData());
        createCalculators();
    }

    /** Takes the terms from the settings, and keeps the marks. */
    public void applySettings() {
        if (settings.getReferenceData() == terms) {
            return;
        }
        PortfolioCalculator previous = portfolio;
        int previousCount = contractCount;
        createCalculators();
        for (int contract = 0; contract < previousCount; contract++) {
            setMark(contract, previous.getMark(contract));
        }
        priceSets.setReferenceData(terms);
        IntStream.range(previousCount, contractCount).forEach(markAdopter);
    }

    /** Applies a {@code PriceSet}. */
    public void onPriceSet(DirectBuffer buffer, int offset) {
        priceSets.onPriceSet(buffer, offset, markAdopter);
    }

    public ReferenceData getTerms() {
        return terms;
    }

    public PriceSets getPriceSets() {
        return priceSets;
    }

    public int getOwnerEngine(int contract) {
        return terms.getOwnerEngine(getProduct(contract));
    }

    public boolean isKnown(int contract) {
        return contract >= 0 && contract < contractCount;
    }

    public Contract getContract(int contract) {
        return contracts[contract];
    }

    public int getProduct(int contract) {
        return getContract(contract).product();
    }

    public int getWeight(int contract) {
        return getContract(contract).weight();
    }

    public int getEngineGroup(int contract) {
        return layout.getEngineGroup(getContract(contract).engine());
    }

    public long getMark(int contract) {
        return portfolio.getMark(contract);
    }

    void setMark(int contract, long price) {
        portfolio.setMark(contract, price);
        marginGrowth.onLotMargin(contract, portfolio.getLotMargin(contract));
    }

    public MarginGrowth getMarginGrowth() {
        return marginGrowth;
    }

    public int getMaxWeight() {
        return maxWeight;
    }

    /** Returns the value of {@code quantity} lots in cents: at {@code price} or at the mark, whichever is larger in absolute value. */
    public long computeOrderValue(int contract, long quantity, long price) {
        long valuedPrice = price == Messages.NO_PRICE ? getMark(contract) : selectFreezePrice(contract, price);
        long lotCents = MarginMath.roundDownToCents(Math.abs(terms.computeLotValue(contract, valuedPrice)));
        return MarginMath.capCents(MarginMath.multiplySaturated(quantity, lotCents));
    }

    /** Returns the calculator at the current terms and marks, for reads. */
    public PortfolioCalculator getPortfolio() {
        return portfolio;
    }

    /** Returns {@link OffMarketLoss#computeUncoveredLoss} of a lot that closes at {@code price}. */
    public long computeUncoveredLoss(int contract, boolean isBuy, long price) {
        return OffMarketLoss.computeUncoveredLoss(
                computeLoss(contract, isBuy, price), portfolio.getLotMargin(contract));
    }

    /** Returns the highest {@link #computeUncoveredLoss} of the versions of {@code close}. */
    public long computeUncoveredLoss(Order close) {
        long loss = computeUncoveredLoss(close.contract, close.isBuy, close.price);
        for (UnconfirmedRequest version = close.firstPending; version != null; version = version.next) {
            if (version.kind == UnconfirmedRequest.Kind.AMENDMENT && !version.isOpening) {
                loss = Math.max(loss, computeUncoveredLoss(close.contract, close.isBuy, version.price));
            }
        }
        return loss;
    }

    /** Returns what a lot of {@code close} can lose beyond its freeze and the margin that it releases, less the retained part if {@code keepsRetention}. */
    public long computeUnsecuredLoss(Order close, boolean keepsRetention) {
        long minLotMargin = keepsRetention ? -portfolio.getLotMargin(close.contract) : 0;
        return close.canRest() ? Math.max(0, computeUncoveredLoss(close) - Math.max(minLotMargin, close.lotMargin)) : 0;
    }

    /** Returns the cents that a lot traded at {@code price} loses against the mark. */
    public long computeLoss(int contract, boolean isBuy, long price) {
        return OffMarketLoss.computeLoss(terms.getMarginTerms(contract), isBuy, price, portfolio.getMark(contract));
    }

    /** Returns the loss at {@code price} that each lot of an opening order freezes on top of {@code lotMargin}. */
    public long computeOpeningLoss(int contract, boolean isBuy, long price, long lotMargin) {
        return OffMarketLoss.computeOpeningExcess(computeLoss(contract, isBuy, price), lotMargin);
    }

    /** Returns what each lot of a new opening order freezes: its margin and its loss. */
    public long computeOpeningFreeze(int contract, boolean isBuy, long price) {
        long margin = computeLotMargin(contract, selectFreezePrice(contract, price));
        return margin + computeOpeningLoss(contract, isBuy, price, margin);
    }

    /** Returns {@code price}, or the daily limit for a market order. */
    public long getWorstPrice(int contract, boolean isBuy, long price) {
        if (price != Messages.NO_PRICE) {
            return price;
        }
        return isBuy
                ? getContract(contract).upperLimit()
                : getContract(contract).lowerLimit();
    }

    /** Returns the worst price up to {@code price} at which a lot loses at most {@code maxLoss} cents against the mark. */
    public long computeProtectionPrice(int contract, boolean isBuy, long price, long maxLoss) {
        return OffMarketLoss.computeProtectionPrice(
                terms.getMarginTerms(contract),
                isBuy,
                getWorstPrice(contract, isBuy, price),
                getMark(contract),
                maxLoss);
    }

    /** Checks that the contract trades, the price, which is {@link Messages#NO_PRICE} for a market order, and the quantity. */
    public Reason validateTerms(int contract, long price, long quantity) {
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

    public long getMaxOrderQuantity(int contract) {
        return terms.getProduct(getProduct(contract)).maxOrderQuantity();
    }

    public long selectFreezePrice(int contract, long price) {
        return getContract(contract).selectFreezePrice(price, getMark(contract));
    }

    public long computeLotMargin(int contract, long price) {
        return terms.getMarginTerms(contract).computeLotMargin(price);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (int contract = 0; contract < contractCount; contract++) {
            output.writeLong(getMark(contract));
        }
        priceSets.writeSnapshot(output);
    }

    /** The settings must be restored first. */
    public void readSnapshot(DataInput input) throws IOException {
        applySettings();
        for (int contract = 0; contract < contractCount; contract++) {
            setMark(contract, input.readLong());
        }
        priceSets.readSnapshot(input, terms);
    }

    private void adoptMark(int contract) {
        setMark(contract, priceSets.getPrices(contract).mark);
    }

    private void createCalculators() {
        terms = settings.getReferenceData();
        contractCount = terms.getContractCount();
        contracts =
                IntStream.range(0, contractCount).mapToObj(terms::getContract).toArray(Contract[]::new);
        portfolio = new PortfolioCalculator(terms);
        marginGrowth.resetMargins(portfolio, contractCount);
        maxWeight = IntStream.of(terms.portfolioTerms.weights).max().orElse(1);
    }
}
