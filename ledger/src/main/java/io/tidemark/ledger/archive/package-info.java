/** The replicated part of a shard's archive of fills, transfers and statements. See docs/archive.md. */
package io.tidemark.ledger.archive;
