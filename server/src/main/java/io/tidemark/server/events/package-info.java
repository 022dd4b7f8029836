/** A gateway's stream of account events: the recent ones in memory, and older ones regenerated from the log. */
package io.tidemark.server.events;
