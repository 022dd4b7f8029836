package io.tidemark.gateway.order;

import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.UnconfirmedRequest;
import io.tidemark.reference.model.MarginMath;

/**
 * Computes the most that an order can still spend while the engine has not confirmed all of its versions.
 *
 * <p>The engine applies versions in order. While version {@code i} is in force, the lots filled from now on plus the
 * open lots number {@code quantity[i] - filledQuantity}, and each has taken the lot margin of version {@code i} or of
 * an earlier one. So the order needs the maximum over {@code i} of
 *
 * <pre>(quantity[i] - filledQuantity) * max(lotMargin[0], ..., lotMargin[i])</pre>
 *
 * A fill lowers this by at least what it collects, and neither a confirmation nor a refusal raises it.
 */
public final class OrderRequirement {
    private int filledQuantity;
    private long maxLotMargin;
    private long latestLotMargin;
    private long latestFreezePrice;
    private long latestPrice;
    private int latestQuantity;
    private long cents;
    private int closingLots;
    private int openingLots;
    private boolean isLatestOpening;
    private int gatewayQuantity;
    private boolean hasCoveredOpeningVersion;

    /** Computes the figures of {@code order}, which replace those of the previous call. */
    public OrderRequirement computeFigures(Order order) {
        filledQuantity = order.filledQuantity;
        maxLotMargin = order.lotMargin;
        cents = 0;
        closingLots = 0;
        openingLots = 0;
        hasCoveredOpeningVersion = false;
        gatewayQuantity = order.isOpening ? order.gatewayQuantity : 0;
        addVersion(order.quantity, order.price, order.lotMargin, order.freezePrice, order.isOpening);
        for (UnconfirmedRequest pending = order.firstPending; pending != null; pending = pending.next) {
            if (pending.kind == UnconfirmedRequest.Kind.AMENDMENT) {
                gatewayQuantity = Math.max(gatewayQuantity, pending.canOpen() ? pending.gatewayQuantity : 0);
                hasCoveredOpeningVersion |= pending.isOpening && pending.gatewayQuantity == pending.quantity;
                addVersion(pending.quantity, pending.price, pending.lotMargin, pending.freezePrice, pending.isOpening);
                if (pending.isConditional) {
                    openingLots += computeExtraLots(pending.quantity, /* isOpening= */ true);
                    isLatestOpening = true;
                }
            }
        }
        return this;
    }

    public long getCents() {
        return cents;
    }

    /** Returns the open lots of the largest version with that effect. */
    public int getLots(boolean isOpening) {
        return isOpening ? openingLots : closingLots;
    }

    public boolean isLatestOpening() {
        return isLatestOpening;
    }

    /** Returns whether the gateway's slices of the limits cover an unconfirmed opening version. */
    public boolean hasCoveredOpeningVersion() {
        return hasCoveredOpeningVersion;
    }

    /** Returns the most that the order can still spend of the gateway's slices of the limits. */
    public int getGatewayLots() {
        return Math.max(0, gatewayQuantity - filledQuantity);
    }

    public long getLatestLotMargin() {
        return latestLotMargin;
    }

    /** Returns the highest lot margin of any version, which is negative if the shard retains margin for all of them. */
    public long getMaxLotMargin() {
        return maxLotMargin;
    }

    public long getLatestFreezePrice() {
        return latestFreezePrice;
    }

    /** Returns what {@link #getCents} would be with one more version. */
    public long computeCentsWith(int quantity, long lotMargin) {
        int openQuantity = Math.max(0, quantity - filledQuantity);
        return Math.max(
                cents, MarginMath.multiplySaturated(openQuantity, Math.max(0, Math.max(maxLotMargin, lotMargin))));
    }

    /** Returns what one more version would add to {@link #getLots}. */
    public int computeExtraLots(int quantity, boolean isOpening) {
        return Math.max(0, quantity - filledQuantity - getLots(isOpening));
    }

    /** Returns whether one more version would need no more cents if it kept the freeze price of the latest. */
    public boolean isCoveredAtLatestFreeze(int quantity, long price) {
        return Math.abs(price) <= Math.abs(latestFreezePrice) && computeCentsWith(quantity, latestLotMargin) == cents;
    }

    /** Returns whether {@code price} is worse for the order's owner than that of the latest version. */
    public boolean isMoreAggressive(boolean isBuy, long price) {
        return isBuy ? price > latestPrice : price < latestPrice;
    }

    public boolean exceedsLatestQuantity(long quantity) {
        return quantity > latestQuantity;
    }

    /** Returns whether one more version would only lower the quantity. */
    public boolean isReduction(long quantity, long price) {
        return quantity < latestQuantity && price == latestPrice;
    }

    private void addVersion(int quantity, long price, long lotMargin, long freezePrice, boolean isOpening) {
        latestPrice = price;
        latestQuantity = quantity;
        cents = computeCentsWith(quantity, lotMargin);
        if (isOpening) {
            openingLots += computeExtraLots(quantity, isOpening);
        } else {
            closingLots += computeExtraLots(quantity, isOpening);
        }
        isLatestOpening = isOpening;
        maxLotMargin = Math.max(maxLotMargin, lotMargin);
        latestLotMargin = lotMargin;
        latestFreezePrice = freezePrice;
    }
}
