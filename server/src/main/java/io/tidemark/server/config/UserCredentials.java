package io.tidemark.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.UserRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The users' tokens in clear text, for the operator to distribute and for the command line to use. Immutable. */
public final class UserCredentials {
    private final Map<Principal, String> tokens;

    private UserCredentials(Map<Principal, String> tokens) {
        this.tokens = tokens;
    }

    /** Creates tokens for the operator {@code admin}, the read-only user {@code monitor} and each member. */
    public static UserCredentials generate(List<String> memberNames) {
        Map<Principal, String> tokens = new LinkedHashMap<>();
        tokens.put(new Principal("admin", UserRole.OPERATOR), Tokens.generateToken());
        tokens.put(new Principal("monitor", UserRole.READ_ONLY), Tokens.generateToken());
        memberNames.forEach(name -> tokens.put(new Principal(name, UserRole.MEMBER), Tokens.generateToken()));
        return new UserCredentials(tokens);
    }

    public static UserCredentials read(Path file) {
        TomlTable root = TomlTable.read(file, CredentialTables.VERSION);
        root.checkKeys("version", "operator", "read_only", "member");
        return new UserCredentials(CredentialTables.readTables(root));
    }

    public void write(Path file) throws IOException {
        String text = "# Tidemark user tokens. Give each user its own token only. No node needs this file.\n"
                + "version = " + CredentialTables.VERSION + "\n" + CredentialTables.formatTables(tokens);
        ClusterFiles.writeSecretFile(file, text.getBytes(UTF_8));
    }

    /** Returns a copy in which {@code user} has {@code token}. */
    public UserCredentials withToken(Principal user, String token) {
        Map<Principal, String> copy = new LinkedHashMap<>(tokens);
        copy.put(user, token);
        return new UserCredentials(copy);
    }

    /** Returns the tokens of {@code role} by user name, in file order. */
    public Map<String, String> getTokens(UserRole role) {
        Map<String, String> tokensByName = new LinkedHashMap<>();
        tokens.forEach((user, token) -> {
            if (user.role() == role) {
                tokensByName.put(user.name(), token);
            }
        });
        return tokensByName;
    }

    public String getFirstToken(UserRole role) {
        return getTokens(role).values().stream()
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "the credentials file has no token in its [" + Codes.getCode(role) + "] table"));
    }

    Map<String, Principal> indexUsersByTokenHash() {
        Map<String, Principal> users = new LinkedHashMap<>();
        tokens.forEach((user, token) -> users.put(Tokens.hashToken(token), user));
        return users;
    }
}
