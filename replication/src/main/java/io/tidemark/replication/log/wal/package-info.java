/** The write-ahead log that the replicas of one process share, so that one sync makes the entries of all of them durable. */
package io.tidemark.replication.log.wal;
