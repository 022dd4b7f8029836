/** The directories that a backup, a standby and a recovery read and write. */
package io.tidemark.recovery.directory;
