package io.tidemark.model.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * An order as its gateway sees it.
 *
 * @param versions the confirmed version, then the unconfirmed replaces; empty if the order is not live
 */
record GatewayOrder(int engine, int epoch, boolean isClose, int filledLots, List<Terms> versions) {
    static final GatewayOrder NONE = new GatewayOrder(0, 0, false, 0, List.of());

    boolean isLive() {
        return !versions.isEmpty();
    }

    /**
     * Returns the freeze that covers every version. A lot of a version may fill under any earlier version, so it is
     * valued at the largest lot margin up to its own, unless {@code coversEarlierMargins} is false.
     */
    int computeFreeze(Resource resource, boolean coversEarlierMargins) {
        int freeze = 0;
        int lotMargin = 0;
        for (Terms version : versions) {
            lotMargin = Math.max(coversEarlierMargins ? lotMargin : 0, version.lotMargin());
            int quantity = resource == Resource.FUNDS ? version.quantity() : version.gatewayQuantity();
            freeze = Math.max(freeze, (quantity - filledLots) * resource.getLotCost(lotMargin));
        }
        return isClose ? 0 : freeze;
    }

    GatewayOrder withFill() {
        boolean isComplete = filledLots + 1 == versions.get(0).quantity();
        return isComplete ? NONE : new GatewayOrder(engine, epoch, isClose, filledLots + 1, versions);
    }

    GatewayOrder withReplace(Terms terms) {
        List<Terms> extended = new ArrayList<>(versions);
        extended.add(terms);
        return withVersions(extended);
    }

    GatewayOrder withReplaceOutcome(boolean isApplied) {
        List<Terms> remaining = new ArrayList<>(versions);
        remaining.remove(isApplied ? 0 : 1);
        return withVersions(remaining);
    }

    GatewayOrder withLatestVersionOnly() {
        return isLive() ? withVersions(List.of(versions.get(versions.size() - 1))) : this;
    }

    private GatewayOrder withVersions(List<Terms> newVersions) {
        return new GatewayOrder(engine, epoch, isClose, filledLots, newVersions);
    }
}
