package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.ledger.state.LedgerListener;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.LoggedTransferEncoder;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.protocol.wire.SetMarkEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferResultDecoder;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** The clients of a {@link TestCluster} with two shards. Money is in cents, and prices are decimal text. */
public final class TestExchange {
    /** Longer than any exchange of messages that involves no unreachable group. */
    public static final Duration QUIESCENCE_DELAY = Duration.ofMillis(400);

    private static final long CLIENT_ID = 1;

    record Event(
            EventType type,
            int account,
            int contract,
            long orderId,
            Side side,
            Effect effect,
            long quantity,
            long price,
            Reason reason) {}

    public record TransferOutcome(int member, long transferId, TransferType type, long amount, Reason reason) {}

    public record Fence(int gateway, int epoch, boolean isTimeout) {}

    public final TestCluster cluster;
    public final List<Fence> fences = new ArrayList<>();
    final List<Event> events = new ArrayList<>();
    public final List<TransferOutcome> transferOutcomes = new ArrayList<>();
    private final Map<Integer, Long> requestCountsByGroup = new HashMap<>();
    private long orderCount;
    private int commandCount;

    public TestExchange(Exchange exchange) {
        this(exchange, /* shardCount= */ 2);
    }

    public TestExchange(Exchange exchange, int shardCount) {
        ReferenceData data = exchange.referenceData();
        cluster = new TestCluster(
                exchange,
                new GroupLayout(data.getGatewayCount(), data.getEngineCount(), shardCount),
                this::onAccountEvent,
                new LedgerListener() {
                    @Override
                    public void onTransferResult(DirectBuffer buffer, int offset, int length) {
                        recordTransferOutcome(buffer, offset);
                    }

                    @Override
                    public void onFence(int gateway, int epoch, boolean isTimeout, long wallTimeUs) {
                        fences.add(new Fence(gateway, epoch, isTimeout));
                    }
                });
    }

    /**
     * Contracts X1 and X2 of product X are on engines 0 and 1. At their settlement price of 100, a lot is worth 1,000.00
     * and needs 100.00 of margin. Member SMALL (shard 0) has 1,000.00, with accounts S0 and S1 on gateways 0 and 1.
     * Member LARGE (shard 1) has account L on gateway 2. S0 and L form group G (shard 0).
     */
    public static ReferenceDataBuilder createReferenceData() {
        return ReferenceData.builder()
                .addProduct("X", "0.1", "20", 1_000, 1_000)
                .addContract("X1", "X", 0, "10", "0.0625", "100", "50", "150", "0", 1)
                .addContract("X2", "X", 1, "10", "0.0625", "100", "50", "150", "0", 1)
                .addMember("SMALL", "1000")
                .addMember("LARGE", "1000000")
                .addAccount("S0", "SMALL", 0, "G")
                .addAccount("S1", "SMALL", 1, "")
                .addAccount("L", "LARGE", 2, "G");
    }

    public static TestExchange createDefault() {
        return new TestExchange(new Exchange(createReferenceData().build()));
    }

    public ReferenceData getReferenceData() {
        return cluster.getLedger(0).getReferenceData();
    }

    /** Sends a day order and returns its id, without running the cluster. */
    public long sendOrder(String accountName, String contract, Side side, Effect effect, long quantity, String price) {
        int account = getReferenceData().requireAccount(accountName);
        sendRequest(
                getReferenceData().getAccountGateway(account),
                Messages.encode(
                        new NewOrderEncoder(),
                        order -> order.orderId(++orderCount)
                                .quantity(quantity)
                                .price(Prices.parse(price))
                                .account(account)
                                .contract(getReferenceData().requireContract(contract))
                                .side(side)
                                .effect(effect)
                                .timeInForce(TimeInForce.DAY)));
        return orderCount;
    }

    public long placeBuyOrder(String account, long quantity, String price) {
        long orderId = sendOrder(account, "X1", Side.BUY, Effect.OPEN, quantity, price);
        cluster.runFor(QUIESCENCE_DELAY);
        return orderId;
    }

