/** The client history: everything that the clients of a replay sent and received. */
package io.tidemark.workload.history;
