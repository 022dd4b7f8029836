package io.tidemark.server.session;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.DirectoryRequestEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.HandoverRequestEncoder;
import io.tidemark.protocol.wire.HeartbeatEncoder;
import io.tidemark.protocol.wire.LogonEncoder;
import io.tidemark.protocol.wire.MassCancelEncoder;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.OpenSessionEncoder;
import io.tidemark.protocol.wire.ReplaceOrderEncoder;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.protocol.wire.SetMarkEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferEncoder;
import io.tidemark.protocol.wire.TransferType;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Encodes the frames of a client. */
public final class TestFrames {
    static final long PRICE = 100_000_000_000L;
    static final byte[] HEARTBEAT = Messages.encode(new HeartbeatEncoder(), heartbeat -> {});
    static final byte[] DIRECTORY_REQUEST = Messages.encode(new DirectoryRequestEncoder(), request -> {});
    static final byte[] HANDOVER_REQUEST = Messages.encode(new HandoverRequestEncoder(), request -> {});

    private TestFrames() {}

    static byte[] encodeLogon(int version, String... tokens) {
        return Messages.encode(new LogonEncoder(), logon -> {
            var group = logon.protocolVersion(version).tokensCount(tokens.length);
            Stream.of(tokens).forEach(token -> group.next().token(token));
        });
    }

    static byte[] encodeOpenSession(long clientId, Consumer<OpenSessionEncoder> overrides) {
        return Messages.encode(
                new OpenSessionEncoder(),
                session -> overrides.accept(session.clientId(clientId)
                        .resumePosition(0)
                        .dropCopy(Flag.FALSE)
                        .cancelOnDisconnect(Flag.FALSE)));
    }

    public static byte[] encodeOrder(int account, long orderId) {
        return Messages.encode(
                new NewOrderEncoder(),
                order -> order.account(account)
                        .orderId(orderId)
                        .contract(0)
                        .quantity(1)
                        .price(PRICE)
                        .side(Side.BUY)
                        .effect(Effect.OPEN)
                        .timeInForce(TimeInForce.DAY));
    }

    public static byte[] encodeCancel(int account, long orderId) {
        return Messages.encode(
                new CancelOrderEncoder(), cancel -> cancel.account(account).orderId(orderId));
    }

    static byte[] encodeReplace(int account, long orderId) {
        return Messages.encode(
                new ReplaceOrderEncoder(),
                replace -> replace.account(account).orderId(orderId).quantity(2).price(PRICE));
    }

    static byte[] encodeMassCancel(int member, int account) {
        return Messages.encode(
                new MassCancelEncoder(),
                cancel -> cancel.member(member).account(account).contract(-1).side(Side.NULL_VAL));
    }

    static byte[] encodeMark(int contract) {
        return Messages.encode(
                new SetMarkEncoder(), mark -> mark.contract(contract).price(PRICE));
    }

    static byte[] encodeDeposit(long transferId, long amount) {
        return Messages.encode(
                new TransferEncoder(),
                transfer ->
                        transfer.member(0).transferId(transferId).amount(amount).transferType(TransferType.DEPOSIT));
    }

    static byte[] encodeBatch(long clientId, long firstRequestId, byte[]... requests) {
        var frame = new ByteArrayOutputStream();
        frame.writeBytes(Messages.encode(
                new RequestBatchEncoder(), batch -> batch.clientId(clientId).firstRequestId(firstRequestId)));
        Stream.of(requests).forEach(frame::writeBytes);
        return frame.toByteArray();
    }
}
