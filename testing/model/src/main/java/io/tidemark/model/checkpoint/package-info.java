/** The checkpoint of a backup, a standby or surviving replicas. */
package io.tidemark.model.checkpoint;
