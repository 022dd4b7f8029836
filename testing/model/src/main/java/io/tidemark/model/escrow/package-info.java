/**
 * The production {@code Holder} and {@code Lender} under every interleaving of their messages. Their snapshots are part
 * of the model's state, so a step restores one, applies a log entry and takes a new snapshot.
 */
package io.tidemark.model.escrow;
