/** The packets of a channel, their routes and their buffers. */
package io.tidemark.replication.channel.packet;
