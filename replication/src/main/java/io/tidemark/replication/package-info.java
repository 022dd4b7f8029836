/** The replicated log, snapshots and exactly-once channels. */
package io.tidemark.replication;
