package io.tidemark.escrow.policy;

/**
 * The constants by which position limits move among gateways and engines. They belong to the release, so a cluster has them from
 * its upgrade entry on. The <em>room</em> of a limit is the part that no position holds.
 *
 * @param minEnginePercent the part of the room below which the engines' reserve never falls
 * @param reserveFactor an engine's reserve is at least this multiple of its recent peak use
 * @param reportMissCount the misses after which an engine reports the demand for a limit
 * @param reportIntervalMs the least time between two reports that misses cause
 * @param priorMissCount the weight of a gateway's present share against its reported misses
 * @param tolerancePercent a slice that lacks at most this part of its target gets no grant
 */
public record LimitPolicy(
        int minEnginePercent,
        int reserveFactor,
        int reportMissCount,
        int reportIntervalMs,
        int priorMissCount,
        int tolerancePercent) {
    public static final LimitPolicy DEFAULT = new LimitPolicy(25, 2, 16, 20, 2, 30);
}
