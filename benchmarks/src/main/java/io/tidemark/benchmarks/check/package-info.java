/** The JMH benchmark of the pre-trade check: one gateway state machine on recorded input. */
package io.tidemark.benchmarks.check;
