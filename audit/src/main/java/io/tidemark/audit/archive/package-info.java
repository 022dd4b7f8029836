/** Checks the shards' archives of fills, transfers and statements. */
package io.tidemark.audit.archive;
