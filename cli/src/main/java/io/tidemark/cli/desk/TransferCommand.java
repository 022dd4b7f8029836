package io.tidemark.cli.desk;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.cli.desk.api.Arguments;
import io.tidemark.cli.desk.api.Repetitions;
import io.tidemark.protocol.Money;
import io.tidemark.server.api.ChangeRoutes;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Moves money once per transfer id. */
abstract class TransferCommand extends ApiCommand {
    @Parameters(index = "0", paramLabel = "MEMBER", description = "The member's name.")
    String member;

    @Parameters(index = "1", paramLabel = "AMOUNT", description = "Such as 250000.50.")
    String amount;

    @Option(
            names = "--id",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            paramLabel = "N",
            description = "The transfer id: a repetition with it moves no money. Default: from the clock")
    long transferId = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis())
            + ThreadLocalRandom.current().nextInt(1_000);

    @Command(name = "deposit", description = "Add to a member's cash.")
    static final class Deposit extends TransferCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendTransfer(client, "deposits", "Deposited");
        }
    }

    @Command(
            name = "withdraw",
            description = "Take from a member's available funds, after recalling all of its slices.")
    static final class Withdraw extends TransferCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendTransfer(client, "withdrawals", "Withdrew");
        }
    }

    final void sendTransfer(ApiClient client, String resource, String verb) throws IOException {
        var body = new ChangeRoutes.TransferBody(transferId, Arguments.parseDecimal("AMOUNT", amount, Money.SCALE));
        String path = ApiClient.formatPath("members", member, resource);
        String key = Long.toString(transferId);
        JsonNode result = sendKeyedChange("--id", key, () -> client.sendChange("POST", path, key, body));
        printResult(
                result,
                (Repetitions.isRepetition(result)
                                ? Repetitions.formatPrefix(result) + verb.toLowerCase(Locale.ROOT)
                                : verb)
                        + " " + Money.format(body.amount()) + " for member " + member + " (transfer id " + transferId
                        + ")");
    }
}
