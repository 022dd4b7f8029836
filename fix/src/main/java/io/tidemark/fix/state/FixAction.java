package io.tidemark.fix.state;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.Side;
import org.agrona.DirectBuffer;

/** A change that the gateway is to make for a FIX session. Its ids are negative, unlike those of the binary protocol. */
public sealed interface FixAction {
    /** A {@code NewOrder}, {@code CancelOrder} or {@code ReplaceOrder}. The instance is reused. */
    final class ApplyRequest implements FixAction {
        public final HeapBuffer buffer =
                new HeapBuffer(new byte[Messages.HEADER_LENGTH + NewOrderEncoder.BLOCK_LENGTH]);
        public long clientId;
        public long requestId;
        public int userId;

        public long getClientId() {
            return clientId;
        }

        public long getRequestId() {
            return requestId;
        }

        public DirectBuffer getBuffer() {
            return buffer;
        }
    }

    /** Its result goes to {@code FixAcceptor.onMassCancelResult}. {@code side} is {@code NULL_VAL} for both sides. */
    record CancelOrders(long clientId, long requestId, int userId, int account, int contract, Side side)
            implements FixAction {
        /** The account or contract that selects all. */
        public static final int ALL = -1;
    }

    /** Registers the client for cancel on disconnect. */
    record ConnectClient(long clientId, boolean hasOrders) implements FixAction {}

    /** Cancels the client's orders if it is registered. */
    record DisconnectClient(long clientId) implements FixAction {}
}
