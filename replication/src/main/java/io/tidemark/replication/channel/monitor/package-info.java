/** Detects congestion, silence and missing acknowledgements on a channel. */
package io.tidemark.replication.channel.monitor;
