package io.tidemark.cli.desk.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.cli.desk.api.ApiAccess;
import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.cli.desk.api.InvalidTokenException;
import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.server.config.ClusterFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Gives a member or a user a new token. It is generated here, and only its hash is sent. */
abstract class TokenCommand extends ChangeCommand {
    @FunctionalInterface
    interface TokenChange {
        void sendToken(String token) throws IOException;
    }

    @FunctionalInterface
    interface TokenRecorder {
        void recordToken(Path dataDirectory, String token) throws IOException;
    }

    /** The file is written first and is kept if the outcome is unknown, so that a token in force is never lost.
     * With {@code --data}, {@code recorder} then updates the credentials files. */
    final void issueToken(ApiClient client, Path tokenFile, TokenChange change, @Nullable TokenRecorder recorder)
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
            change.sendToken(token);
        } catch (InvalidInputException | CommandFailedException rejection) {
            if (!isRepetition) {
                Files.delete(tokenFile);
            }
            throw rejection;
        }
        if (recorder != null && access.dataDirectory != null && (!isRepetition || isInForce(client, token))) {
            recordToken(access.dataDirectory, recorder, token);
        }
    }

    /** A later command may have replaced the token of one that is repeated. */
    private boolean isInForce(ApiClient client, String token) throws IOException {
        try {
            client.withToken(token).readJson("/user");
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

    /** Concurrent commands take turns. The lock has a file of its own, because each write replaces a credentials file. */
    private static synchronized void recordToken(Path dataDirectory, TokenRecorder recorder, String token)
            throws IOException {
        try (var lockFile = FileChannel.open(dataDirectory.resolve(".credentials.lock"), CREATE, WRITE)) {
            lockFile.lock();
            recorder.recordToken(dataDirectory, token);
        }
    }
}
