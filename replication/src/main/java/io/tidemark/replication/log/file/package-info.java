/** The formats of segment and snapshot files. */
package io.tidemark.replication.log.file;
