package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.holder.Slice;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.query.GatewayReader;
import io.tidemark.marks.ContractPrices;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.HeldFunds;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EpochFencedEncoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MarginCallStatusEncoder;
import io.tidemark.protocol.wire.MassCancelEncoder;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.PollAgesEncoder;
import io.tidemark.protocol.wire.PriceSetEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReplaceOrderEncoder;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.entry.InputCursor;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.AfterEach;

/**
 * Gateway 0 of a small exchange, between a scripted engine and the production escrow. Nothing reaches a peer until the
 * test delivers it. After each test it checks that every request was answered once and that no credit has leaked.
 *
 * <p>The lot margin of {@code MINI} is a tenth of its price, and its mark is 100. Prices are given in whole units. Each
 * member has 1,000.00 available.
 */
public abstract class GatewayFixture {
    public static final GroupLayout LAYOUT = new GroupLayout(2, 1, 2);
    public static final int ENGINE_GROUP = LAYOUT.getEngineGroup(0);
    public static final int SHARD_GROUP = LAYOUT.getShardGroup(0);
    public static final Duration PARK_TIMEOUT = Duration.ofNanos(AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS);
    public static final long CLIENT_ID = 1_000_000;

    public static final int MEMBER = 0;
    public static final int OTHER_MEMBER = 1;

    public static final int ACCOUNT = 0;

    /** Of {@code MEMBER}, with 10 long lots of {@code MINI}. */
    public static final int HOLDING_ACCOUNT = 1;

    public static final int GROUP_ACCOUNT = 2;

    /** Of {@code OTHER_MEMBER}, in the same group as {@code GROUP_ACCOUNT}. */
    public static final int OTHER_ACCOUNT = 3;

    public static final int REMOTE_ACCOUNT = 4;

    public static final int MINI = 0;

    /** Has the weight 10 and the lot margin 1.00. A member may hold 30 lots of it, and a group 20. */
    public static final int LIMITED = 1;

    public final List<Event> events = new ArrayList<>();
    public final Map<Long, Reason> results = new HashMap<>();
    public final Queue<byte[]> engineReports = new ArrayDeque<>();
    public final ScriptedEngine engine = new ScriptedEngine(engineReports::add, this::takeEngineLots);
    public final ReplicatedGateway replicas;
    public final EscrowPeers peers;
    public final Gateway gateway;
    public final GatewayReader view;
    public long clientId = CLIENT_ID;
    public long nowNs;
    long skippedSequenceCount;

    private final Set<Long> unansweredRequestIds = new HashSet<>();
    private final Map<Integer, Long> lastSequences = new HashMap<>();
    private final Map<Long, ScriptedEngine.EngineOrder> engineOrdersById = new HashMap<>();
    private int checkedEventCount;
    private int deliveredAdmissionCount;

    public GatewayFixture() {
        this(AllocationPolicy.createDefault());
    }

    GatewayFixture(AllocationPolicy policy) {
        Exchange exchange = createExchange();

        OpeningAllocation opening = new OpeningAllocation(exchange, LAYOUT, policy);
        replicas = new ReplicatedGateway(
                (outbox, listener) -> new Gateway(0, LAYOUT, exchange, opening, policy, outbox, listener));
        gateway = replicas.gateway;
        view = gateway.getView();
        peers = new EscrowPeers(LAYOUT, opening, policy, gateway::getReferenceData, this::applyMessage);
        applyEntry(Gateway::onLeaderChange);
        runLedger();
    }

    public static Exchange createExchange() {
        ReferenceData referenceData = ReferenceData.builder()
                .addProduct("INDEX", "0.1", "0", 1_000_000, 1_000_000)
                .addProduct("METAL", "0.01", "0", 300, 200)
                .addContract("MINI", "INDEX", 0, "1", "1", "100", "-150", "200", "0", 1)
                .addContract("LIMITED", "METAL", 0, "1", "1", "100", "50", "100", "1", 10)
                .addMember("MEMBER", "1100")
                .addMember("OTHER_MEMBER", "1000")
                .addAccount("ACCOUNT", "MEMBER", 0, "")
                .addAccount("HOLDING_ACCOUNT", "MEMBER", 0, "")
                .addAccount("GROUP_ACCOUNT", "MEMBER", 0, "GROUP")
                .addAccount("OTHER_ACCOUNT", "OTHER_MEMBER", 0, "GROUP")
                .addAccount("REMOTE_ACCOUNT", "MEMBER", 1, "GROUP")
                .build();
        return new Exchange(
                referenceData,
                CarriedPositions.builder(referenceData)
                        .add(HOLDING_ACCOUNT, MINI, 10, 0)
                        .build());
    }

