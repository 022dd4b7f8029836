package io.tidemark.cli;

import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import picocli.CommandLine.Option;

/** The options that describe a generated workload. */
public final class WorkloadArguments extends TrafficArguments {
    @Option(names = "--scenario", paramLabel = "NAME", description = "One of ${COMPLETION-CANDIDATES}.")
    Scenario scenario = Scenario.ORDINARY;

    public WorkloadOptions.Builder createBuilder() {
        return createBuilder(scenario);
    }
}
