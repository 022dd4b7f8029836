package io.tidemark.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Member;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;

/** The names of the files in a cluster's directory, and their generation. */
public final class ClusterFiles {
    public static final String TOPOLOGY_FILE = "cluster.toml";

    /** The users' tokens. No node reads it. */
    public static final String USER_CREDENTIALS_FILE = "credentials.toml";

    public static final String NODE_CREDENTIALS_FILE = "node-credentials.toml";
    public static final String EXCHANGE_FILE = "exchange.bin";
    public static final String DATA_DIRECTORY = "nodes";
    public static final String TLS_DIRECTORY = "tls";

    private ClusterFiles() {}

    /**
     * Writes the opening data, the credentials, any certificates and the topology of a new cluster. The topology file is written last, so it marks a complete directory.
     */
    public static Topology generate(Path directory, ClusterPlan plan, Exchange exchange) throws IOException {
        Path topologyFile = directory.resolve(TOPOLOGY_FILE);
        if (Files.exists(topologyFile)) {
            throw new InvalidInputException(topologyFile + " already exists; choose another directory");
        }
        String topology = plan.formatTopology(new SecureRandom().nextLong());
        Files.createDirectories(directory);
        exchange.writeBinaryFile(directory.resolve(EXCHANGE_FILE));
        List<String> memberNames =
                exchange.referenceData().getMembers().stream().map(Member::name).toList();
        UserCredentials credentials = UserCredentials.generate(memberNames);
        credentials.write(directory.resolve(USER_CREDENTIALS_FILE));
        NodeCredentials.generate(credentials).write(directory.resolve(NODE_CREDENTIALS_FILE));
        if (plan.usesTls()) {
            Certificates.generate(directory.resolve(TLS_DIRECTORY), plan.hosts());
        }
        writePublicFile(topologyFile, topology);
        return Topology.read(topologyFile);
    }

    public static Path getAuthorityFile(Path tlsDirectory) {
        return tlsDirectory.resolve("ca.pem");
    }

    public static Path getKeyStoreFile(Path tlsDirectory, String host) {
        return tlsDirectory.resolve(host + ".p12");
    }

    public static void writePublicFile(Path file, String content) throws IOException {
        replaceFile(file, content.getBytes(UTF_8), "rw-r--r--");
    }

    /** Writes a file that has mode 0600 from its creation on. */
    public static void writeSecretFile(Path file, byte[] content) throws IOException {
        replaceFile(file, content, "rw-------");
    }

    private static void replaceFile(Path file, byte[] content, String mode) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        Files.createFile(temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
        try {
            Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        } catch (IOException e) {
            throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent(), StandardOpenOption.READ)) {
            directory.force(true);
        }
    }
}
