/** Stores, repairs and reads the files of a shard's archive. See docs/archive.md. */
package io.tidemark.server.archive;
