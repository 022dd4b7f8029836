/** What the reference systems share: messages, process placement and the command line. */
package io.tidemark.benchmarks.reference;
