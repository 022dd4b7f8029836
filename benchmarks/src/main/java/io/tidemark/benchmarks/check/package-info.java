/** Measures the CPU time of each role's state machine on recorded input. */
package io.tidemark.benchmarks.check;
