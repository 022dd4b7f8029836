/** Parses and plans the operator commands that shard 0 decides. */
package io.tidemark.control;
