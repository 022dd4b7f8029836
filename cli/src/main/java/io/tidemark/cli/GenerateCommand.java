package io.tidemark.cli;

import io.tidemark.reference.ReferenceData;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "generate", description = "Write an exchange directory and an order tape.", sortOptions = false)
final class GenerateCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIR",
            description = "Directory to write; its exchange files and tape.csv are replaced.")
    Path outputDirectory;

    @Mixin
    WorkloadArguments workloadArguments = new WorkloadArguments();

    @Override
    public Integer call() throws IOException {
        Workload workload =
                WorkloadGenerator.generate(workloadArguments.createBuilder().build());
        workload.writeTo(outputDirectory);

        ReferenceData data = workload.exchange().referenceData();
        spec.commandLine()
                .getOut()
                .printf(
                        Locale.ROOT,
                        "Wrote %s: %d gateways, %d engines, %,d members, %,d accounts, %,d positions, %,d tape rows%n",
                        outputDirectory,
                        data.getGatewayCount(),
                        data.getEngineCount(),
                        data.getMemberCount(),
                        data.getAccountCount(),
                        workload.exchange().positions().getRowCount(),
                        workload.tape().getRowCount());
        return ExitCode.OK;
    }
}
