/** Generates exchanges and tapes for the scenarios of docs/workloads.md. */
package io.tidemark.workload.generate;
