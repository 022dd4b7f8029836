/** The unanswered requests of a client to one group, and when they are written. */
package io.tidemark.client.queue;
