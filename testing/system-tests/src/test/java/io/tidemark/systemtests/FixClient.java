package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.ClusterFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import quickfix.ApplicationAdapter;
import quickfix.CompositeLogFactory;
import quickfix.DefaultMessageFactory;
import quickfix.LogFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.MsgType;
import quickfix.field.OnBehalfOfCompID;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SenderSubID;
import quickfix.field.TransactTime;

/**
 * A stock QuickFIX/J initiator, configured as {@code docs/fix.md} says. It validates every message against the FIX 4.4
 * dictionary, and a message that it rejects fails the test. Fields are written as {@code tag=value|tag=value}.
 */
public final class FixClient implements AutoCloseable {
    public static final String CANCEL_ON_DISCONNECT = "8013=Y";
    public static final String DROP_COPY = "9406=Y";

    private final BlockingQueue<Message> received = new LinkedBlockingQueue<>();
    private final Queue<Message> sentRejects = new ConcurrentLinkedQueue<>();
    private final SocketInitiator initiator;
    private final Session session;
    private volatile boolean hasReceivedLogon;

    private FixClient(SessionSettings settings, SessionID sessionId) throws Exception {
        initiator = new SocketInitiator(
                new Recorder(),
                new MemoryStoreFactory(),
                settings,
                new CompositeLogFactory(new LogFactory[0]),
                new DefaultMessageFactory());
        initiator.start();
        session = Session.lookupSession(sessionId);
    }

    /**
     * Logs on and waits for the response. {@code senderCompId} must be unique among the open clients of this JVM. A
     * {@code 141=Y} in {@code logonFields} resets the sequences once, and later connections continue them. A {@code member} that
     * the credentials file lacks is taken as a token.
     */
    public static FixClient logOn(
            TestCluster cluster, int gateway, String member, String senderCompId, String... logonFields)
            throws Exception {
        return logOn(cluster, listAddresses(cluster, gateway), member, senderCompId, logonFields);
    }

    static FixClient logOn(
            TestCluster cluster, List<Endpoint> addresses, String member, String senderCompId, String... logonFields)
            throws Exception {
        var sessionId = new SessionID("FIX.4.4", senderCompId, "TIDEMARK");
        String defaults = "[DEFAULT]\n" + formatConnectionSettings(addresses);
        var settings = new SessionSettings(new ByteArrayInputStream(defaults.getBytes(StandardCharsets.US_ASCII)));
        settings.setString(sessionId, "NonStopSession", "Y");
        settings.setString(sessionId, "DataDictionary", "FIX44.xml");
        settings.setString(
                sessionId,
                "LogonTag",
                "554="
                        + cluster.getDirectory()
                                .readCredentials()
                                .getTokens(UserRole.MEMBER)
                                .getOrDefault(member, member));
        for (int index = 0; index < logonFields.length; index++) {
            settings.setString(sessionId, "LogonTag" + (index + 1), logonFields[index]);
        }
        configureTls(cluster, settings, sessionId);
        var client = new FixClient(settings, sessionId);
        client.reconnect();
        return client;
    }

    static List<Endpoint> listAddresses(TestCluster cluster, int gateway) {
        return IntStream.range(0, ReplicaIds.REPLICA_COUNT)
                .mapToObj(replica -> cluster.getDirectory()
                        .topology()
                        .nodes()
                        .get(ReplicaIds.getNode(gateway, replica))
                        .fixAddress())
                .toList();
    }

    /** Returns the settings that QuickFIX/J and QuickFIX C++ share. */
    static String formatConnectionSettings(List<Endpoint> addresses) {
        var settings = new StringBuilder("""
                ConnectionType=initiator
                HeartBtInt=1
                ReconnectInterval=1
                LogonTimeout=1
                """);
        for (int index = 0; index < addresses.size(); index++) {
            Endpoint address = addresses.get(index);
            String suffix = index == 0 ? "" : Integer.toString(index);
            settings.append("SocketConnectHost%s=%s\nSocketConnectPort%s=%d\n"
                    .formatted(suffix, address.host(), suffix, address.port()));
        }
        return settings.toString();
    }

