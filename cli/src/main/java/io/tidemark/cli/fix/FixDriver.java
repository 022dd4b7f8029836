package io.tidemark.cli.fix;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.message.MessageFields;
import io.tidemark.fix.store.FieldWriter;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.fix.MessageFramer;
import io.tidemark.server.fix.MessageParser;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.replay.driver.Selectors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replay thread's FIX sessions: one for each member on each of its gateways. It does not follow a failover. */
final class FixDriver implements ReplayTarget.Driver {
    private static final int BUFFER_LENGTH = 1 << 16;

    /** The driver sends no heartbeats, so this bounds the time for which a member may be silent in a tape. */
    private static final int HEARTBEAT_INTERVAL_SECONDS = 300;

    private static final long LOGON_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long CONNECT_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Selector selector = Selector.open();
    private final Consumer<SelectionKey> keyHandler = this::readMessages;
    private final MessageParser parser = new MessageParser();
    private final MessageFramer framer = new MessageFramer("REPLAY" + System.currentTimeMillis(), "TIDEMARK");
    private final FieldWriter fields = new FieldWriter();
    private final List<Session> sessions = new ArrayList<>();
    private final Queue<Session> unwrittenSessions = new ArrayDeque<>();
    private final Session[] sessionsByAccount;
    private final FixTarget target;
    private final ReplayTarget.Listener listener;
    private int logonCount;

    private static final class Session {
        final ByteBuffer output = ByteBuffer.allocate(BUFFER_LENGTH);
        final ByteBuffer input = ByteBuffer.allocate(BUFFER_LENGTH);
        final SocketChannel channel;
        long nextSeqNum = 1;

        Session(SocketChannel channel) {
            this.channel = channel;
        }
    }

    FixDriver(FixTarget target, int[] gateways, ReplayTarget.Listener listener) throws IOException {
        this.target = target;
        this.listener = listener;
        sessionsByAccount = new Session[target.referenceData.getAccountCount()];
        for (int gateway : gateways) {
            openSessions(gateway);
        }
        for (long startNs = System.nanoTime(); logonCount < sessions.size(); poll(startNs + LOGON_TIMEOUT_NS)) {
            if (System.nanoTime() - startNs >= LOGON_TIMEOUT_NS) {
                throw new IOException("only " + logonCount + " of " + sessions.size() + " FIX logons were answered");
            }
        }
    }

    @Override
    public boolean sendRow(int gateway, int row) {
        Session session = sessionsByAccount[target.getAccount(row)];
        if (session.output.remaining() < FixLimits.MAX_MESSAGE_LENGTH) {
            return false;
        }
        sendFields(session, target.encodeRow(row, fields.begin()));
        return true;
    }

    @Override
    public void poll(long deadlineNs) throws IOException {
        for (int count = unwrittenSessions.size(); count > 0; count--) {
            Session session = unwrittenSessions.remove();
            session.channel.write(session.output.flip());
            if (session.output.compact().position() > 0) {
                unwrittenSessions.add(session);
            }
        }
        Selectors.selectUntil(selector, keyHandler, deadlineNs);
    }

    @Override
    public void close() throws IOException {
        for (Session session : sessions) {
            session.channel.close();
        }
        selector.close();
    }

    private void openSessions(int gateway) throws IOException {
        ReferenceData referenceData = target.referenceData;
        Map<String, String> tokens = target.cluster.readCredentials().getTokens(UserRole.MEMBER);
        Session[] sessionsByMember = new Session[referenceData.getMemberCount()];
        for (int account = 0; account < sessionsByAccount.length; account++) {
            if (referenceData.getAccountGateway(account) == gateway) {
                int member = referenceData.getAccountMember(account);
                if (sessionsByMember[member] == null) {
                    sessionsByMember[member] = openSession(
                            gateway,
                            requireNonNull(
                                    tokens.get(referenceData.getMember(member).name())));
                }
                sessionsByAccount[account] = sessionsByMember[member];
            }
        }
    }

