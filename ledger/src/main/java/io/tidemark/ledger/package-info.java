/** The ledger shard state machine. */
package io.tidemark.ledger;
