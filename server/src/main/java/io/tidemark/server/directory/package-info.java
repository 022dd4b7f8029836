/** The lock, ownership and restore markers of a data directory. */
package io.tidemark.server.directory;
