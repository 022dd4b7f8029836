/** Loads the state that the next inputs use into the CPU cache. */
package io.tidemark.gateway.prefetch;
