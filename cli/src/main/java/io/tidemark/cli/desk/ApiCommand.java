package io.tidemark.cli.desk;

import io.tidemark.protocol.admin.AdminJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** A command that calls the API and prints the result for a person or as JSON. */
abstract class ApiCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ApiAccess access;

    @Option(names = "--json", description = "Print JSON.")
    boolean printsJson;

    abstract void runCommand(ApiClient client) throws IOException;

    @Override
    public final Integer call() throws IOException {
        runCommand(access.createClient());
        return ExitCode.OK;
    }

    final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    final void printResult(Object json, String text) {
        getOutput().println(printsJson ? AdminJson.writeIndented(json) : text);
    }

    final void printRows(Iterable<JsonNode> rows, Table table) {
        if (printsJson) {
            getOutput().println(AdminJson.writeIndented(rows));
        } else {
            table.printRows(rows, getOutput());
        }
    }
}
