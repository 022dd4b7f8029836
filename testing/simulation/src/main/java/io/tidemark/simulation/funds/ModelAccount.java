package io.tidemark.simulation.funds;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;

/** An account's positions and orders, as the engines have committed them. */
final class ModelAccount {
    record OrderVersion(long quantity, long price, boolean isOpening) {}

    static final class ModelOrder {
        final int contract;
        final int gateway;
        final int epoch;
        final boolean isBuy;
        final Queue<OrderVersion> unconfirmedVersions = new ArrayDeque<>();
        OrderVersion version;
        long filledQuantity;

        /** Whether the gateway had to know today's marks, rates and expiries when it accepted the order. */
        boolean isCurrent;

        ModelOrder(int contract, int gateway, int epoch, boolean isBuy, OrderVersion version) {
            this.contract = contract;
            this.gateway = gateway;
            this.epoch = epoch;
            this.isBuy = isBuy;
            this.version = version;
        }

        /** Returns the side of the position that a fill changes. */
        boolean isLong() {
            return isBuy == version.isOpening();
        }

        long getOpenLots() {
            return Math.max(0, version.quantity() - filledQuantity);
        }
    }

    final int gateway;
    final long[] longLots;
    final long[] shortLots;
    final List<ModelOrder> orders = new ArrayList<>();

    ModelAccount(int gateway, int contractCount) {
        this.gateway = gateway;
        longLots = new long[contractCount];
        shortLots = new long[contractCount];
    }

    long[] getLots(boolean isLong) {
        return isLong ? longLots : shortLots;
    }

    /**
     * Returns the highest requirement, plus the closes' losses beyond their tolerance, if on each side of each contract all current
     * closes, all current opening orders or none fill.
     */
    long computeWorstRequirement(MarginModel model) {
        return findWorstRequirement(model, longLots.clone(), shortLots.clone(), 0);
    }

    /** {@code sideIndex} counts the sides of all contracts. Those below it are fixed in the two arrays. */
    private long findWorstRequirement(MarginModel model, long[] trialLongLots, long[] trialShortLots, int sideIndex) {
        if (sideIndex == 2 * longLots.length) {
            return model.computeRequirement(trialLongLots, trialShortLots);
        }
        int contract = sideIndex / 2;
        boolean isLong = sideIndex % 2 == 0;
        long heldLots = getLots(isLong)[contract];
        long closingLots = 0;
        long openingLots = 0;
        long closingLoss = 0;
        for (ModelOrder order : orders) {
            if (!order.isCurrent || order.contract != contract || order.isLong() != isLong) {
                continue;
            }
            if (order.version.isOpening()) {
                openingLots += order.getOpenLots();
            } else {
                long lotLoss = model.computeLotLoss(contract, order.isBuy, order.version.price());
                closingLots += order.getOpenLots();
                closingLoss += order.getOpenLots() * Math.max(0, lotLoss - model.computeToleratedLotLoss(contract));
            }
        }
        long worstRequirement = 0;
        for (long lots : LongStream.of(heldLots, Math.max(0, heldLots - closingLots), heldLots + openingLots)
                .distinct()
                .toArray()) {
            (isLong ? trialLongLots : trialShortLots)[contract] = lots;
            long requirement = findWorstRequirement(model, trialLongLots, trialShortLots, sideIndex + 1);
            worstRequirement = Math.max(worstRequirement, requirement + (lots < heldLots ? closingLoss : 0));
        }
        return worstRequirement;
    }

    @Override
    public String toString() {
        List<String> currentOrders = orders.stream()
                .filter(order -> order.isCurrent && order.getOpenLots() > 0)
                .map(order -> (order.version.isOpening() ? "open " : "close ")
                        + order.getOpenLots()
                        + (order.isLong() ? " long C" : " short C")
                        + order.contract + " at " + order.version.price())
                .toList();
        return "long " + Arrays.toString(longLots) + ", short " + Arrays.toString(shortLots) + ", " + currentOrders;
    }
}
