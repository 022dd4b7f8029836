/** Finds a consistent cut of the groups' logs, and turns it into the first state of a recovered cluster. It works on any {@code Disk}. */
package io.tidemark.recovery.checkpoint;
