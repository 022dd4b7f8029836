package io.tidemark.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Order;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.systemtests.TestCluster;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A member that never trades, so that the verifier can tell from the history whether its deposits were usable in time. */
final class Depositor {
    private static final long USABLE_AFTER_MS = 1_000;
    private static final long DEPOSIT_CENTS = TightExchange.GATEWAY_COUNT * TightExchange.FIXED_LOT_MARGIN_CENTS;

    private final RecordingClient client;
    private long lastId;

    Depositor(RecordingClient client) {
        this.client = client;
    }

    boolean hasSentRequests() {
        return lastId > 0;
    }

    /** Has every gateway reject an order, so that each holds a bound which the next deposit must revoke. */
    void sendUnfundedOrders() {
        assertThat(sendOrders()).doesNotContain(Reason.NONE);
    }

    /** Deposits, orders on every gateway one second after sending that, and withdraws. The verifier judges the responses. */
    void useDeposit() throws Exception {
        Supplier<Reason> deposit = sendTransfer(TransferType.DEPOSIT);
        Thread.sleep(USABLE_AFTER_MS);
        sendOrders();
        assertThat(deposit.get()).isEqualTo(Reason.NONE);
        TestCluster.waitUntil(
                "the deposit is withdrawn",
                () -> sendTransfer(TransferType.WITHDRAW).get() == Reason.NONE);
    }

    private Supplier<Reason> sendTransfer(TransferType type) {
        return client.sendTransfer(type, TightExchange.DEPOSITOR, ++lastId, DEPOSIT_CENTS);
    }

    /** Returns the responses to one order for one lot on each gateway, at a price at which no order rests. */
    private List<Reason> sendOrders() {
        List<Supplier<Reason>> responses = IntStream.range(0, TightExchange.GATEWAY_COUNT)
                .mapToObj(gateway -> client.sendOrder(new Order(
                        TightExchange.DEPOSITOR + "-" + gateway,
                        ++lastId,
                        "FIXED-0",
                        Side.BUY,
                        1,
                        BigDecimal.valueOf(TightExchange.LOWEST_PRICE),
                        Effect.OPEN,
                        TimeInForce.IOC)))
                .toList();
        return responses.stream().map(Supplier::get).toList();
    }
}