    /** Ends every order. The ledger must then find all that it has lent and not collected idle in the slices. */
    @AfterEach
    void verifyNothingIsLeft() {
        runLedger();
        advanceTime(Duration.ofSeconds(1));
        // A request waits beyond its timeout until the shard has responded.
        runLedger();
        advanceTime(Duration.ofSeconds(1));
        runEngine();
        engine.listOrders().forEach(order -> engine.remove(order, Reason.EXPIRED));
        runEngine();
        runLedger();
        assertThat(unansweredRequestIds).as("unanswered requests").isEmpty();
        assertThat(view.getLiveOrderCount()).isZero();
        assertThat(view.getParkedRequestCount()).isZero();
        assertThat(view.listHeldFunds(null)).extracting(HeldFunds::frozen).containsOnly(0L);
        for (Slice slice : gateway.getHolder().getSlices()) {
            assertThat(slice.getIdle())
                    .as(ResourceIds.describeResource(slice.getResource()))
                    .isEqualTo(peers.getOutstanding(slice.getResource()));
        }
    }

    /** Checks the events since the previous call. */
    public void expectEvents(String... summaries) {
        assertThat(events.subList(checkedEventCount, events.size()))
                .map(Event::toSummary)
                .containsExactly(summaries);
        skipEvents();
    }

    public void skipEvents() {
        checkedEventCount = events.size();
    }

    public Event getLastEvent() {
        return events.get(events.size() - 1);
    }

    /** Sends a day order that opens long lots of {@code MINI}, unless {@code changes} says otherwise. */
    public long sendOrder(int account, long orderId, long quantity, long price, Consumer<NewOrderEncoder> changes) {
        return sendRequest(Messages.encode(
                new NewOrderEncoder(),
                order -> changes.accept(order.account(account)
                        .orderId(orderId)
                        .quantity(quantity)
                        .price(price * Prices.ONE)
                        .contract(MINI)
                        .side(Side.BUY)
                        .effect(Effect.OPEN)
                        .timeInForce(TimeInForce.DAY))));
    }

    public long sendOrder(int account, long orderId, long quantity, long price) {
        return sendOrder(account, orderId, quantity, price, order -> {});
    }

    /** Sends a sell order of {@code HOLDING_ACCOUNT}. */
    public long sendSell(long orderId, long quantity, Effect effect) {
        return sendOrder(
                HOLDING_ACCOUNT,
                orderId,
                quantity,
                100,
                order -> order.side(Side.SELL).effect(effect));
    }

    /** Sends an order and checks that it is accepted, with the ledger's help if necessary. */
    public void placeOrder(int account, long orderId, long quantity, long price) {
        placeOrder(account, orderId, Side.BUY, quantity, price);
    }

    public void placeOrder(int account, long orderId, Side side, long quantity, long price) {
        sendOrder(account, orderId, quantity, price, order -> order.side(side));
        runLedger();

        assertThat(getLastEvent().toSummary()).startsWith("accepted " + orderId);
        skipEvents();
    }

    public long sendCancel(int account, long orderId) {
        return sendRequest(Messages.encode(
                new CancelOrderEncoder(), cancel -> cancel.account(account).orderId(orderId)));
    }

    public long sendReplace(int account, long orderId, long quantity, long price) {
        return sendRequest(Messages.encode(
                new ReplaceOrderEncoder(),
                replace -> replace.account(account)
                        .orderId(orderId)
                        .quantity(quantity)
                        .price(price * Prices.ONE)));
    }

    public long sendMassCancel(int member, int account, int contract, Side side) {
        return sendRequest(Messages.encode(
                new MassCancelEncoder(),
                cancel -> cancel.member(member)
                        .account(account)
                        .contract(contract)
                        .side(side)));
    }

    /** Returns the request's id. */
    public long sendRequest(byte[] request) {
        return sendRequests(List.of(request));
    }

    /** Sends one batch, and returns the id of its first request. */
    public long sendRequests(List<byte[]> requests) {
        long firstRequestId = gateway.getNextRequestId(clientId);
        LongStream.range(firstRequestId, firstRequestId + requests.size()).forEach(unansweredRequestIds::add);
        var bytes = new ByteArrayOutputStream();
        requests.forEach(bytes::writeBytes);
        applyBatch(firstRequestId, bytes.toByteArray());
        return firstRequestId;
    }

