package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.net.Endpoint;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.Topology;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.MsgType;
import quickfix.field.SecondaryExecID;

/** Each test trades a contract of its own, so that the tests can share one cluster. */
class FixTest {
    private static final int TLS_ALERT_TYPE = 21;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        ReferenceDataBuilder builder = ReferenceData.builder().addProduct("INDEX", "0.1", "0", 1_000_000, 1_000_000);
        for (String name : List.of("ALPHA", "BETA", "GAMMA", "DELTA")) {
            builder.addContract(name + "H7", "INDEX", 0, "1", "0.25", "100", "50", "150", "0", 1)
                    .addMember(name, "1000000")
                    .addAccount(name + "1", name, 0, "");
        }
        cluster = TestCluster.start(directory, new Exchange(builder.build()), "--shards", "1", "--tls");
    }

    @AfterAll
    static void auditAndStopCluster() {
        try (TestCluster closingCluster = cluster) {
            closingCluster.runCommand("audit").assertSuccess();
        }
    }

    @Test
    void orderIsReplacedFilledQueriedAndCancelled() throws Exception {
        try (FixClient buyer = FixClient.logOn(cluster, 0, "ALPHA", "BUYER");
                FixClient seller = FixClient.logOn(cluster, 0, "BETA", "SELLER")) {
            buyer.sendMessage(MsgType.ORDER_SINGLE, "11=a|1=ALPHA1|55=ALPHAH7|54=1|40=2|38=5|44=99.75");
            buyer.expectMessage("35=8|11=a|150=0|39=0|151=5|77=O");
            buyer.sendMessage(MsgType.ORDER_CANCEL_REPLACE_REQUEST, "11=b|41=a|55=ALPHAH7|54=1|40=2|38=6|44=100.25");
            buyer.expectMessage("11=b|41=a|150=5|38=6|44=100.25");

            seller.sendMessage(MsgType.ORDER_SINGLE, "11=a|1=BETA1|55=ALPHAH7|54=2|40=1|38=2");
            seller.expectMessage("150=0|40=1");
            String tradeId = seller.expectMessage("150=F|39=2|32=2|31=100.25").getString(SecondaryExecID.FIELD);
            buyer.expectMessage("11=b|150=F|39=1|14=2|151=4|6=100.25|527=" + tradeId);

            buyer.sendMessage(MsgType.ORDER_STATUS_REQUEST, "11=b|55=ALPHAH7|54=1|790=query");
            buyer.expectMessage("150=I|39=1|14=2|790=query");
            buyer.sendMessage(MsgType.ORDER_CANCEL_REQUEST, "11=c|41=b|55=ALPHAH7|54=1|38=6");
            buyer.expectMessage("11=c|41=b|150=4|39=4|151=0");

            buyer.sendMessage(MsgType.ORDER_SINGLE, "11=d|1=ALPHA1|55=ALPHAH7|54=2|40=2|38=2|44=110");
            buyer.expectMessage("11=d|150=0|77=C");
            buyer.sendMessage(MsgType.ORDER_MASS_CANCEL_REQUEST, "11=e|530=1|55=ALPHAH7");
            buyer.expectMessage("11=d|150=4");
            buyer.expectMessage("35=r|11=e|531=1");
        }
    }

    @Test
    void everyKindOfRejectPassesTheDictionary() throws Exception {
        try (FixClient client = FixClient.logOn(cluster, 0, "BETA", "REJECTED")) {
            client.sendMessage(MsgType.ORDER_SINGLE, "11=a|1=BETA1|55=BETAH7|54=1|40=2|38=100001|44=100");
            client.expectMessage("150=8|39=8|103=3|58=insufficient_funds");
            client.sendMessage(MsgType.ORDER_SINGLE, "11=a|1=BETA1|55=BETAH7|54=1|40=1|38=1");
            client.expectMessage("103=6|58=duplicate_order_id");
            client.sendMessage(MsgType.ORDER_SINGLE, "11=b|1=ALPHA1|55=BETAH7|54=1|40=1|38=1");
            client.expectMessage("103=15|58=unknown_account");
            client.sendMessage(MsgType.ORDER_SINGLE, "11=c|1=BETA1|55=BETAH7|54=1|40=1|38=0");
            client.expectMessage("103=13|58=invalid_quantity");
            client.sendMessage(MsgType.ORDER_SINGLE, "11=d|1=BETA1|55=BETAH7|54=1|40=2|38=1|44=100.1");
            client.expectMessage("103=99|58=invalid_price");
            client.sendMessage(MsgType.ORDER_SINGLE, "11=e|1=BETA1|55=BETAH7|54=1|40=2|38=many|44=100");
            client.expectMessage("35=3|371=38|373=6");
            client.sendMessage(MsgType.ORDER_CANCEL_REQUEST, "11=f|41=unknown|55=BETAH7|54=1|38=1");
            client.expectMessage("35=9|102=1");
            client.sendMessage(MsgType.ORDER_STATUS_REQUEST, "11=unknown|55=BETAH7|54=1");
            client.expectMessage("150=I|39=8|103=5");
            client.sendMessage(MsgType.ORDER_MASS_CANCEL_REQUEST, "11=g|530=1|55=UNKNOWN");
            client.expectMessage("35=r|531=0|532=1");
            client.sendMessage(MsgType.QUOTE_REQUEST, "131=h");
            client.expectMessage("35=j|380=3");

            client.sendMessage(MsgType.ORDER_SINGLE, "11=i|1=BETA1|55=BETAH7|54=1|40=2|38=1|44=100");
            client.expectMessage("150=0");
            client.sendMessage(MsgType.ORDER_CANCEL_REPLACE_REQUEST, "11=j|41=i|55=BETAH7|54=1|40=2|38=1|44=151");
            client.expectMessage("35=9|434=2|102=99|58=price_limit");
        }
    }

    @Test
    void stockDictionaryAcceptsTheRoutingFieldsOfAReport() throws Exception {
        try (FixClient client = FixClient.logOn(cluster, 0, "BETA", "BROKER")) {
            client.sendMessage(MsgType.ORDER_SINGLE, "115=FUND1|50=ANN|11=a|1=BETA1|55=BETAH7|54=1|40=2|38=1|44=60");

            client.expectMessage("150=0|128=FUND1|57=ANN");
        }
    }

    /** B527. TLS 1.2 leaves the type of a record unencrypted. */
    @Test
    void tls12ConnectionEndsWithCloseNotify() throws Exception {
        var receivedBytes = new ByteArrayOutputStream();
        try (SSLSocket socket = connectWithTls12(receivedBytes)) {
            socket.getOutputStream().write("this is not a FIX message, so the gateway closes".getBytes(US_ASCII));

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }

        ByteBuffer records = ByteBuffer.wrap(receivedBytes.toByteArray());
        int lastType = 0;
        while (records.hasRemaining()) {
            lastType = records.get();
            records.getShort();
            int length = records.getShort();
            records.position(records.position() + length);
        }
        assertThat(lastType).isEqualTo(TLS_ALERT_TYPE);
    }

    @Test
    void failedTlsHandshakeGetsAnAlert() throws Exception {
        try (SSLSocket socket = connectWithTls12(new ByteArrayOutputStream())) {
            // The node's key is not an RSA key.
            socket.setEnabledCipherSuites(new String[] {"TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256"});

            assertThatThrownBy(socket::startHandshake).hasMessageContaining("fatal alert: handshake_failure");
        }
    }

    @Test
    void tls12RenegotiationEndsTheConnection() throws Exception {
        try (SSLSocket socket = connectWithTls12(new ByteArrayOutputStream())) {
            socket.startHandshake();

            socket.startHandshake();

            assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SSLException.class);
        }
    }

    @Test
    void droppedConnectionCancelsOrdersAndTheReportsArriveByResend() throws Exception {
        try (FixClient dropCopy = FixClient.logOn(cluster, 0, "GAMMA", "WATCHER", FixClient.DROP_COPY);
                FixClient client = FixClient.logOn(cluster, 0, "GAMMA", "DROPPED", FixClient.CANCEL_ON_DISCONNECT)) {
            client.sendMessage(MsgType.ORDER_SINGLE, "11=a|1=GAMMA1|55=GAMMAH7|54=1|40=2|38=1|44=100");
            client.expectMessage("150=0");

            client.dropConnection();
            dropCopy.expectMessage("797=Y|11=a|150=0");
            String execId = dropCopy.expectMessage("150=4|58=disconnected").getString(ExecID.FIELD);
            client.reconnect();

            client.expectMessage("43=Y|11=a|150=4|17=" + execId);
        }
    }

    @Test
    void leaderKillUnderLoadNeitherLosesNorRepeatsAnOrderOrAReport() throws Exception {
        int orderCount = 3_000;
        var leader = cluster.awaitLeader("gateway-0");
        try (FixClient dropCopy = FixClient.logOn(cluster, 0, "DELTA", "COPY", FixClient.DROP_COPY);
                FixClient client = FixClient.logOn(cluster, 0, "DELTA", "SURVIVOR")) {
            client.sendMessage(MsgType.ORDER_SINGLE, "11=resting|1=DELTA1|55=DELTAH7|54=1|40=2|38=1|44=60");
            dropCopy.expectMessage("17=" + client.expectMessage("150=0").getString(ExecID.FIELD));

            for (int index = 0; index < orderCount; index++) {
                client.sendMessage(
                        MsgType.ORDER_SINGLE,
                        "11=%d|1=DELTA1|55=DELTAH7|54=%d|40=2|38=1|44=100".formatted(index, 1 + index % 2));
                LockSupport.parkNanos(200_000);
                if (index == orderCount / 2) {
                    ProcessHandle.of(leader.pid()).orElseThrow().destroyForcibly();
                }
            }

            Map<String, String> execTypesByClOrdId = new HashMap<>();
            for (int sequence = 2; sequence < 2 + 2 * orderCount; sequence++) {
                Message report = client.expectMessage("17=DELTA1:" + sequence);
                assertThat(report.getString(ExecType.FIELD))
                        .as("ExecType of %s", report)
                        .isIn("0", "F");
                String clOrdId = report.getString(ClOrdID.FIELD);
                execTypesByClOrdId.merge(clOrdId, report.getString(ExecType.FIELD), String::concat);
                dropCopy.expectMessage("17=DELTA1:" + sequence + "|11=" + clOrdId);
            }
            assertThat(execTypesByClOrdId.values()).hasSize(orderCount).containsOnly("0F");
            client.sendMessage(MsgType.ORDER_CANCEL_REQUEST, "11=cancel|41=resting|55=DELTAH7|54=1|38=1");
            client.expectMessage("150=4|41=resting");
        }
    }

    /** Copies the encrypted input to {@code receivedBytes}. */
    private static SSLSocket connectWithTls12(ByteArrayOutputStream receivedBytes) throws Exception {
        Topology topology = cluster.getDirectory().topology();
        Endpoint address =
                topology.getNode(cluster.awaitLeader("gateway-0").node()).fixAddress();
        var plainSocket = new Socket(address.host(), address.port()) {
            @Override
            public InputStream getInputStream() throws IOException {
                return new FilterInputStream(super.getInputStream()) {
                    @Override
                    public int read(byte[] bytes, int offset, int length) throws IOException {
                        int count = super.read(bytes, offset, length);
                        receivedBytes.write(bytes, offset, Math.max(0, count));
                        return count;
                    }
                };
            }
        };
        plainSocket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        var socket = (SSLSocket) topology.createClientTlsContext()
                .getSocketFactory()
                .createSocket(plainSocket, address.host(), address.port(), /* autoClose= */ true);
        socket.setEnabledProtocols(new String[] {"TLSv1.2"});
        return socket;
    }
}
