/** Whole runs of a generated workload on a cluster of real processes on this machine. */
package io.tidemark.benchmarks.load;
