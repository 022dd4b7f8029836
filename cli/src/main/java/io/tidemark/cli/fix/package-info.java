/** Plays a tape over FIX, for the warm-up and the benchmarks. */
package io.tidemark.cli.fix;
