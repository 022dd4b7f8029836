/** The peer: a central funds check on one Aeron Cluster of three members, with fsync on. */
package io.tidemark.benchmarks.peer;
