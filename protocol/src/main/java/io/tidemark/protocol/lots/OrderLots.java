package io.tidemark.protocol.lots;

import java.util.List;

/**
 * A copy of what one order holds of the position limits at a gateway or an engine, for the audit.
 *
 * @param versions the confirmed version, then the replaces that the engine has not decided
 * @param memberLots the weighted lots that it holds of this holder's slice of the member's limit
 * @param undecidedCents what a gateway has frozen for it, if it is not accepted yet
 * @param reservableRequestId at a gateway, the id of its request if a reservation would accept it; otherwise 0
 */
public record OrderLots(
        int gateway,
        long orderKey,
        int epoch,
        int account,
        int contract,
        boolean isBuy,
        boolean isAccepted,
        int filledQuantity,
        List<Version> versions,
        long memberLots,
        long groupLots,
        long undecidedCents,
        long reservableRequestId) {
    /** The gateway's slices cover the first {@code gatewayQuantity} lots, and the engine's the rest. A close needs none. */
    public record Version(int quantity, int gatewayQuantity, boolean isOpening) {}
}
