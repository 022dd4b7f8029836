/** The funding of orders that close a position. */
package io.tidemark.gateway.close;
