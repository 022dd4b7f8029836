/** The counts and latencies of a replay. */
package io.tidemark.workload.replay.report;
