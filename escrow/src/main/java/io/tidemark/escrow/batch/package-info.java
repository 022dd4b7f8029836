/** Divides a long pass over a table into batches, one per log entry. */
package io.tidemark.escrow.batch;
