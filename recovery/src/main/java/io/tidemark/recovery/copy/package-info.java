/** Copies the snapshots, logs and archives of a running cluster. */
package io.tidemark.recovery.copy;
