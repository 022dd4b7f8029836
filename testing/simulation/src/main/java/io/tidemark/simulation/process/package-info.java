/** Injects faults into real node processes, for the system tests and the benchmarks. */
package io.tidemark.simulation.process;
