package io.tidemark.client;

import java.util.List;

/**
 * Every engine has committed the cancel, so none of the orders can trade any more.
 *
 * @param awaitedGateways the names of the gateways that have not acknowledged it yet. Until one has, the engines also cancel
 *     the later orders of the same member or account from it
 */
public record CancelAllResult(List<String> awaitedGateways) {}
