/** Primitives that know nothing of trading, so that every module may use them. */
package io.tidemark.protocol.base;
