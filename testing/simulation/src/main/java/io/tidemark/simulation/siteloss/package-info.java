/** Recovers a second cluster from copies of the disks of a simulated one. */
package io.tidemark.simulation.siteloss;
