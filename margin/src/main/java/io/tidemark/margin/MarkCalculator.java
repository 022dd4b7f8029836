package io.tidemark.margin;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Derives the marks from each product's latest trades and each contract's <em>anchor</em>: its latest operator's mark or
 * settlement price. The rule is in docs/formats.md.
 *
 * <p>The engine of a trade or an anchor orders it by the last day that the engine has closed, and then by a hybrid logical
 * clock, the stamp. All calculators that have received the same events give the same marks, in any order of arrival.
 */
public final class MarkCalculator {
    /** A product's minimum volume, in lots of its largest contract. */
    public static final int MIN_VOLUME_LOTS = 20;

    /** A lot counts at least this fraction of the largest contract, which bounds a window at 2,000 trades. */
    private static final int MIN_LOT_VOLUME_DIVISOR = 100;

    // By product.
    private final int[][] productContracts;
    private final TradeWindow[] windows;
    private final long[] latestStamps;

    // By contract.
    private final int[] products;
    private final long[] lotVolumes;
    private final long[] anchorPrices;
    private final long[] anchorDays;
    private final long[] anchorStamps;

    /** Anchors every contract at its settlement price. */
    public MarkCalculator(ReferenceData referenceData) {
        List<Contract> contracts = referenceData.getContracts();
        products = contracts.stream().mapToInt(Contract::product).toArray();
        anchorPrices = contracts.stream().mapToLong(Contract::settlementPrice).toArray();
        anchorDays = new long[products.length];
        anchorStamps = new long[products.length];
        lotVolumes = new long[products.length];
        productContracts = new int[referenceData.getProductCount()][];
        windows = new TradeWindow[productContracts.length];
        latestStamps = new long[productContracts.length];
        Map<Integer, List<Integer>> contractsByProduct =
                IntStream.range(0, products.length).boxed().collect(Collectors.groupingBy(index -> products[index]));
        for (int product = 0; product < windows.length; product++) {
            productContracts[product] = contractsByProduct.getOrDefault(product, List.of()).stream()
                    .mapToInt(Integer::intValue)
                    .toArray();
            long maxWeight = Arrays.stream(productContracts[product])
                    .mapToLong(contract -> contracts.get(contract).weight())
                    .max()
                    .orElse(1);
            windows[product] = new TradeWindow(MIN_VOLUME_LOTS * MIN_LOT_VOLUME_DIVISOR * maxWeight);
            for (int contract : productContracts[product]) {
                lotVolumes[contract] =
                        Math.max(maxWeight, (long) contracts.get(contract).weight() * MIN_LOT_VOLUME_DIVISOR);
            }
        }
    }

    /** Returns whether a trade between the two accounts counts: they belong neither to one member nor to one group. */
    public static boolean areIndependent(ReferenceData referenceData, int firstAccount, int secondAccount) {
        int group = referenceData.getAccountGroup(firstAccount);
        return referenceData.getAccountMember(firstAccount) != referenceData.getAccountMember(secondAccount)
                && (group == ReferenceData.NO_GROUP || group != referenceData.getAccountGroup(secondAccount));
    }

    public int getProduct(int contract) {
        return products[contract];
    }

    /** Returns the product's contracts, for reads only. */
    public int[] getContracts(int product) {
        return productContracts[product];
    }

    public TradeWindow getWindow(int product) {
        return windows[product];
    }

    /** Returns a stamp that is later than all known events of the contract's product. */
    public long getNextStamp(int contract, long wallTimeUs) {
        return Math.max(wallTimeUs, latestStamps[products[contract]] + 1);
    }

    public void addTrade(int contract, int closedDay, long stamp, long price, int quantity) {
        TradeWindow window = windows[products[contract]];
        long volume = Math.min(window.minVolume, quantity * lotVolumes[contract]);
        window.addTrade(closedDay, stamp, contract, price, quantity, volume);
        observeStamp(contract, stamp);
    }

    /** A contract's anchors come from one engine, so they arrive in order. */
    public void setAnchor(int contract, int closedDay, long stamp, long price) {
        anchorDays[contract] = closedDay;
        anchorStamps[contract] = stamp;
        anchorPrices[contract] = price;
        observeStamp(contract, stamp);
    }

    public long getAnchorPrice(int contract) {
        return anchorPrices[contract];
    }

    public int getAnchorDay(int contract) {
        return (int) anchorDays[contract];
    }

    /** Returns 0 for an anchor that precedes all trades and operators' marks. */
    public long getAnchorStamp(int contract) {
        return anchorStamps[contract];
    }

    /** Averages the prices that the latest trades imply for {@code contract}. The anchor makes up the missing volume. */
    public long computeMark(ReferenceData referenceData, int contract) {
        Contract definition = referenceData.getContract(contract);
        TradeWindow window = windows[products[contract]];
        long anchor = anchorPrices[contract];
        long missingVolume = window.minVolume;
        // Each price is divided before it is weighted, so neither sum overflows.
        long quotient = 0;
        long remainder = 0;
        for (int index = window.getTradeCount() - 1; missingVolume > 0; index--) {
            boolean isTrade = index >= 0
                    && window.compareTrade(index, getAnchorDay(contract), anchorStamps[contract], contract) > 0;
            long volume = isTrade ? Math.min(missingVolume, window.getVolume(index)) : missingVolume;
            long price = isTrade ? computeImpliedPrice(referenceData, definition, window, index) : anchor;
            quotient += price / window.minVolume * volume;
            remainder += price % window.minVolume * volume;
            missingVolume -= volume;
        }
        long floor = quotient + Math.floorDiv(remainder, window.minVolume);
        long ceiling = floor + (remainder % window.minVolume == 0 ? 0 : 1);
        long tickSize = definition.tickSize();
        return floor >= anchor
                ? Math.max(anchor, Math.floorDiv(floor, tickSize) * tickSize)
                : Math.min(anchor, -Math.floorDiv(-ceiling, tickSize) * tickSize);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (long[] values : List.of(anchorPrices, anchorDays, anchorStamps, latestStamps)) {
            Snapshots.writeLongs(output, values);
        }
        for (TradeWindow window : windows) {
            window.writeSnapshot(output);
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        for (long[] values : List.of(anchorPrices, anchorDays, anchorStamps, latestStamps)) {
            Snapshots.readLongs(input, values);
        }
        for (TradeWindow window : windows) {
            window.readSnapshot(input);
        }
    }

    private void observeStamp(int contract, long stamp) {
        latestStamps[products[contract]] = Math.max(latestStamps[products[contract]], stamp);
    }

    /** Returns the price of {@code contract} that is as far from its settlement price as the trade is from its own. */
    private static long computeImpliedPrice(
            ReferenceData referenceData, Contract contract, TradeWindow window, int index) {
        long move = window.getPrice(index)
                - referenceData.getContract(window.getContract(index)).settlementPrice();
        return Math.max(contract.lowerLimit(), Math.min(contract.upperLimit(), contract.settlementPrice() + move));
    }
}
