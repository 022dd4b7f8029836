/** The rules of marks, which an owner applies, and the price sets in which gateways and shards keep the result. */
package io.tidemark.margin.prices;
