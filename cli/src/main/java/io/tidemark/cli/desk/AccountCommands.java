package io.tidemark.cli.desk;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.protocol.admin.Command.NewAccount;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.api.ChangeRoutes;
import io.tidemark.server.api.MoveRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that add and move accounts. */
final class AccountCommands {
    private AccountCommands() {}

    @Command(name = "add-account", description = "Add an account.")
    static final class AddAccount extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The new account's name.")
        String account;

        @Option(names = "--member", required = true, paramLabel = "MEMBER", description = "Its member.")
        String member;

        @Option(names = "--gateway", required = true, paramLabel = "N", description = "Its home gateway.")
        Integer gateway;

        @Option(
                names = "--group",
                paramLabel = "GROUP",
                description = "Its group of jointly controlled accounts, new or existing.")
        @Nullable
        String group;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            var body = new ChangeRoutes.AccountsBody(List.of(new NewAccount(account, member, gateway, group)));
            sendChange(client, "POST", "/accounts", body);
        }
    }

    @Command(
            name = "move-account",
            description =
                    "Move an account, or all accounts of a live or lost gateway, to another gateway. Live orders are cancelled.")
    static final class MoveAccount extends ChangeCommand {
        @Parameters(index = "0", arity = "0..1", paramLabel = "ACCOUNT", description = "The account.")
        @Nullable
        String account;

        @Option(names = "--all-from", paramLabel = "N", description = "Move all accounts of this gateway instead.")
        @Nullable
        Integer sourceGateway;

        @Option(names = "--gateway", required = true, paramLabel = "N", description = "The new home gateway.")
        Integer gateway;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            if (account != null && sourceGateway == null) {
                sendChange(
                        client, "PUT", formatPath("accounts", account, "gateway"), new MoveRoutes.GatewayBody(gateway));
            } else if (account == null && sourceGateway != null) {
                sendChange(client, "POST", "/account-moves", new MoveRoutes.MoveBody(sourceGateway, gateway));
            } else {
                throw new InvalidInputException("exactly one of ACCOUNT and --all-from is required");
            }
        }
    }

    @Command(name = "add-accounts", description = "Add all accounts of a CSV file, or none.")
    static final class AddAccounts extends ChangeCommand {
        @Parameters(
                index = "0",
                paramLabel = "FILE",
                description = "With the columns account, member, gateway and group.")
        Path file;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "POST", "/accounts", new ChangeRoutes.AccountsBody(DeskFiles.readAccounts(file)));
        }
    }
}