    /** Trades with account L. */
    public void executeTrade(String account, String contract, Side side, long quantity, String price) {
        sendOrder("L", contract, side == Side.BUY ? Side.SELL : Side.BUY, Effect.AUTO, quantity, price);
        cluster.runFor(QUIESCENCE_DELAY);
        long orderId = sendOrder(account, contract, side, Effect.AUTO, quantity, price);
        cluster.runFor(QUIESCENCE_DELAY);
        assertThat(getStatus(orderId)).isEqualTo("filled");
    }

    /** Returns the type and the reason of the order's latest event. */
    public String getStatus(long orderId) {
        Event event = events.stream()
                .filter(candidate -> candidate.orderId() == orderId)
                .reduce((first, second) -> second)
                .orElseThrow();
        return (Codes.getCode(event.type()) + " " + Codes.getCode(event.reason())).strip();
    }

    public void sendMark(String contractName, String price) {
        int contract = getReferenceData().requireContract(contractName);
        sendRequest(
                cluster.layout.getEngineGroup(
                        getReferenceData().getContract(contract).engine()),
                Messages.encode(
                        new SetMarkEncoder(),
                        mark -> mark.price(Prices.parse(price))
                                .contract(contract)
                                .allowOutsideLimits(Flag.TRUE)));
    }

    public void setMark(String contract, String price) {
        sendMark(contract, price);
        cluster.runFor(QUIESCENCE_DELAY);
    }

    public void sendTransfer(int member, long transferId, TransferType type, long amount) {
        cluster.submitCommand(
                cluster.layout.getShardGroup(Math.floorMod(member, 2)),
                Messages.encode(
                        new LoggedTransferEncoder(),
                        transfer -> transfer.transferId(transferId)
                                .amount(amount)
                                .member(member)
                                .transferType(type)
                                .actor("treasury")));
    }

    /** Returns the command's key, without running the cluster. */
    public String sendCommand(Command command) {
        String key = "command-" + ++commandCount;
        sendCommand(new LedgerRequest.Submit(key, command));
        return key;
    }

    public void sendCommand(LedgerRequest.Submit request) {
        cluster.submitCommand(cluster.layout.getShardGroup(0), AdminCodec.encodeLoggedCommand("operator", request));
    }

    public Change executeCommand(Command command) {
        String key = sendCommand(command);
        cluster.runFor(QUIESCENCE_DELAY);
        return getChange(key);
    }

    public Change getChange(String key) {
        return cluster.getLedger(0).getChange(key);
    }

    public LedgerFunds getFunds(String member) {
        return getOwner(member)
                .listFunds(new LedgerRequest.ListFunds(member, Page.Cursor.START))
                .rows()
                .get(0);
    }

    public Statement getStatement(String member, int tradingDay) {
        return getOwner(member).getStatement(new LedgerRequest.GetStatement(member, tradingDay));
    }

    public long getCounter(int shard, LedgerCounter counter) {
        return cluster.getLedger(shard).getCounters().getValue(Codes.getCode(counter));
    }

    private Ledger getOwner(String member) {
        return cluster.getLedger(cluster.layout.getOwnerShard(getReferenceData().requireMember(member)));
    }

    private void sendRequest(int group, byte[] request) {
        long requestId = CLIENT_ID - 1 + requestCountsByGroup.merge(group, 1L, Long::sum);
        var batch = new ByteArrayOutputStream();
        batch.writeBytes(Messages.encode(
                new RequestBatchEncoder(), header -> header.clientId(CLIENT_ID).firstRequestId(requestId)));
        batch.writeBytes(request);
        cluster.submitCommand(group, batch.toByteArray());
    }

    private void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
        AccountEventDecoder event = Messages.wrapDecoder(new AccountEventDecoder(), buffer, offset);
        events.add(new Event(
                event.eventType(),
                event.account(),
                event.contract(),
                event.orderId(),
                event.side(),
                event.effect(),
                event.quantity(),
                event.price(),
                event.reason()));
    }

    private void recordTransferOutcome(DirectBuffer buffer, int offset) {
        TransferResultDecoder result = Messages.wrapDecoder(new TransferResultDecoder(), buffer, offset);
        transferOutcomes.add(new TransferOutcome(
                result.member(), result.transferId(), result.transferType(), result.amount(), result.reason()));
    }
}
