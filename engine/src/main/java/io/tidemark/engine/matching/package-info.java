/** Checks and matches incoming orders. */
package io.tidemark.engine.matching;
