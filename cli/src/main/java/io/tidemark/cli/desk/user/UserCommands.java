package io.tidemark.cli.desk.user;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.cli.desk.api.InvalidTokenException;
import io.tidemark.cli.desk.api.Repetitions;
import io.tidemark.cli.io.Table;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.api.ChangeRoutes;
import io.tidemark.server.api.UserRoutes;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.UserCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that add, list, change and remove users. */
public final class UserCommands {
    private static final String ROLES = "trader, risk or viewer. Without a member: operator, read_only or price_feed.";

    private UserCommands() {}

    abstract static class UserTokenCommand extends TokenCommand {
        @Mixin
        UserSelection user;

        @Option(
                names = "--token-output",
                paramLabel = "FILE",
                description = "A new file for the user's token, created with mode 0600. Default: NAME.token")
        @Nullable
        Path tokenFile;

        final void issueUserToken(ApiClient client, TokenChange change, @Nullable TokenRecorder recorder)
                throws IOException {
            Path file = tokenFile == null ? Path.of(user.name + ".token") : tokenFile;
            issueToken(client, file, change, recorder);
            if (tokenFile == null) {
                spec.commandLine().getErr().println("The token is in " + file);
            }
        }
    }

    @Command(name = "add-user", description = "Add a user to a member or to the exchange.")
    public static final class AddUser extends UserTokenCommand {
        @Option(names = "--role", required = true, paramLabel = "ROLE", description = ROLES)
        String role;

