package io.tidemark.cli.desk;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.cli.desk.api.ApiAccess;
import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.cli.desk.api.InvalidTokenException;
import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.api.ChangeRoutes;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.Tokens;
import io.tidemark.server.config.UserCredentials;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives a member a new token. It is generated here, and only its hash is sent. */
abstract class TokenCommand extends ChangeCommand {
    @Parameters(index = "0", paramLabel = "MEMBER", description = "The member's name.")
    String member;

    @Option(
            names = "--token-output",
            required = true,
            paramLabel = "FILE",
            description = "A new file for the member's token, created with mode 0600.")
    Path tokenFile;

    @Command(name = "add-member", description = "Add a member without funds or accounts.")
    static final class AddMember extends TokenCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendToken(client, "POST", "/members", hash -> new ChangeRoutes.MemberBody(member, hash));
        }
    }

    @Command(name = "replace-token", description = "Replace a member's token.")
    static final class ReplaceToken extends TokenCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendToken(client, "PUT", formatPath("members", member, "token"), ChangeRoutes.TokenBody::new);
        }
    }

    /** The file is written first and is kept if the outcome is unknown, so that a token in force is never lost. */
    final void sendToken(ApiClient client, String method, String path, Function<String, Object> bodyOfHash)
            throws IOException {
        boolean isRepetition = Files.exists(tokenFile);
        if (!isRepetition) {
            ClusterFiles.writeSecretFile(tokenFile, (Tokens.generateToken() + "\n").getBytes(UTF_8));
        } else if (!spec.commandLine().getParseResult().hasMatchedOption("--key")) {
            throw new InvalidInputException("--token-output " + tokenFile + " already exists");
        }
        String token = ApiAccess.readToken(tokenFile.toString());
        if (!Tokens.hasGeneratedFormat(token)) {
            throw new InvalidInputException(
                    "--token-output " + tokenFile + " already exists, and holds no generated token");
        }
        try {
            sendChange(client, method, path, bodyOfHash.apply(Tokens.hashToken(token)));
        } catch (InvalidInputException | CommandFailedException rejection) {
            if (!isRepetition) {
                Files.delete(tokenFile);
            }
            throw rejection;
        }
        if (access.dataDirectory != null && (!isRepetition || isInForce(client, token))) {
            recordToken(
                    access.dataDirectory.resolve(ClusterFiles.USER_CREDENTIALS_FILE),
                    new Principal(member, UserRole.MEMBER),
                    token);
        }
    }

    /** A later command may have replaced the token of one that is repeated. */
    private boolean isInForce(ApiClient client, String token) throws IOException {
        try {
            client.withToken(token).readJson(formatPath("members", member));
            return true;
        } catch (InvalidTokenException refusal) {
            return false;
        } catch (CommandFailedException | IOException error) {
            throw new IOException(
                    "%s was not updated, because the check of the token failed (%s); repeat the command with --key %s"
                            .formatted(ClusterFiles.USER_CREDENTIALS_FILE, error.getMessage(), key),
                    error);
        }
    }

    /** Concurrent commands take turns. The lock has a file of its own, because each write replaces {@code credentialsFile}. */
    private static synchronized void recordToken(Path credentialsFile, Principal user, String token)
            throws IOException {
        try (var lockFile = FileChannel.open(credentialsFile.resolveSibling(".credentials.lock"), CREATE, WRITE)) {
            lockFile.lock();
            UserCredentials.read(credentialsFile).withToken(user, token).write(credentialsFile);
        }
    }
}
