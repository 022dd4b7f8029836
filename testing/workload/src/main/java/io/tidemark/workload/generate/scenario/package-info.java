/** A workload's options, population and traffic patterns. */
package io.tidemark.workload.generate.scenario;
