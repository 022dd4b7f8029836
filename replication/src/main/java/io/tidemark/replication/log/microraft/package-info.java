/** The replicated log on the MicroRaft library. journal/microraft.md lists what it cannot do. */
package io.tidemark.replication.log.microraft;
