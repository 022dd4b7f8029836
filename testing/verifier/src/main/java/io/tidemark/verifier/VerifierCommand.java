package io.tidemark.verifier;

import io.tidemark.verifier.report.Findings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of {@code verifier/run}. Exits with 1 for a violation, and with 2 for invalid input. */
@Command(
        name = "verifier/run",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        description = "Check client histories against the promises, with none of the system's code.")
public final class VerifierCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--exchange", required = true, paramLabel = "DIR", description = "The exchange's CSV files.")
    Path exchangeDirectory;

    @Option(
            names = "--history",
            required = true,
            paramLabel = "FILE",
            description = "A history. Repeat it for consecutive ones.")
    List<Path> historyFiles;

    @Option(
            names = "--changes",
            paramLabel = "FILE",
            description = "The listings, halts, price limits and settlements during the histories.")
    @Nullable
    Path changesFile;

    @Option(
            names = "--members",
            paramLabel = "FILE",
            description = "The output of 'tidemark members --json' after the last history.")
    @Nullable
    Path membersFile;

    @Option(
            names = "--clock-skew-ms",
            paramLabel = "N",
            description = "The largest difference between the recording hosts' clocks.")
    int clockSkewMs;

    @Option(
            names = "--outage",
            description = "A group was cut off or had no majority, so a deposit may have taken over 1 s.")
    boolean hasOutage;

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        System.exit(new CommandLine(new VerifierCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        try {
            Findings findings = verifyHistories();
            boolean hasPassed = findings.listViolatedPromises().isEmpty();
            spec.commandLine()
                    .getOut()
                    .println(findings.formatReport() + (hasPassed ? "Verification passed" : "Verification FAILED"));
            return hasPassed ? ExitCode.OK : ExitCode.SOFTWARE;
        } catch (IOException | IllegalArgumentException error) {
            spec.commandLine().getErr().println("verifier: " + error);
            return ExitCode.USAGE;
        }
    }

    private Findings verifyHistories() throws IOException {
        var verifier =
                new Verifier(exchangeDirectory, Duration.ofMillis(clockSkewMs).abs());
        if (changesFile != null) {
            verifier.readChanges(changesFile);
        }
        for (Path file : historyFiles) {
            verifier.readHistory(file);
        }
        if (membersFile != null) {
            verifier.checkFigures(Files.readString(membersFile));
        }
        if (!hasOutage) {
            verifier.checkDepositTime();
        }
        return verifier.finishVerification();
    }
}
