package io.tidemark.gateway.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fix.session.ConnectionListener;
import io.tidemark.fix.store.MessageStore;
import io.tidemark.fix.store.StoredMessage;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.FixDisconnectEncoder;
import io.tidemark.protocol.wire.FixInputEncoder;
import io.tidemark.protocol.wire.Flag;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** A FIX connection to a {@link GatewayFixture}. Messages are written with {@code |} as the separator. */
public final class FixTestConnection implements ConnectionListener {
    final List<String> resendRanges = new ArrayList<>();
    long nextSeqNum = 1;
    String refusal;
    boolean isDetached;
    long clockOffsetSeconds;

    private final GatewayFixture fixture;
    private final int member;
    private final String senderCompId;
    private final long id;
    private MessageStore store;
    private long nextReadSeqNum;
    private final List<String> refusalMessages = new ArrayList<>();

    public FixTestConnection(GatewayFixture fixture, int member, String senderCompId) {
        this.fixture = fixture;
        this.member = member;
        this.senderCompId = senderCompId;
        id = fixture.replicas.fixConnections.size() + 1L;
        fixture.replicas.fixConnections.put(id, this);
    }

    /** Returns a new connection of the same session, which has not logged on yet. */
    FixTestConnection reconnect() {
        var next = new FixTestConnection(fixture, member, senderCompId);
        next.nextSeqNum = nextSeqNum;
        return next;
    }

    FixTestConnection sendLogon(String extraFields) {
        fixture.applyCommand(encodeInput(formatMessage("A", "98=0|108=30|" + extraFields), Flag.TRUE));
        return this;
    }

    public FixTestConnection logOn(String extraFields) {
        sendLogon(extraFields).expectMessages("35=A");
        return this;
    }

    public void sendMessage(String type, String body) {
        sendFields(formatMessage(type, body));
    }

    void sendFields(String fields) {
        fixture.applyCommand(encodeInput(fields, Flag.FALSE));
    }

    /** Sends {@code count} messages in one entry. */
    public void sendMessages(int count, String type, IntFunction<String> bodies) {
        List<byte[]> inputs = IntStream.range(0, count)
                .mapToObj(index -> encodeInput(formatMessage(type, bodies.apply(index)), Flag.FALSE))
                .toList();
        fixture.applyEntry(
                gateway -> inputs.forEach(input -> gateway.onCommand(new UnsafeBuffer(input), 0, input.length)));
    }

    /** Buys {@code MINI} for {@code ACCOUNT}. */
    public void sendOrder(String clOrdId, long quantity, String price) {
        sendMessage("D", "11=%s|1=ACCOUNT|55=MINI|54=1|40=2|38=%d|44=%s|".formatted(clOrdId, quantity, price));
    }

    /** Returns the gateway's clock plus {@code offsetSeconds}. */
    String formatTime(long offsetSeconds) {
        return DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS", Locale.ROOT)
                .withZone(ZoneOffset.UTC)
                .format(Instant.ofEpochSecond(offsetSeconds, fixture.nowNs));
    }

    /** Logs out, and reads all messages up to the response. */
    void completeLogout() {
        sendMessage("5", "");
        answerTestRequests();
    }

    /** Reads the new messages, responds to their TestRequests, and returns the other ones. */
    List<String> answerTestRequests() {
        List<String> otherMessages = new ArrayList<>();
        for (String message : readMessages()) {
            if (message.startsWith("35=1|")) {
                sendMessage("0", message.substring(message.indexOf("112=")));
            } else {
                otherMessages.add(message);
            }
        }
        return otherMessages;
    }

    /** Sends an order for one lot again under {@code seqNum}, which leaves {@link #nextSeqNum} as it is. */
    void resendOrder(long seqNum, String clOrdId, String origSendingTime) {
        resendMessage(seqNum, "D", origSendingTime, "11=" + clOrdId + "|1=ACCOUNT|55=MINI|54=1|40=2|38=1|44=100|");
    }

