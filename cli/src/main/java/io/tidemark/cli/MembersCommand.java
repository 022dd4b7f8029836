package io.tidemark.cli;

import io.tidemark.client.OperatorClient;
import io.tidemark.client.desk.MemberFigures;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.wire.UserRole;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "members", description = "Print every member's equity, margin and available funds.")
final class MembersCommand implements Callable<Integer> {
    private record Column(String heading, ToLongFunction<MemberFigures> cents) {}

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
        List<Column> columns = List.of(
                new Column("RECORDED_EQUITY", MemberFigures::recordedEquity),
                new Column("FROZEN", MemberFigures::frozen),
                new Column("COLLECTED", MemberFigures::collected),
                new Column("AVAILABLE", MemberFigures::available),
                new Column("MARGIN_CALL", MemberFigures::marginCall),
                new Column("IN_DOUBT", MemberFigures::inDoubt));
        int nameWidth =
                members.stream().mapToInt(member -> member.member().length()).reduce("MEMBER".length(), Math::max);
        printRow(nameWidth, "MEMBER", columns.stream().map(Column::heading));
        for (MemberFigures member : members) {
            printRow(
                    nameWidth,
                    member.member(),
                    columns.stream().map(column -> Money.format(column.cents().applyAsLong(member))));
        }
    }

    private void printRow(int nameWidth, String name, Stream<String> cells) {
        String padding = " ".repeat(nameWidth - name.length());
        spec.commandLine()
                .getOut()
                .println(name + padding + cells.map(" %17s"::formatted).collect(Collectors.joining()));
    }
}
