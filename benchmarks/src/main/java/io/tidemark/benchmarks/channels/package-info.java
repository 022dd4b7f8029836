/** Counts what the channels between groups cost in packets and syncs, on the simulated cluster. */
package io.tidemark.benchmarks.channels;
