package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/**
 * A cluster of three gateways, two engines and two shards. One lot's margin in dollars equals its price, and the
 * settlement price is 100. The member under test has $1,000 and an account on each gateway.
 */
abstract class ScriptedTest {
    static final int MEMBER = 0;
    /** Accounts 0 to 2 belong to {@link #MEMBER}. These belong to a member with ample funds and a limit of 50 lots. */
    static final int COUNTERPARTY = 3;

    static final int COUNTERPARTY_ON_GATEWAY_0 = 4;
    /** Accounts 5 to 7, one on each gateway, span two members and form a group with a limit of 20 lots. */
    static final int FIRST_GROUP_ACCOUNT = 5;

    final SimulatedExchange exchange;
    private long lastId;

    ScriptedTest() {
        this(createExchange());
    }

    ScriptedTest(Exchange openingBooks) {
        exchange = new SimulatedExchange(openingBooks, SimulationConfig.withSeed(41));
    }

    @BeforeEach
    void startExchange() {
        exchange.addCommitListener(new PromiseCheck(exchange));
        exchange.start();
    }

    private static Exchange createExchange() {
        return new Exchange(ReferenceData.builder()
                .addProduct("P", "0.1", "0", 50, 20)
                .addContract("C0", "P", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addContract("C1", "P", 1, "10", "0.01", "100", "50", "150", "0", 1)
                .addMember("M0", "1000")
                .addMember("M1", "1000000")
                .addMember("M2", "1000000")
                .addAccount("A0", "M0", 0, "")
                .addAccount("A1", "M0", 1, "")
                .addAccount("A2", "M0", 2, "")
                .addAccount("A3", "M1", 2, "")
                .addAccount("A4", "M1", 0, "")
                .addAccount("A5", "M1", 0, "G")
                .addAccount("A6", "M2", 1, "G")
                .addAccount("A7", "M2", 2, "G")
                .build());
    }

    SimulatedRequest.NewOrder createOrder(
            int account, int contract, Side side, Effect effect, long quantity, String price) {
        return new SimulatedRequest.NewOrder(
                account, ++lastId, contract, side, effect, quantity, Prices.parse(price), TimeInForce.DAY);
    }

    SimulatedRequest.NewOrder createBuy(int account, long quantity, String price) {
        return createOrder(account, 0, Side.BUY, Effect.OPEN, quantity, price);
    }

    SimulatedRequest.NewOrder createSell(int account, long quantity, String price) {
        return createOrder(account, 0, Side.SELL, Effect.OPEN, quantity, price);
    }

    SimulatedRequest.NewOrder createClosingSell(int account, long quantity, String price) {
        return createOrder(account, 0, Side.SELL, Effect.CLOSE, quantity, price);
    }

    SimulatedRequest.NewOrder createImmediateBuy(int account, long quantity, long price) {
        return new SimulatedRequest.NewOrder(
                account, ++lastId, 0, Side.BUY, Effect.OPEN, quantity, price, TimeInForce.IOC);
    }

    SimulatedRequest.NewOrder createMarketSell() {
        return new SimulatedRequest.NewOrder(
                0, ++lastId, 0, Side.SELL, Effect.OPEN, 1, Messages.NO_PRICE, TimeInForce.IOC);
    }

    SimulatedRequest.NewOrder createImmediateClose(long quantity, long price) {
        return new SimulatedRequest.NewOrder(0, ++lastId, 0, Side.SELL, Effect.CLOSE, quantity, price, TimeInForce.IOC);
    }

    static SimulatedRequest createCancel(SimulatedRequest.NewOrder order) {
        return new SimulatedRequest.Cancel(order.account(), order.orderId());
    }

    static SimulatedRequest createReplace(SimulatedRequest.NewOrder order, long quantity, String price) {
        return new SimulatedRequest.Replace(order.account(), order.orderId(), quantity, Prices.parse(price));
    }

    static SimulatedRequest createMark(String price) {
        return new SimulatedRequest.SetMark(0, Prices.parse(price));
    }

    SimulatedRequest createDeposit(String amount) {
        return new SimulatedRequest.Transfer(TransferType.DEPOSIT, MEMBER, ++lastId, Money.parse(amount));
    }

    SimulatedRequest createWithdrawal(String amount) {
        return new SimulatedRequest.Transfer(TransferType.WITHDRAW, MEMBER, ++lastId, Money.parse(amount));
    }

    SimulatedRequest createCommand(Command command) {
        return new SimulatedRequest.OperatorCommand("change-" + ++lastId, command);
    }

    /** Sends the requests one at a time, and waits for all effects of each. */
    void assertSucceeds(SimulatedRequest... requests) {
        for (SimulatedRequest request : requests) {
            assertResponse(request, Reason.NONE);
            exchange.waitUntilQuiescent();
        }
    }

    void assertResponse(SimulatedRequest request, Reason expected) {
        assertThat(exchange.executeRequest(request)).as("answer to %s", request).isEqualTo(expected);
    }

    /** Checks that {@code command} is rejected with an error that starts with {@code expectedError}, and changes no reference data. */
    void assertRejected(Command command, String expectedError) {
        ReferenceData expectedData = exchange.getReferenceData();
        String key = "change-" + ++lastId;
        assertResponse(new SimulatedRequest.OperatorCommand(key, command), Reason.INVALID_FIELD);
        assertThat(exchange.getLedger(0).getChange(key).detail()).startsWith(expectedError);
        assertThat(exchange.getReferenceData()).isSameAs(expectedData);
    }

    void assertFunds(String frozen, String collected) {
        assertThat(exchange.getFrozenFunds(MEMBER)).as("frozen").isEqualTo(Money.parse(frozen));
        assertThat(exchange.getLedgerFunds(MEMBER).collected()).as("collected").isEqualTo(Money.parse(collected));
    }

    /** Proves from outside that exactly {@code amount} is available, by withdrawing it. */
    void assertWithdrawable(String amount) {
        assertResponse(createWithdrawal(amount), Reason.NONE);
        assertResponse(createWithdrawal("0.01"), Reason.INSUFFICIENT_FUNDS);
    }

    /** Returns the order's events in a form such as {@code "cancelled 3 cancel_requested"}. */
    List<String> describeEvents(SimulatedRequest.NewOrder order) {
        return exchange.getEvents().stream()
                .filter(event -> event.orderId() == order.orderId())
                .map(event -> Codes.getCode(event.type()) + " " + event.quantity()
                        + (event.reason() == Reason.NONE ? "" : " " + Codes.getCode(event.reason())))
                .toList();
    }

    void runForMs(long durationMs) {
        exchange.runFor(Duration.ofMillis(durationMs));
    }

    void healFaults() {
        exchange.getCluster().healFaults();
        exchange.waitUntilQuiescent();
    }

    int getEngineGroup(int engine) {
        return exchange.getLayout().getEngineGroup(engine);
    }

    int getMemberShardGroup() {
        return exchange.getLayout().getShardGroup(exchange.getLayout().getOwnerShard(MEMBER));
    }
}
