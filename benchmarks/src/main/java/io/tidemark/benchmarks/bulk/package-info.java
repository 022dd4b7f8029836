/** Measures how long an operation on many orders delays the orders of another member. */
package io.tidemark.benchmarks.bulk;
