/** A request that is not decided yet, and the outcome of its evaluation. */
package io.tidemark.gateway.request;
