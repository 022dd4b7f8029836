/** Backup, standby and recovery. See docs/recovery.md. */
package io.tidemark.recovery;
