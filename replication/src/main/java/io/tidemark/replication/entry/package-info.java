/** The content of log entries: how a leader batches its input into them, and how every replica applies them. */
package io.tidemark.replication.entry;