    public void applyBatch(long requestId, byte[] request) {
        byte[] header = Messages.encode(
                new RequestBatchEncoder(), batch -> batch.clientId(clientId).firstRequestId(requestId));
        applyCommand(ByteBuffer.allocate(header.length + request.length)
                .put(header)
                .put(request)
                .array());
    }

    public void applyCommand(byte[] command) {
        applyEntry(replica -> {
            var buffer = new UnsafeBuffer(command);
            // The restored copy gets no preview, so each test also checks that prefetching changes nothing.
            if (replica == gateway) {
                replica.previewInput(new InputCursor().wrapPayload(InputCursor.NO_GROUP, buffer, 0, command.length));
            }
            replica.onCommand(buffer, 0, command.length);
        });
    }

    public <E extends MessageEncoderFlyweight> void sendFromShard(E encoder, Consumer<E> fields) {
        applyMessage(SHARD_GROUP, new UnsafeBuffer(Messages.encode(encoder, fields)));
    }

    public void applyMessage(int sourceGroup, DirectBuffer message) {
        applyEntry(replica -> replica.onMessage(sourceGroup, message, 0, message.capacity()));
    }

    public void setMark(long price) {
        applyMessage(ENGINE_GROUP, new UnsafeBuffer(Messages.encode(new PriceSetEncoder(), set -> {
            var prices = new ContractPrices();
            prices.resetPrices(gateway.getReferenceData().getContract(MINI));
            prices.mark = price * Prices.ONE;
            prices.resetRange();
            prices.widenBounds(prices.mark, prices.mark);
            prices.encodeRow(
                    MINI,
                    set.fromOperator(Flag.FALSE)
                            .complete(Flag.TRUE)
                            .contractsCount(1)
                            .next());
        })));
    }

    public void setMarginCall(boolean isInMarginCall) {
        sendFromShard(
                new MarginCallStatusEncoder(),
                status -> status.member(MEMBER).inMarginCall(Messages.toFlag(isInMarginCall)));
    }

    public void applyUpdates(ReferenceUpdate... updates) {
        applyMessage(SHARD_GROUP, new UnsafeBuffer(ExchangeSettings.encodeReferenceChange(List.of(updates))));
    }

    public void advanceTime(Duration duration) {
        long endNs = nowNs + duration.toNanos();
        while (gateway.getNextDeadlineNs() <= endNs) {
            nowNs = Math.max(nowNs, gateway.getNextDeadlineNs());
            applyEntry(replica -> {});
            assertThat(gateway.getNextDeadlineNs())
                    .as("deadline after a timer entry")
                    .isGreaterThan(nowNs);
        }
        nowNs = endNs;
    }

    /** Delivers messages between the gateway, the shards and the other holders until none is in flight. The
     * engine then decides the orders that lacked lots at the gateway. */
    public void runLedger() {
        for (int messageCount = 0; peers.deliverMessage(nowNs); messageCount++) {
            assertThat(messageCount).as("messages without new input").isLessThan(10_000);
        }
        if (engine.hasUndecidedOrder()) {
            runEngine();
            runLedger();
        }
    }

    /** Lets the engine answer all amendments, removals and undecided orders. */
    public void runEngine() {
        deliverEngineReports();
        engine.readAllMessages();
        deliverEngineReports();
    }

    public void deliverEngineReports() {
        List<byte[]> reports = List.copyOf(engineReports);
        engineReports.clear();
        deliveredAdmissionCount = engine.admittedOrders.size();
        applyEntry(replica ->
                reports.forEach(report -> replica.onMessage(ENGINE_GROUP, new UnsafeBuffer(report), 0, report.length)));
    }

    public ScriptedEngine.EngineOrder getEngineOrder(long orderId) {
        return engineOrdersById.get(orderId);
    }

    public void fillOrder(long orderId, int quantity, long price) {
        executeFill(getEngineOrder(orderId), quantity, price * Prices.ONE);
        deliverEngineReports();
    }

    public void removeOrder(long orderId, Reason reason) {
        engine.remove(getEngineOrder(orderId), reason);
        deliverEngineReports();
    }

