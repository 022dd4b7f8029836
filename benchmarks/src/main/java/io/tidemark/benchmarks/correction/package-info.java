/** Times the recomputation of all accounts after a price move. */
package io.tidemark.benchmarks.correction;
