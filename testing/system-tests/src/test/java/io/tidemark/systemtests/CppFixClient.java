package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.UserRole;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A process of {@code quickfix-initiator.cpp}: QuickFIX C++, configured as {@code docs/fix.md} says. */
final class CppFixClient implements AutoCloseable {
    private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    private final Process process;

    /** A session whose sequence numbers and messages are stored in {@code storeDirectory}. */
    record Session(Path program, TestCluster cluster, String member, Path storeDirectory) {
        /** {@code logonFields} may replace the member's token. */
        CppFixClient startClient(String logonFields) throws IOException {
            return startClient(logonFields, FixClient.listAddresses(cluster, 0), "");
        }

        CppFixClient startClient(String logonFields, List<Endpoint> addresses, String extraSettings)
                throws IOException {
            Path settingsFile = Files.createDirectories(storeDirectory).resolve("settings.ini");
            Files.writeString(settingsFile, """
                    [DEFAULT]
                    %s%s
                    StartTime=00:00:00
                    EndTime=00:00:00
                    FileStorePath=%s
                    DataDictionary=%s
                    [SESSION]
                    BeginString=FIX.4.4
                    SenderCompID=CPP
                    TargetCompID=TIDEMARK
                    """.formatted(
                            FixClient.formatConnectionSettings(addresses),
                            extraSettings,
                            storeDirectory,
                            program.resolveSibling("FIX44.xml")));
            String token = cluster.getDirectory()
                    .readCredentials()
                    .getTokens(UserRole.MEMBER)
                    .get(member);
            return new CppFixClient(program.toString(), settingsFile.toString(), "554=" + token + "|" + logonFields);
        }

        /** QuickFIX stores a message's sequence number only after it has passed the message to the application. */
        void awaitStoredSeqNum(String message) throws Exception {
            long seqNum = Long.parseLong(message.replaceFirst(".*\\|34=([0-9]+)\\|.*", "$1"));
            TestCluster.waitUntil("QuickFIX has stored sequence number " + seqNum, () -> readExpectedSeqNum() > seqNum);
        }

        long readExpectedSeqNum() throws IOException {
            Path file = storeDirectory.resolve("FIX.4.4-CPP-TIDEMARK.seqnums");
            return Long.parseLong(Files.readString(file).replaceFirst(".* : ", ""));
        }
    }

    private CppFixClient(String... command) throws IOException {
        process = new ProcessBuilder(command).redirectErrorStream(true).start();
        new Thread(() -> process.inputReader(US_ASCII).lines().forEach(lines::add)).start();
    }

    /** Returns the path of the program, beside which is the FIX 4.4 dictionary of QuickFIX/J. */
    static Path compileProgram(Path directory) throws Exception {
        for (String name : List.of("quickfix-initiator.cpp", "FIX44.xml")) {
            try (InputStream resource = CppFixClient.class.getResourceAsStream("/" + name)) {
                Files.copy(resource, directory.resolve(name));
            }
        }
        Process compiler = new ProcessBuilder(
                        "g++",
                        "-std=c++14",
                        "-w",
                        "quickfix-initiator.cpp",
                        "-o",
                        "initiator",
                        "-lquickfix",
                        "-pthread")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(compiler.getInputStream().readAllBytes(), US_ASCII);
        assertThat(compiler.waitFor())
                .as("exit code of g++, which needs libquickfix-dev: %s", output)
                .isZero();
        return directory.resolve("initiator");
    }

    ProcessHandle getProcess() {
        return process.toHandle();
    }

    void sendMessage(String fields) throws IOException {
        process.outputWriter(US_ASCII).append(fields).append('\n').flush();
    }

    /** Waits for the next application message or Reject, and checks that it has {@code fields}. */
    String expectMessage(String fields) throws InterruptedException {
        String line = takeLine();
        while (line.equals("logon")) {
            line = takeLine();
        }
        assertThat(line.split("\\|")).contains(fields.split("\\|"));
        return line;
    }

    CppFixClient awaitLogon() throws InterruptedException {
        assertThat(takeLine()).isEqualTo("logon");
        return this;
    }

    void logOut() throws Exception {
        process.getOutputStream().close();
        TestCluster.waitUntil("QuickFIX has logged out", () -> !process.isAlive());
    }

    @Override
    public void close() {
        getProcess().destroyForcibly();
        process.onExit().join();
    }

    private String takeLine() throws InterruptedException {
        String line = lines.poll(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(line).as("next output of QuickFIX").isNotNull();
        return line;
    }
}
