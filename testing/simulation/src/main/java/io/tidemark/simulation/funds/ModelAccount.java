package io.tidemark.simulation.funds;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;

/** An account's positions and orders, as the engines have committed them. */
final class ModelAccount {
    static final class ModelOrder {
        final int contract;
        final int epoch;
        final boolean isOpening;

        /** The side of the position that a fill changes. */
        final boolean isLong;

        final Queue<Integer> unconfirmedQuantities = new ArrayDeque<>();
        long quantity;
        long filledQuantity;

        /** Whether the gateway had to know today's marks, rates and expiries when it accepted the order. */
        boolean isCurrent;

        ModelOrder(int contract, int epoch, boolean isOpening, boolean isLong, long quantity) {
            this.contract = contract;
            this.epoch = epoch;
            this.isOpening = isOpening;
            this.isLong = isLong;
            this.quantity = quantity;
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

    /** Returns the highest requirement if, on each side of each contract, all current closes, all current opening orders or none fill. */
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
        long[] candidates = LongStream.of(
                        heldLots,
                        Math.max(0, heldLots - sumOpenLots(contract, isLong, /* isOpening= */ false)),
                        heldLots + sumOpenLots(contract, isLong, /* isOpening= */ true))
                .distinct()
                .toArray();
        long worstRequirement = 0;
        for (long lots : candidates) {
            (isLong ? trialLongLots : trialShortLots)[contract] = lots;
            worstRequirement = Math.max(
                    worstRequirement, findWorstRequirement(model, trialLongLots, trialShortLots, sideIndex + 1));
        }
        return worstRequirement;
    }

    private long sumOpenLots(int contract, boolean isLong, boolean isOpening) {
        long lots = 0;
        for (ModelOrder order : orders) {
            if (order.isCurrent
                    && order.contract == contract
                    && order.isLong == isLong
                    && order.isOpening == isOpening) {
                lots += order.quantity - order.filledQuantity;
            }
        }
        return lots;
    }

    @Override
    public String toString() {
        List<String> currentOrders = orders.stream()
                .filter(order -> order.isCurrent)
                .map(order -> (order.isOpening ? "open " : "close ")
                        + (order.quantity - order.filledQuantity)
                        + (order.isLong ? " long C" : " short C")
                        + order.contract)
                .toList();
        return "long " + Arrays.toString(longLots) + ", short " + Arrays.toString(shortLots) + ", " + currentOrders;
    }
}
