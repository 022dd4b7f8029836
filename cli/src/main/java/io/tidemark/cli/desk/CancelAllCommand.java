package io.tidemark.cli.desk;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.server.api.CancelRoutes;
import java.io.IOException;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "cancel-all", description = "Cancel a member's orders at the engines, also while a gateway is lost.")
final class CancelAllCommand extends ApiCommand {
    @Parameters(index = "0", paramLabel = "MEMBER", description = "The member.")
    String member;

    @Option(names = "--account", paramLabel = "ACCOUNT", description = "Only this account's orders.")
    @Nullable
    String account;

    @Override
    public void runCommand(ApiClient client) throws IOException {
        JsonNode result = client.sendChange(
                "POST",
                ApiClient.formatPath("members", member, "cancel-all"),
                UUID.randomUUID().toString(),
                new CancelRoutes.CancelAllBody(account));
        String gateways = result.get("awaited_gateways")
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.joining(", "));
        printResult(
                result,
                "Cancelled the orders at all engines."
                        + (gateways.isEmpty()
                                ? ""
                                : " Later ones are cancelled too until these gateways respond: " + gateways));
    }
}
