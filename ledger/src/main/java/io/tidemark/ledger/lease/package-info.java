/** The leases and permits that a shard grants, and the liveness of their holders. */
package io.tidemark.ledger.lease;