    void sendGapFill(long seqNum, long newSeqNum) {
        resendMessage(seqNum, "4", formatTime(0), "123=Y|36=" + newSeqNum + "|");
    }

    private void resendMessage(long seqNum, String type, String origSendingTime, String body) {
        long previousSeqNum = nextSeqNum;
        nextSeqNum = seqNum;
        sendMessage(type, "43=Y|122=" + origSendingTime + "|" + body);
        nextSeqNum = previousSeqNum;
    }

    void disconnect() {
        fixture.applyCommand(Messages.encode(new FixDisconnectEncoder(), command -> command.connectionId(id)));
    }

    /** Creates an idle session of {@code MEMBER} within the current entry of {@code replica}. */
    static void applyLogonAndDisconnect(GatewayFixture fixture, Gateway replica, int sessionIndex) {
        var connection = new FixTestConnection(fixture, GatewayFixture.MEMBER, "IDLE" + sessionIndex);
        byte[] logon = connection.encodeInput(connection.formatMessage("A", "98=0|108=30|"), Flag.TRUE);
        byte[] disconnect = Messages.encode(new FixDisconnectEncoder(), command -> command.connectionId(connection.id));
        replica.onCommand(new UnsafeBuffer(logon), 0, logon.length);
        replica.onCommand(new UnsafeBuffer(disconnect), 0, disconnect.length);
    }

    /** Returns the messages since the previous call. */
    List<String> readMessages() {
        List<String> messages = new ArrayList<>(refusalMessages);
        refusalMessages.clear();
        for (; store != null && nextReadSeqNum < store.getNextSeqNum(); nextReadSeqNum++) {
            var message = new StoredMessage();
            nextReadSeqNum = store.readNext(nextReadSeqNum, message);
            String body = ISO_8859_1.decode(message.getBody()).toString().replace('\1', '|');
            messages.add("35=" + message.getType() + "|34=" + nextReadSeqNum + "|" + body);
        }
        return messages;
    }

    public void skipMessages() {
        nextReadSeqNum = store.getNextSeqNum();
    }

    /** Checks that each new message has the fields of the corresponding argument. */
    public void expectMessages(String... expectedFields) {
        List<String> messages = readMessages();
        assertThat(messages).hasSameSizeAs(expectedFields);
        for (int index = 0; index < expectedFields.length; index++) {
            assertThat(messages.get(index).split("\\|")).contains(expectedFields[index].split("\\|"));
        }
    }

    @Override
    public void onAttached(MessageStore store, long firstSeqNum) {
        this.store = store;
        nextReadSeqNum = firstSeqNum;
    }

    @Override
    public void onResendRequested(long firstSeqNum, long firstResentSeqNum, long lastSeqNum) {
        resendRanges.add(firstResentSeqNum + "-" + lastSeqNum);
    }

    @Override
    public void onRefused(String text) {
        refusal = text;
    }

    @Override
    public void onRefusedWithLogout(long seqNum, String cause) {
        refusal = cause;
        refusalMessages.add("35=5|34=" + seqNum + "|58=" + cause + "|");
    }

    @Override
    public void onRefusedWithReject(String cause) {
        refusal = cause;
        refusalMessages.add("35=3|58=" + cause + "|");
    }

    @Override
    public void onDetached() {
        isDetached = true;
    }

    private String formatMessage(String type, String body) {
        return "35=" + type + "|49=" + senderCompId + "|56=TIDEMARK|34=" + nextSeqNum++ + "|52="
                + formatTime(clockOffsetSeconds) + "|" + body;
    }

    private byte[] encodeInput(String fields, Flag isLogon) {
        byte[] bytes = fields.replace('|', '\1').getBytes(ISO_8859_1);
        return Messages.encode(
                new FixInputEncoder(),
                input -> input.connectionId(id).member(member).isLogon(isLogon).putFields(bytes, 0, bytes.length));
    }
}
