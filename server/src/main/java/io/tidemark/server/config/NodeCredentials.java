package io.tidemark.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.admin.TokenRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a node authenticates with: the secret that all nodes share, and the hashes of the users' tokens. Immutable. */
public final class NodeCredentials {
    private static final int MIN_SECRET_LENGTH = 32;

    private final String peerSecret;
    private final Map<String, Principal> usersByTokenHash;

    private NodeCredentials(String peerSecret, Map<String, Principal> usersByTokenHash) {
        this.peerSecret = peerSecret;
        this.usersByTokenHash = usersByTokenHash;
    }

    /** Hashes the tokens of {@code users}, and creates a new peer secret. */
    public static NodeCredentials generate(UserCredentials users) {
        return new NodeCredentials(Tokens.generateToken(), users.indexUsersByTokenHash());
    }

    /** Reads {@code file}, and refuses one that every user of the machine can access. */
    public static NodeCredentials read(Path file) throws IOException {
        TomlTable root = TomlTable.read(file, CredentialTables.VERSION);
        if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("---")) {
            throw root.createError("the file is accessible to all users; restrict it with chmod 600");
        }
        root.checkKeys("version", "peer_secret", "operator", "read_only", "member");
        String peerSecret = root.getString("peer_secret");
        if (peerSecret.length() < MIN_SECRET_LENGTH) {
            throw root.createError("peer_secret must have at least " + MIN_SECRET_LENGTH + " characters");
        }
        Map<String, Principal> users = new LinkedHashMap<>();
        CredentialTables.readTables(root).forEach((user, hash) -> {
            if (!hash.matches("[0-9a-f]{64}")) {
                throw root.createError("the token hash of " + user + " must be 64 lower-case hexadecimal digits");
            }
            if (hash.equals(TokenRegistry.EMPTY_TOKEN_HASH)) {
                throw root.createError("the token hash of " + user + " is the hash of an empty token");
            }
            Principal previous = users.put(hash, user);
            if (previous != null) {
                throw root.createError(previous + " and " + user + " have the same token hash");
            }
        });
        return new NodeCredentials(peerSecret, users);
    }

    public void write(Path file) throws IOException {
        Map<Principal, String> hashes = new LinkedHashMap<>();
        usersByTokenHash.forEach((hash, user) -> hashes.put(user, hash));
        String text =
                "# Tidemark node credentials: the nodes' shared secret, and the SHA-256 hash of each user token.\n"
                        + "version = " + CredentialTables.VERSION + "\npeer_secret = "
                        + TomlTable.quoteString(peerSecret) + "\n"
                        + CredentialTables.formatTables(hashes);
        ClusterFiles.writeSecretFile(file, text.getBytes(UTF_8));
    }

    public byte[] getPeerSecret() {
        return peerSecret.getBytes(UTF_8);
    }

    /** Returns the secret that a node's HTTP API adds to a user's token. It grants no access, and reveals nothing about the peer secret. */
    public String getApiMarker() {
        return Tokens.hashToken("api session of " + peerSecret);
    }

    public Set<String> getTokenHashes() {
        return Collections.unmodifiableSet(usersByTokenHash.keySet());
    }

    /** The time that this lookup takes depends on the hash only, so it reveals nothing about a token. */
    public @Nullable Principal findUser(String tokenHash) {
        return usersByTokenHash.get(tokenHash);
    }
}
