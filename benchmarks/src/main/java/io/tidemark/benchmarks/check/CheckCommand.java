package io.tidemark.benchmarks.check;

import io.tidemark.margin.Bounds;
import io.tidemark.workload.generate.Preset;
import io.tidemark.workload.generate.Scenario;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.agrona.IoUtil;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Records the input of a full-size gateway and runs {@link GatewayBenchmark} on it. */
@Command(
        name = "check",
        description = "Measure the gateway's time and allocation per order with JMH, on full-size data.")
public final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--hot-gateway",
            description = "Send 1,000,000 orders/s of one member through one gateway, instead of 300,000/s through 48.")
    private boolean isHotGateway;

    @Option(
            names = "--forks",
            defaultValue = "3",
            description = "The number of JVMs in which each segment is measured.")
    private int forkCount;

    @Override
    public Integer call() throws IOException, RunnerException {
        Bounds.checkRange("--forks", forkCount, 1, 100);
        Path directory = Files.createTempDirectory("tidemark-check-");
        try {
            GatewayRecording.recordWorkload(
                            WorkloadGenerator.generate(createOptions()),
                            GatewayBenchmark.SEGMENT_ORDER_COUNT,
                            spec.commandLine().getOut())
                    .writeTo(directory);
            new Runner(new OptionsBuilder()
                            .include(GatewayBenchmark.class.getName())
                            .param("recordingDirectory", directory.toString())
                            .addProfiler(CheckProfiler.class)
                            .forks(forkCount)
                            .jvmArgs(
                                    "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                                    "-XX:+UseSerialGC",
                                    "-XX:+UseTransparentHugePages",
                                    "-Xms3g",
                                    "-Xmx3g",
                                    "-XX:+AlwaysPreTouch")
                            .shouldFailOnError(true)
                            .build())
                    .run();
        } finally {
            IoUtil.delete(directory.toFile(), /* ignoreFailures= */ false);
        }
        return ExitCode.OK;
    }

    private WorkloadOptions createOptions() {
        return isHotGateway
                ? WorkloadOptions.builder(Preset.TIDEMARK, Scenario.HOT_GATEWAY)
                        .ordersPerSecond(1_000_000)
                        .duration(Duration.ofSeconds(2))
                        .build()
                : WorkloadOptions.builder(Preset.TIDEMARK, Scenario.ORDINARY)
                        .duration(Duration.ofSeconds(25))
                        .build();
    }
}
