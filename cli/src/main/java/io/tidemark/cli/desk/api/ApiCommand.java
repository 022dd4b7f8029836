package io.tidemark.cli.desk.api;

import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.cli.io.Table;
import io.tidemark.protocol.admin.AdminJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** A command that calls the API and prints the result for a person or as JSON. */
public abstract class ApiCommand implements Callable<Integer> {
    @FunctionalInterface
    public interface ChangeRequest {
        JsonNode sendRequest() throws IOException;
    }

    @Spec
    public CommandSpec spec;

    @Mixin
    public ApiAccess access;

    @Option(names = "--json", description = "Print JSON.")
    public boolean printsJson;

    public abstract void runCommand(ApiClient client) throws IOException;

    @Override
    public final Integer call() throws IOException {
        runCommand(access.createClient());
        return ExitCode.OK;
    }

    /**
     * Sends a change that applies once per {@code key}, the value of {@code keyOption}. Whenever the outcome stays unknown, also
     * because a signal ends the process, the error output names that value.
     */
    public final JsonNode sendKeyedChange(String keyOption, String key, ChangeRequest request) throws IOException {
        String advice = "the outcome is unknown; repeat the command with " + keyOption + " " + key;
        var terminationHook = new Thread(() -> System.err.println("tidemark: terminated; " + advice));
        Runtime.getRuntime().addShutdownHook(terminationHook);
        try {
            return request.sendRequest();
        } catch (IOException error) {
            throw new IOException(error.getMessage() + "; " + advice, error);
        } finally {
            Runtime.getRuntime().removeShutdownHook(terminationHook);
        }
    }

    public final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    public final void printResult(Object json, String text) {
        getOutput().println(printsJson ? AdminJson.writeIndented(json) : text);
        // The exit code is then 1, so the operator must learn that the change is made.
        if (getOutput().checkError() || System.out.checkError()) {
            spec.commandLine().getErr().println("tidemark: " + text);
        }
    }

    public final void printRows(Iterable<JsonNode> rows, Table table) {
        if (printsJson) {
            getOutput().println(AdminJson.writeIndented(rows));
        } else {
            table.printRows(rows, getOutput());
        }
    }

    /** Prints the rows of the groups that respond, and then fails if some did not. */
    public final void printPartialRows(ApiClient client, String path, String subject, Table table) throws IOException {
        Set<String> unreachableGroups = new LinkedHashSet<>();
        Consumer<JsonNode> pageListener =
                page -> page.get("unreachable_groups").forEach(group -> unreachableGroups.add(group.asString()));
        printRows(
                client.readRows(ApiClient.addParameter(path, "partial", true), Integer.MAX_VALUE, pageListener), table);
        if (!unreachableGroups.isEmpty()) {
            throw new CommandFailedException("the list is incomplete: it lacks the " + subject + " of "
                    + String.join(", ", unreachableGroups) + ", which did not respond");
        }
    }
}
