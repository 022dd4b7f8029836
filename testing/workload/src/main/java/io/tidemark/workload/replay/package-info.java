/** The open-loop load generator, which plays a tape and measures latency from the scheduled times. */
package io.tidemark.workload.replay;
