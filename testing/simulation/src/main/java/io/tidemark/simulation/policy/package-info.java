/** Compares allocation policies on the same tapes, in simulated time. */
package io.tidemark.simulation.policy;
