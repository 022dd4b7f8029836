/** A shard's warnings about funds, margin calls and position limits. */
package io.tidemark.ledger.warning;
