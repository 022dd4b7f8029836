package io.tidemark.cli;

import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.cli.io.Table;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.desk.MemberFigures;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.wire.UserRole;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "members", description = "Print every member's equity, margin and available funds.")
final class MembersCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ClusterAccess access;

    @Option(names = "--json", description = "Print a JSON array with all figures.")
    boolean printsJson;

    @Override
    public Integer call() throws IOException {
        List<MemberFigures> members;
        try (OperatorClient client = OperatorClient.connect(access.createClientConfig(UserRole.READ_ONLY))) {
            RiskDesk desk = new RiskDesk(client);
            if (!desk.awaitCurrentFigures()) {
                spec.commandLine()
                        .getErr()
                        .println("tidemark: an engine is unreachable, so its latest fills and marks may be missing");
            }
            members = desk.listMembers();
        }
        if (printsJson) {
            spec.commandLine().getOut().println(AdminJson.writeIndented(members));
        } else {
            printTable(members);
        }
        return ExitCode.OK;
    }

    private void printTable(List<MemberFigures> members) {
        new Table()
                .addText("member")
                .addNumbers("recorded_equity", "frozen", "collected", "available", "margin_call", "in_doubt")
                .printRows(
                        AdminJson.read(AdminJson.write(members), JsonNode.class),
                        spec.commandLine().getOut());
    }
}