    /** Adds {@code TransactTime}. While the client is disconnected, the message waits for the next resend. */
    public void sendMessage(String type, String fields) {
        Message message = new Message();
        message.getHeader().setString(MsgType.FIELD, type);
        message.setField(new TransactTime());
        for (String field : fields.split("\\|", -1)) {
            String[] tagAndValue = field.split("=", 2);
            int tag = Integer.parseInt(tagAndValue[0]);
            boolean isHeaderField = tag == OnBehalfOfCompID.FIELD || tag == SenderSubID.FIELD;
            (isHeaderField ? message.getHeader() : message).setString(tag, tagAndValue[1]);
        }
        session.send(message);
    }

    /** Waits for the next application message or Reject. */
    public Message takeMessage() throws InterruptedException {
        Message message = received.poll(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        verifyNoRejectWasSent();
        assertThat(message).as("next message of %s", session.getSessionID()).isNotNull();
        return message;
    }

    /** Waits for the next message, and checks that it has {@code fields}. */
    public Message expectMessage(String fields) throws InterruptedException {
        Message message = takeMessage();
        assertThat(message.toString().split("\1")).contains(fields.split("\\|"));
        return message;
    }

    /** Closes the socket without a Logout, and stays away until {@link #reconnect}. */
    public void dropConnection() throws IOException {
        session.logout();
        session.disconnect("dropped by the test", /* logError= */ false);
    }

    public void reconnect() throws Exception {
        session.logon();
        TestCluster.waitUntil(session.getSessionID() + " is logged on", session::isLoggedOn);
    }

    @Override
    public void close() {
        initiator.stop(/* forceDisconnect= */ true);
        verifyNoRejectWasSent();
    }

    /** If the cluster uses TLS, converts its certificate authority to the trust store that QuickFIX/J needs. */
    private static void configureTls(TestCluster cluster, SessionSettings settings, SessionID sessionId)
            throws Exception {
        Path authorityFile =
                ClusterFiles.getAuthorityFile(cluster.getDirectory().path().resolve(ClusterFiles.TLS_DIRECTORY));
        if (!Files.exists(authorityFile)) {
            return;
        }
        String password = "public";
        Path storeFile = authorityFile.resolveSibling(sessionId.getSenderCompID() + ".jks");
        var store = KeyStore.getInstance("JKS");
        store.load(null, null);
        try (InputStream input = Files.newInputStream(authorityFile);
                OutputStream output = Files.newOutputStream(storeFile)) {
            store.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(input));
            store.store(output, password.toCharArray());
        }
        settings.setString(sessionId, "SocketUseSSL", "Y");
        for (String key : List.of("SocketTrustStore", "SocketKeyStore")) {
            settings.setString(sessionId, key, storeFile.toString());
            settings.setString(sessionId, key + "Password", password);
        }
    }

    private void verifyNoRejectWasSent() {
        assertThat(sentRejects).as("rejects that QuickFIX/J sent").isEmpty();
    }

    private final class Recorder extends ApplicationAdapter {
        @Override
        public void fromApp(Message message, SessionID sessionId) {
            received.add(message);
        }

        @Override
        public void fromAdmin(Message message, SessionID sessionId) {
            if (hasType(message, MsgType.LOGON)) {
                hasReceivedLogon = true;
            } else if (hasType(message, MsgType.REJECT)) {
                received.add(message);
            }
        }

        @Override
        public void toAdmin(Message message, SessionID sessionId) {
            if (hasType(message, MsgType.LOGON) && hasReceivedLogon) {
                message.removeField(ResetSeqNumFlag.FIELD);
            } else if (hasType(message, MsgType.REJECT)) {
                sentRejects.add(message);
            }
        }

        private static boolean hasType(Message message, String type) {
            return message.getHeader()
                    .getOptionalString(MsgType.FIELD)
                    .orElseThrow()
                    .equals(type);
        }
    }
}
