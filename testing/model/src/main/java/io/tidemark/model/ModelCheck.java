package io.tidemark.model;

import io.tidemark.model.accept.AcceptModel;
import io.tidemark.model.check.Check;
import io.tidemark.model.checkpoint.CheckpointModel;
import io.tidemark.model.escrow.EscrowConfiguration;
import io.tidemark.model.move.MoveModel;
import io.tidemark.model.protocol.ProtocolConfiguration;
import io.tidemark.model.recovery.RecoveryModel;
import io.tidemark.model.search.Outcome;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code model/run} command. */
@Command(
        name = "model/run",
        description = "Checks the escrow and recovery protocols exhaustively. Exits with 1 on an unexpected result.")
public final class ModelCheck implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            arity = "0..1",
            paramLabel = "PATTERN",
            description = "Runs the checks whose name contains this regular expression.")
    private Pattern namePattern = Pattern.compile("");

    @Option(names = "--large", description = "Includes the large bounds, which take minutes and several GB of memory.")
    private boolean includesLarge;

    @Option(names = "--trace", description = "Also prints the counterexamples of the removed rules.")
    private boolean printsEveryTrace;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Prints this help.")
    boolean isHelpRequested;

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        System.exit(new CommandLine(new ModelCheck()).execute(arguments));
    }

    static List<Check> createChecks() {
        return Stream.of(
                        ProtocolConfiguration.createChecks(),
                        EscrowConfiguration.createChecks(),
                        RecoveryModel.createChecks(),
                        AcceptModel.createChecks(),
                        CheckpointModel.createChecks(),
                        MoveModel.createChecks())
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public Integer call() {
        List<Check> checks = createChecks().stream()
                .filter(check -> check.isQuick() || includesLarge)
                .filter(check -> namePattern.matcher(check.name()).find())
                .toList();
        if (checks.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "no check matches PATTERN '" + namePattern + "'");
        }
        int unexpectedCount = 0;
        for (Check check : checks) {
            unexpectedCount += runCheck(check) ? 0 : 1;
        }
        printLine("%d checks, %d unexpected results".formatted(checks.size(), unexpectedCount));
        return unexpectedCount == 0 ? 0 : 1;
    }

    /** Returns whether the outcome is the expected one. */
    private boolean runCheck(Check check) {
        long startNs = System.nanoTime();
        Outcome outcome = check.runSearch();
        double seconds = (System.nanoTime() - startNs) / 1e9;
        boolean isExpected = outcome.violatedProperty() == check.expectedViolation();
        String verdict = outcome.violatedProperty() == null
                ? "holds"
                : "violates " + outcome.violatedProperty() + " in "
                        + outcome.trace().size() + " steps";
        printLine(String.format(
                Locale.ROOT,
                "%-46s %,12d states %6.1f s  %s%s",
                check.name(),
                outcome.stateCount(),
                seconds,
                isExpected ? "" : "UNEXPECTED: ",
                verdict));
        if (printsEveryTrace || !isExpected) {
            outcome.trace().forEach(step -> printLine("    " + step));
        }
        return isExpected;
    }

    private void printLine(String line) {
        spec.commandLine().getOut().println(line);
    }
}