    private Session openSession(int gateway, String token) throws IOException {
        Session session = new Session(connectToLeader(gateway));
        session.channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
        session.channel.register(selector, SelectionKey.OP_READ, session);
        sessions.add(session);
        fields.begin()
                .addInteger(FIX44Tags.EncryptMethod, 0)
                .addInteger(FIX44Tags.HeartBtInt, HEARTBEAT_INTERVAL_SECONDS)
                .addText(FIX44Tags.Password, token);
        sendFields(session, FIX44MsgTypes.Logon);
        // A node holds only a bounded number of connections that have not logged on.
        poll(System.nanoTime());
        return session;
    }

    /** Waits for a leader, because only a leader listens. */
    private SocketChannel connectToLeader(int gateway) throws IOException {
        for (long startNs = System.nanoTime(); System.nanoTime() - startNs < LOGON_TIMEOUT_NS; ) {
            SocketChannel channel = tryConnect(gateway);
            if (channel != null) {
                return channel;
            }
            LockSupport.parkNanos(CONNECT_RETRY_DELAY_NS);
        }
        throw new IOException("no replica of gateway " + gateway + " accepts FIX connections");
    }

    private @Nullable SocketChannel tryConnect(int gateway) throws IOException {
        for (int replica = 0; replica < ReplicaIds.REPLICA_COUNT; replica++) {
            Endpoint address = target.cluster
                    .topology()
                    .nodes()
                    .get(ReplicaIds.getNode(gateway, replica))
                    .fixAddress();
            try {
                if (address != null) {
                    return SocketChannel.open(address.resolveAddress());
                }
            } catch (ConnectException notLeader) {
                // The next replica may lead.
            }
        }
        return null;
    }

    private void sendFields(Session session, char type) {
        if (session.output.position() == 0) {
            unwrittenSessions.add(session);
        }
        framer.beginHeader(type, session.nextSeqNum++, System.currentTimeMillis());
        framer.writeMessage(fields.encode(), session.output);
    }

    private void readMessages(SelectionKey key) {
        Session session = (Session) key.attachment();
        try {
            if (session.channel.read(session.input) < 0) {
                throw new IOException("a gateway has closed " + session.channel);
            }
            session.input.flip();
            while (parser.parseMessage(session.input) == MessageParser.Result.MESSAGE) {
                onMessage(session, parser.getFields());
            }
            session.input.compact();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private void onMessage(Session session, MessageFields message) throws IOException {
        char type = getValue(message, FIX44Tags.MsgType).charAt(0);
        switch (type) {
            case FIX44MsgTypes.Logon -> logonCount++;
            case FIX44MsgTypes.Heartbeat -> {}
            case FIX44MsgTypes.TestRequest -> respondToTestRequest(session, message);
            case FIX44MsgTypes.OrderCancelReject -> reportResult(message, /* isReject= */ true);
            // The tape cancels an order at its time, when the gateway may no longer retain its status.
            case FIX44MsgTypes.BusinessMessageReject ->
                listener.onResult(parseRow(message, FIX44Tags.BusinessRejectRefID), Reason.UNKNOWN_ORDER);
            case FIX44MsgTypes.ExecutionReport -> {
                char execType = getValue(message, FIX44Tags.ExecType).charAt(0);
                if (execType == ExecTypeValues.New
                        || execType == ExecTypeValues.Rejected
                        || message.findValue(FIX44Tags.OrigClOrdID) != null) {
                    reportResult(message, execType == ExecTypeValues.Rejected);
                }
            }
            default ->
                throw new IOException(
                        "unexpected FIX message of type " + type + ": " + message.findValue(FIX44Tags.Text));
        }
    }

    /** A gateway has one TestRequest outstanding, and {@link #sendRow} leaves room for the response. */
    private void respondToTestRequest(Session session, MessageFields request) {
        fields.begin().addText(FIX44Tags.TestReqID, getValue(request, FIX44Tags.TestReqID));
        sendFields(session, FIX44MsgTypes.Heartbeat);
    }

    private void reportResult(MessageFields message, boolean isReject) {
        Reason reason = isReject
                ? Reason.valueOf(getValue(message, FIX44Tags.Text).toString().toUpperCase(Locale.ROOT))
                : Reason.NONE;
        listener.onResult(parseRow(message, FIX44Tags.ClOrdID), reason);
    }

    private static int parseRow(MessageFields message, int tag) {
        return message.parseNumber(message.findIndex(tag, 0));
    }

    private static CharSequence getValue(MessageFields message, int tag) {
        return requireNonNull(message.findValue(tag));
    }
}
