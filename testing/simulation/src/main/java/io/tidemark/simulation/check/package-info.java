/** The checks that run during a simulation with random faults. */
package io.tidemark.simulation.check;
