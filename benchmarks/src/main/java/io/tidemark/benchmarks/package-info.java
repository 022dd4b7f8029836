/** Load runs and the reference systems. */
package io.tidemark.benchmarks;
