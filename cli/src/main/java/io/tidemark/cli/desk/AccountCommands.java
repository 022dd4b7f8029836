package io.tidemark.cli.desk;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.protocol.admin.Command.NewAccount;
import io.tidemark.server.api.ChangeRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that add accounts. */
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
