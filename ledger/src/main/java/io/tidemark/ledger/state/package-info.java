/** The state of a shard and of its members. */
package io.tidemark.ledger.state;
