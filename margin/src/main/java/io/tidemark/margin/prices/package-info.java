/** What gateways and shards know of the marks that the engines compute. */
package io.tidemark.margin.prices;
