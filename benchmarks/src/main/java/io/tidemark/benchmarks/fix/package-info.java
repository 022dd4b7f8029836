/** An open-loop FIX load generator. */
package io.tidemark.benchmarks.fix;
