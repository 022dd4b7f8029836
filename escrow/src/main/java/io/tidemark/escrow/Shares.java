package io.tidemark.escrow;

import io.tidemark.protocol.GroupLayout;

/** Splits free credit between gateways and engines, for the opening slices and after a sweep. */
final class Shares {
    /** Engines pay only the difference between a freeze and a fill, so a small part of the funds is enough. */
    private static final int ENGINE_FUNDS_DIVISOR = 32;

    private Shares() {}

    static long getShare(
            GroupLayout layout, AllocationPolicy policy, long resource, long free, int gatewayCount, int holder) {
        if (!ResourceIds.isFunds(resource)) {
            return holder < layout.gatewayCount() ? policy.getLimitShare(free, gatewayCount) : 0;
        }
        long enginePart = free / ENGINE_FUNDS_DIVISOR;
        return holder < layout.gatewayCount()
                ? policy.getShare(free - enginePart, gatewayCount)
                : policy.getShare(enginePart, layout.engineCount());
    }
}
