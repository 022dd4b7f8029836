/** The order tape: timed requests, in memory and as CSV. */
package io.tidemark.workload.tape;