    /** Fills at the engine and the ledger. The report to the gateway stays in flight. */
    public void executeFill(ScriptedEngine.EngineOrder order, int quantity, long price) {
        ReferenceData referenceData = gateway.getReferenceData();
        long collected = order.isOpening ? quantity * referenceData.computeLotMargin(order.contract, price) : 0;
        long freeze = Math.max(0, quantity * order.lotMargin);
        long frozenAmount = Math.min(collected, freeze);
        int oldEngineLots = order.getEngineLots();
        engine.fill(order, quantity, price, frozenAmount, collected - frozenAmount);

        Contract contract = referenceData.getContract(order.contract);
        long engineLots = (long) (oldEngineLots - order.getEngineLots()) * contract.weight();
        long lots = (long) quantity * contract.weight() * (order.isOpening ? 1 : -1);
        long funds = ResourceIds.getFunds(referenceData.getAccountMember(order.account));
        peers.settle(funds, 0, order.epoch, freeze, nowNs);
        peers.releaseSettled(funds, freeze - frozenAmount, nowNs);
        for (long limit : listLimits(order)) {
            peers.settle(limit, ENGINE_GROUP, 0, engineLots, nowNs);
            peers.settle(limit, 0, order.epoch, lots - engineLots, nowNs);
        }
    }

    private Reason takeEngineLots(ScriptedEngine.EngineOrder order, int lots) {
        long weightedLots = (long) lots
                * gateway.getReferenceData().getContract(order.contract).weight();
        List<Long> limits = listLimits(order);
        if (lots <= 0) {
            limits.forEach(limit -> peers.releaseEngineLots(limit, -weightedLots, nowNs));
        } else if (!peers.takeEngineLots(limits.get(0), weightedLots, nowNs)) {
            return Reason.MEMBER_POSITION_LIMIT;
        } else if (limits.size() > 1 && !peers.takeEngineLots(limits.get(1), weightedLots, nowNs)) {
            peers.releaseEngineLots(limits.get(0), weightedLots, nowNs);
            return Reason.GROUP_POSITION_LIMIT;
        }
        return Reason.NONE;
    }

    private List<Long> listLimits(ScriptedEngine.EngineOrder order) {
        ReferenceData referenceData = gateway.getReferenceData();
        int product = referenceData.getContract(order.contract).product();
        boolean isLong = order.isBuy == order.isOpening;
        long memberLimit = ResourceIds.getMemberLimit(referenceData.getAccountMember(order.account), product, isLong);
        int group = referenceData.getAccountGroup(order.account);
        return group == ReferenceData.NO_GROUP
                ? List.of(memberLimit)
                : List.of(memberLimit, ResourceIds.getGroupLimit(group, product, isLong));
    }

    /** Fences the current epoch at the engine and the shards. The reports to the gateway stay in flight. */
    public void fenceEpoch() {
        int epoch = gateway.getEpoch();
        engine.firstUnfencedEpoch = epoch + 1;
        engineReports.add(Messages.encode(new EpochFencedEncoder(), fence -> fence.epoch(epoch)));
        engine.listOrders().forEach(order -> engine.remove(order, Reason.GATEWAY_FENCED));
        peers.reclaimEpoch(epoch, nowNs);
    }

    public final void applyEntry(Consumer<Gateway> input) {
        ReplicatedGateway.Output output = replicas.applyEntry(nowNs, input);
        int oldOrderCount = engine.listOrders().size();
        for (ReplicatedGateway.Message message : output.messages()) {
            if (message.group() == ENGINE_GROUP) {
                engine.receive(message.buffer());
            } else {
                peers.receive(message.group(), message.buffer());
            }
        }
        Iterator<ScriptedEngine.EngineOrder> placedOrders = engine.listOrders().listIterator(oldOrderCount);
        for (Event event : output.events()) {
            assertThat(event.sequence())
                    .as("sequence")
                    .isEqualTo(skippedSequenceCount + lastSequences.merge(event.account(), 1L, Long::sum));
            if (event.requestId() > 0) {
                recordResponse(event.requestId());
            }
            if (event.type() == EventType.ACCEPTED) {
                engineOrdersById.put(
                        event.orderId(),
                        deliveredAdmissionCount-- > 0 ? engine.admittedOrders.remove() : placedOrders.next());
            }
        }
        assertThat(placedOrders).as("orders placed without an accepted event").isExhausted();
        output.results().keySet().forEach(this::recordResponse);
        events.addAll(output.events());
        results.putAll(output.results());
        // The engine responds to a probe at once.
        if (engine.hasMarkRequest && !replicas.unresponsiveGroups.get(ENGINE_GROUP)) {
            engine.hasMarkRequest = false;
            applyMessage(ENGINE_GROUP, new UnsafeBuffer(Messages.encode(new PollAgesEncoder(), response -> {
                response.enginesCount(1).next().ageNs(0).engine(0);
                response.feedsCount(0);
            })));
        }
    }

    private void recordResponse(long requestId) {
        assertThat(unansweredRequestIds.remove(requestId))
                .as("request %d is answered once", requestId)
                .isTrue();
    }
}
