package io.tidemark.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.UserRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a node authenticates with: the secret that all nodes share, and the token hashes of the users that a cluster starts with. Immutable. */
public final class NodeCredentials {
    private static final int MIN_SECRET_LENGTH = 32;

    private final String peerSecret;
    private final int revision;
    private final Map<String, Principal> usersByTokenHash;

    private NodeCredentials(String peerSecret, int revision, Map<String, Principal> usersByTokenHash) {
        this.revision = revision;
        this.peerSecret = peerSecret;
        this.usersByTokenHash = usersByTokenHash;
    }

    /** Hashes the tokens of {@code users}, and creates a new peer secret. */
    public static NodeCredentials generate(UserCredentials users) {
        return new NodeCredentials(Tokens.generateToken(), /* revision= */ 0, users.indexUsersByTokenHash());
    }

    /** Reads {@code file}, and refuses one that every user of the machine can access. */
    public static NodeCredentials read(Path file) throws IOException {
        TomlTable root = TomlTable.read(file, CredentialTables.VERSION);
        if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("---")) {
            throw root.createError("the file is accessible to all users; restrict it with chmod 600");
        }
        root.checkKeys("version", "peer_secret", "revision", "operator", "read_only", "member");
        String peerSecret = root.getString("peer_secret");
        if (peerSecret.length() < MIN_SECRET_LENGTH) {
            throw root.createError("peer_secret must have at least " + MIN_SECRET_LENGTH + " characters");
        }
        Map<String, Principal> users = new LinkedHashMap<>();
        CredentialTables.readTables(root).forEach((user, hash) -> {
            if (!hash.matches("[0-9a-f]{64}")) {
                throw root.createError("the token hash of " + user + " must be 64 lower-case hexadecimal digits");
            }
            if (hash.equals(Tokens.EMPTY_TOKEN_HASH)) {
                throw root.createError("the token hash of " + user + " is the hash of an empty token");
            }
            Principal previous = users.put(hash, user);
            if (previous != null) {
                throw root.createError(previous + " and " + user + " have the same token hash");
            }
        });
        int revision = root.hasKey("revision") ? root.getInt("revision") : 0;
        if (revision < 0) {
            throw root.createError("revision must not be negative");
        }
        return new NodeCredentials(peerSecret, revision, users);
    }

    /** Returns the next revision, in which the operator or read-only user {@code name} has {@code tokenHash}, if the file lists it. */
    public NodeCredentials withReplacedHash(String name, String tokenHash) {
        Map<String, Principal> users = new LinkedHashMap<>();
        usersByTokenHash.forEach((hash, user) ->
                users.put(user.role() != UserRole.MEMBER && getStoredName(user).equals(name) ? tokenHash : hash, user));
        return new NodeCredentials(peerSecret, revision + 1, users);
    }

    public void write(Path file) throws IOException {
        Map<Principal, String> hashes = new LinkedHashMap<>();
        usersByTokenHash.forEach((hash, user) -> hashes.put(user, hash));
        String text =
                "# Tidemark node credentials: the nodes' shared secret, and the SHA-256 hash of each first user's token.\n"
                        + "# Users are imported once for each revision. Removing a line revokes nothing: use 'tidemark desk remove-user'.\n"
                        + "version = " + CredentialTables.VERSION + "\npeer_secret = "
                        + TomlTable.quoteString(peerSecret) + "\n" + "revision = " + revision + "\n"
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

    /** Returns the key of the receipts of archived trades, which reveals nothing about the peer secret. */
    public String getReceiptKey() {
        return Tokens.hashToken("trade receipts of " + peerSecret);
    }

    /** Returns the number that must exceed that of all earlier imports for a cluster to import this file's users. */
    public int getRevision() {
        return revision;
    }

    public List<Command.FileUser> listUsers() {
        return usersByTokenHash.keySet().stream().map(this::findUser).toList();
    }

    /** The time that this lookup takes depends on the hash only, so it reveals nothing about a token. */
    public Command.@Nullable FileUser findUser(String tokenHash) {
        Principal user = usersByTokenHash.get(tokenHash);
        return user == null
                ? null
                : new Command.FileUser(
                        getStoredName(user), AccessRole.valueOf(user.role().name()), tokenHash);
    }

    /** The file's tables may share a name, but the exchange's users may not. */
    private String getStoredName(Principal user) {
        boolean isTaken = user.role() == UserRole.READ_ONLY
                && usersByTokenHash.containsValue(new Principal(user.name(), UserRole.OPERATOR));
        return isTaken ? user.name() + ".read_only" : user.name();
    }
}