        @Option(
                names = "--accounts",
                arity = "1..*",
                paramLabel = "ACCOUNTS",
                description =
                        "The only accounts of a trader or a viewer, with commas or spaces between. Default: all, later ones too")
        @Nullable
        List<String> accounts;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            AccessRole parsedRole = parseRole(role);
            user.resolveMember(client);
            issueUserToken(
                    client,
                    token -> sendChange(
                            client,
                            "POST",
                            UserSelection.formatListPath(user.member),
                            new UserRoutes.NewUserBody(
                                    user.name, parsedRole, splitAccounts(accounts), Tokens.hashToken(token))),
                    /* recorder= */ null);
        }
    }

    @Command(name = "change-user", description = "Change a user's role or accounts, also for its open sessions.")
    public static final class ChangeUser extends ChangeCommand {
        @Mixin
        UserSelection user;

        @Option(names = "--role", paramLabel = "ROLE", description = ROLES)
        @Nullable
        String role;

        @Option(
                names = "--accounts",
                arity = "1..*",
                paramLabel = "ACCOUNTS",
                description = "The new list of its accounts, with commas or spaces between.")
        @Nullable
        List<String> accounts;

        @Option(names = "--all-accounts", description = "Give it all of the member's accounts, later ones too.")
        boolean hasAllAccounts;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            if (accounts != null && hasAllAccounts) {
                throw new InvalidInputException("--accounts cannot be combined with --all-accounts");
            }
            if (role == null && accounts == null && !hasAllAccounts) {
                throw new InvalidInputException("one of --role, --accounts and --all-accounts is required");
            }
            var body = new UserRoutes.RightsBody(
                    role == null ? null : parseRole(role), splitAccounts(accounts), hasAllAccounts);
            user.resolveMember(client);
            sendChange(client, "PUT", user.formatUserPath(), body);
        }
    }

    @Command(name = "replace-user-token", description = "Replace a user's token, and end its sessions.")
    public static final class ReplaceUserToken extends UserTokenCommand {
        /** The node that the command reaches may learn of the new token after shard 0 has revoked the old one. */
        private static final Duration NEW_TOKEN_TIMEOUT = Duration.ofSeconds(10);

        private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

        @Override
        public void runCommand(ApiClient client) throws IOException {
            ChangeRoutes.checkKey("--key", key);
            user.resolveMember(client);
            boolean isOwnToken = user.isCaller(client);
            issueUserToken(
                    client,
                    token -> {
                        var body = new ChangeRoutes.TokenBody(Tokens.hashToken(token));
                        String path = user.formatUserPath() + "/token";
                        if (isOwnToken) {
                            reportChange(
                                    sendKeyedChange("--key", key, () -> replaceOwnToken(client, path, body, token)));
                        } else {
                            sendChange(client, "PUT", path, body);
                        }
                    },
                    user.member == null ? this::recordToken : null);
        }

        /** The change ends the request's own session, so only a repetition with the new token gets the outcome. */
        private JsonNode replaceOwnToken(ApiClient client, String path, Object body, String token) throws IOException {
            IOException failure;
            try {
                return requestChange(client, "PUT", path, body);
            } catch (IOException error) {
                failure = error;
            } catch (InvalidInputException refusal) {
                failure = new IOException(refusal.getMessage(), refusal);
            }
            for (long startNs = System.nanoTime(); System.nanoTime() - startNs < NEW_TOKEN_TIMEOUT.toNanos(); ) {
                try {
                    return Repetitions.removeRepetition(requestChange(client.withToken(token), "PUT", path, body));
                } catch (InvalidTokenException | IOException notYetValid) {
                    LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
                }
            }
            throw failure;
        }

        /** Keeps {@code --data} working. The node's file lets a restored backup import the new token. */
        private void recordToken(Path dataDirectory, String token) throws IOException {
            Path userFile = dataDirectory.resolve(ClusterFiles.USER_CREDENTIALS_FILE);
            UserCredentials credentials = UserCredentials.read(userFile);
            for (UserRole role : List.of(UserRole.OPERATOR, UserRole.READ_ONLY)) {
                if (credentials.getTokens(role).containsKey(user.name)) {
                    credentials.withToken(new Principal(user.name, role), token).write(userFile);
                    Path nodeFile =
                            ClusterDirectory.open(dataDirectory).topology().nodeCredentialsFile();
                    if (Files.exists(nodeFile)) {
                        NodeCredentials.read(nodeFile)
                                .withReplacedHash(user.name, Tokens.hashToken(token))
                                .write(nodeFile);
                    }
                    return;
                }
            }
        }
    }

    @Command(name = "remove-user", description = "Remove a user, and end its sessions. Its orders stay.")
    public static final class RemoveUser extends ChangeCommand {
        @Mixin
        UserSelection user;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            user.resolveMember(client);
            sendChange(client, "DELETE", user.formatUserPath(), Map.of());
        }
    }

    @Command(name = "users", description = "List users with their roles and accounts.")
    public static final class ListUsers extends ApiCommand {
        private static final int MAX_PRINTED_ACCOUNT_COUNT = 8;

        @Parameters(
                index = "0",
                arity = "0..1",
                paramLabel = "MEMBER",
                description = "Only this member's. Default: your own member's, or for a user of the exchange all")
        @Nullable
        String member;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            printRows(
                    client.readRows(UserSelection.formatListPath(client.findMember(member)), Integer.MAX_VALUE),
                    new Table()
                            .addComputed("member", row -> row.path("member").stringValue(""))
                            .addText("name", "role")
                            .addComputed("token", row -> row.get("has_token").asBoolean() ? "valid" : "revoked")
                            .addComputed("accounts", ListUsers::formatAccounts));
        }

        private static String formatAccounts(JsonNode user) {
            JsonNode accounts = user.get("accounts");
            int omittedCount = accounts.size() - MAX_PRINTED_ACCOUNT_COUNT;
            return accounts.isNull()
                    ? "(all)"
                    : accounts.valueStream()
                                    .limit(MAX_PRINTED_ACCOUNT_COUNT)
                                    .map(JsonNode::asString)
                                    .collect(Collectors.joining(","))
                            + (omittedCount > 0 ? " and " + omittedCount + " more (see --json)" : "");
        }
    }

    private static AccessRole parseRole(String text) {
        return Stream.of(AccessRole.values())
                .filter(role -> role != AccessRole.MEMBER && Codes.getCode(role).equals(text))
                .findAny()
                .orElseThrow(() -> new InvalidInputException("--role " + Decimals.quote(text)
                        + " must be trader, risk, viewer, operator, read_only or price_feed"));
    }

    /** Keeps empty names, so that an empty argument is refused and never stands for all accounts. */
    private static @Nullable List<String> splitAccounts(@Nullable List<String> arguments) {
        return arguments == null
                ? null
                : arguments.stream()
                        .flatMap(argument -> Stream.of(argument.split(",", -1)))
                        .toList();
    }
}
