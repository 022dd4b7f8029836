/** The node's one event-loop thread, its listeners and its background work. */
package io.tidemark.server.loop;
