/** The systems that a tape is replayed against, and the connections to them. */
package io.tidemark.workload.replay.driver;
