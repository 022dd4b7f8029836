package io.tidemark.cli.desk.user;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.api.ChangeRoutes;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.UserCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sets a member's own token. */
public abstract class MemberTokenCommand extends TokenCommand {
    @Parameters(index = "0", paramLabel = "MEMBER", description = "The member's name.")
    String member;

    @Option(
            names = "--token-output",
            required = true,
            paramLabel = "FILE",
            description = "A new file for the member's token, created with mode 0600.")
    Path tokenFile;

    @Command(name = "add-member", description = "Add a member without funds or accounts.")
    public static final class AddMember extends MemberTokenCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendToken(client, "POST", "/members", hash -> new ChangeRoutes.MemberBody(member, hash));
        }
    }

    @Command(name = "replace-token", description = "Replace a member's own token.")
    public static final class ReplaceToken extends MemberTokenCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendToken(client, "PUT", formatPath("members", member, "token"), ChangeRoutes.TokenBody::new);
        }
    }

    final void sendToken(ApiClient client, String method, String path, Function<String, Object> bodyOfHash)
            throws IOException {
        issueToken(
                client,
                tokenFile,
                token -> sendChange(client, method, path, bodyOfHash.apply(Tokens.hashToken(token))),
                (dataDirectory, token) -> {
                    Path file = dataDirectory.resolve(ClusterFiles.USER_CREDENTIALS_FILE);
                    UserCredentials.read(file)
                            .withToken(new Principal(member, UserRole.MEMBER), token)
                            .write(file);
                });
    }
}
