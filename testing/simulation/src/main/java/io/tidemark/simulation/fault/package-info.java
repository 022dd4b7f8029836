/** The seeded fault simulator: a random exchange under a random workload and random faults, and its checks. */
package io.tidemark.simulation.fault;
