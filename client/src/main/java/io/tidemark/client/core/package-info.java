/** The single-threaded core of the client, which works on indexes and longs and allocates nothing for an order. */
package io.tidemark.client.core;
