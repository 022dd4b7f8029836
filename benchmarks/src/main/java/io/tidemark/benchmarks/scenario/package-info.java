/** The failures of {@code docs/scenarios.md} on real processes. Each command prints its figures beside their targets. */
package io.tidemark.benchmarks.scenario;
