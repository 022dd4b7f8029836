/** A replica's files: checksummed log segments, snapshots and the term. */
package io.tidemark.replication.log.store;
