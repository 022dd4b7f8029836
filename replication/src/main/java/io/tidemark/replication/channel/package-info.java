/**
 * Exactly-once FIFO channels between replica groups.
 *
 * <p>A channel is a byte stream of length-prefixed messages, and a message is numbered by its position in that stream.
 * The stream is an output of committed entries, so every replica of the sender holds the same bytes at the same
 * positions ({@link io.tidemark.replication.channel.ChannelState}). The receiver's log records how far it has read.
 * Everything else (who leads, what is in flight) is volatile, and a new leader rebuilds it in one round trip
 * ({@link io.tidemark.replication.channel.ChannelTransport}).
 */
package io.tidemark.replication.channel;
