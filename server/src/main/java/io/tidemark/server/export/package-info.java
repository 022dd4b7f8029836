/** Serves a replica's committed log and files to a backup or a standby. */
package io.tidemark.server.export;
