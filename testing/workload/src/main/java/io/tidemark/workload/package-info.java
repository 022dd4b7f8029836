/** Order tapes: generation, open-loop replay and client histories. */
package io.tidemark.workload;
