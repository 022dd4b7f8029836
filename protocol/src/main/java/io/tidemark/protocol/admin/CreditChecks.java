package io.tidemark.protocol.admin;

/**
 * How one gateway has decided a member's opening requests.
 *
 * @param missCount the checks that waited for the ledger
 * @param ledgerRequestCount for the member's funds and its own position limits
 */
public record CreditChecks(int memberIndex, long checkCount, long missCount, long ledgerRequestCount) {}
