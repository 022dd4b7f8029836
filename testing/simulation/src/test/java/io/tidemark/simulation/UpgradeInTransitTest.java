package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.engine.Engine;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.Gateway;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.upgrade.PreviousReleases;
import io.tidemark.workload.history.HistoryType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Upgrades a cluster of release 0.4.0 while its channels hold fills, acknowledgements and reserves. Account 0 hedges two months with a lot
 * margin of $100, and account 1 spends the member's other funds at another gateway. No trade moves a mark.
 */
class UpgradeInTransitTest {
    private static final GroupLayout LAYOUT = new GroupLayout(3, 2, 1);
    private static final int GROUP_COUNT = LAYOUT.getGroupCount();
    private static final int SHARD = LAYOUT.getShardGroup(0);
    private static final int X1 = 0;
    private static final int Y = 1;
    private static final int X2 = 2;
    private static final int SPENDER = 1;
    private static final int COUNTERPARTY = 2;
    private static final long EQUITY = 20_000_00;

    /** Exceeds a step, so that every close is funded. */
    private static final int LOT_UNIT = 20;

    private record Order(int account, long orderId, int contract, Side side) {}

    private final Exchange exchange = createExchange();
    private final StateMachine[] groups = new StateMachine[GROUP_COUNT];
    private final PredecessorFactory[] factories = new PredecessorFactory[GROUP_COUNT];

    /** By source and destination. */
    private final List<Queue<byte[]>> channels = Stream.<Queue<byte[]>>generate(ArrayDeque::new)
            .limit((long) GROUP_COUNT * GROUP_COUNT)
            .toList();

    private final BitSet blockedChannels = new BitSet();
    private final List<AuditedEvent> events = new ArrayList<>();
    private final List<Order> orders = new ArrayList<>();
    private final long[] lastRequestIds = new long[LAYOUT.gatewayCount()];
    private long nowNs;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("firstSeed", 0);
        // In seed 884, a swept loan holds the reserve of a fill that its gateway lacks. In 1948, a new close could pass
        // as a step within the carried deficit.
        return LongStream.concat(
                LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 100)), LongStream.of(884, 1948));
    }

    @BeforeEach
    void startPreviousRelease(@TempDir Path directory) throws IOException {
        Path exchangeFile = directory.resolve("exchange.bin");
        exchange.writeBinaryFile(exchangeFile);
        var releases = new PreviousReleases(exchangeFile, LAYOUT, AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS);
        for (int group = 0; group < GROUP_COUNT; group++) {
            factories[group] = releases.createFactory(group, this::addEvent);
            groups[group] = factories[group].createPredecessor(4, createOutbox(group));
            applyEntry(group, StateMachine::onLeaderChange);
        }
        runForMs(20);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void upgradeCancelsNoOrderAndFreesNoFundsTwice(long seed) throws IOException {
        var random = new SplittableRandom(seed);
        runRandomSteps(random, random.nextInt(5, 60));
        int eventCount = events.size();

        upgradeGroups();
        spendAllFunds(random);
        runRandomSteps(random, 50);
        blockedChannels.clear();
        runForMs(1_500);

        assertThat(events.subList(eventCount, events.size()))
                .filteredOn(event -> event.type() == HistoryType.CANCELLED && event.account() != COUNTERPARTY)
                .extracting(AuditedEvent::reason)
                .isSubsetOf(Reason.CANCEL_REQUESTED);
        assertThat(getFunds().requirement() + getFrozenFunds()).isLessThanOrEqualTo(EQUITY);
        orders.forEach(this::sendCancel);
        runForMs(1_000);
        assertExactlyAvailable(EQUITY - getFunds().requirement());
    }

    @Test
    void lossThatAGatewayHasReturnedIsNotLentBeforeItsFill() throws IOException {
        // The close loses 4,000 and frees 2,000.
        sendOrder(COUNTERPARTY, X1, Side.BUY, Effect.OPEN, LOT_UNIT, "80");
        runForMs(20);
        blockChannel(LAYOUT.getEngineGroup(0), SHARD);
        sendOrder(0, X1, Side.SELL, Effect.CLOSE, LOT_UNIT, "80");
        runForMs(20);
        assertThat(events).extracting(AuditedEvent::type).contains(HistoryType.FILLED);

        upgradeGroups();
        runForMs(20);
        sendOrder(SPENDER, Y, Side.BUY, Effect.OPEN, 121, "100");
        runForMs(1_000);

        assertThat(events).last().extracting(AuditedEvent::type).isEqualTo(HistoryType.REJECTED);
        blockedChannels.clear();
        runForMs(1_000);
        assertExactlyAvailable(12_000_00);
    }

    /** B674. The close loses 6,000. At the lower rate it frees 1,200, and release 0.4.0 reserves 4,200 of the rest. */
    @Test
    void lossThatALowerRateHasAddedToTheReserveIsNotLent() throws IOException {
        sendOrder(0, X1, Side.SELL, Effect.CLOSE, 60, "90");
        runForMs(20);
        byte[] command =
                new SimulatedRequest.OperatorCommand("rate", new Command.SetMarginRate("P", 200)).encodeMessage();
        applyEntry(SHARD, machine -> machine.onCommand(new UnsafeBuffer(command), 0, command.length));
        runForMs(200);

        upgradeGroups();
        runForMs(20);

        assertExactlyAvailable(14_600_00);
    }

    private void assertExactlyAvailable(long cents) {
        long lots = cents / 100_00;
        sendOrder(SPENDER, Y, Side.BUY, Effect.OPEN, lots + 1, "100");
        runForMs(200);
        assertThat(events).last().extracting(AuditedEvent::reason).isEqualTo(Reason.INSUFFICIENT_FUNDS);
        if (lots > 0) {
            sendOrder(SPENDER, Y, Side.BUY, Effect.OPEN, lots, "100");
            runForMs(200);
            assertThat(events).last().extracting(AuditedEvent::type).isEqualTo(HistoryType.ACCEPTED);
        }
    }

    private void runRandomSteps(SplittableRandom random, int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            int action = random.nextInt(10);
            long lots = (long) LOT_UNIT * random.nextInt(1, 4);
            if (action < 2) {
                int[] peers = {0, LAYOUT.getEngineGroup(random.nextInt(2)), SHARD};
                int channel = peers[random.nextInt(3)] * GROUP_COUNT + peers[random.nextInt(3)];
                blockedChannels.flip(channel);
            } else if (action < 6 || orders.isEmpty()) {
                Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
                sendOrder(
                        0,
                        random.nextBoolean() ? X1 : X2,
                        side,
                        random.nextInt(3) == 0 ? Effect.OPEN : Effect.CLOSE,
                        lots,
                        "100");
            } else {
                Order order = orders.get(Math.max(0, orders.size() - 1 - random.nextInt(4)));
                if (action < 7) {
                    sendCancel(order);
                } else {
                    Side side = order.side() == Side.BUY ? Side.SELL : Side.BUY;
                    sendOrder(COUNTERPARTY, order.contract(), side, Effect.OPEN, lots, "100");
                }
            }
            runForMs(random.nextInt(8) == 0 ? 20 : random.nextInt(3));
        }
    }

    /** Fills one side of the hedge while some of gateway 0's messages are late, and orders as much as the shard then grants. */
    private void spendAllFunds(SplittableRandom random) {
        blockedChannels.clear();
        if (random.nextBoolean()) {
            blockChannel(0, SHARD);
        }
        for (int engine = 0; engine < LAYOUT.engineCount(); engine++) {
            if (random.nextBoolean()) {
                blockChannel(LAYOUT.getEngineGroup(engine), random.nextInt(4) == 0 ? SHARD : 0);
            }
        }
        runForMs(10);
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        for (int contract : List.of(X1, X2)) {
            sendOrder(COUNTERPARTY, contract, side, Effect.OPEN, 1_000, "100");
        }
        for (int count = 0; count < EQUITY / (LOT_UNIT * 100_00); count++) {
            runForMs(10);
            sendOrder(SPENDER, Y, Side.BUY, Effect.OPEN, LOT_UNIT, "99");
        }
    }

    private void upgradeGroups() throws IOException {
        AllocationPolicy policy = AllocationPolicy.createDefault();
        var opening = new OpeningAllocation(exchange, LAYOUT, policy);
        for (int group = 0; group < GROUP_COUNT; group++) {
            var snapshot = new ByteArrayOutputStream();
            factories[group].writeCurrentSnapshot(groups[group], new DataOutputStream(snapshot));
            int index = LAYOUT.getIndexInRole(group);
            Outbox outbox = createOutbox(group);
            groups[group] = switch (LAYOUT.getRole(group)) {
                case GATEWAY -> new Gateway(index, LAYOUT, exchange, opening, policy, outbox, this::addEvent);
                case ENGINE -> new Engine(index, LAYOUT, exchange, opening, policy, outbox, (client, id, reason) -> {});
                case LEDGER -> new Ledger(index, LAYOUT, exchange, opening, policy, outbox, (buffer, at, size) -> {});
            };
            groups[group].readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
            applyEntry(group, machine -> {
                machine.onUpgrade(4);
                machine.limitOmittedTime(0);
                machine.onLeaderChange();
            });
        }
    }

    private LedgerFunds getFunds() {
        return ((Ledger) groups[SHARD])
                .listFunds(new LedgerRequest.ListFunds("M", Page.Cursor.START))
                .rows()
                .get(0);
    }

    private long getFrozenFunds() {
        return ((Gateway) groups[0]).getView().getFrozenFunds(0)
                + ((Gateway) groups[SPENDER]).getView().getFrozenFunds(0);
    }

    private void sendOrder(int account, int contract, Side side, Effect effect, long lots, String price) {
        var order = new Order(account, lastRequestIds[account] + 1, contract, side);
        boolean isImmediate = account == COUNTERPARTY && price.equals("100");
        if (account != COUNTERPARTY) {
            orders.add(order);
        }
        sendRequest(
                account,
                Messages.encode(
                        new NewOrderEncoder(),
                        message -> message.account(account)
                                .orderId(order.orderId())
                                .quantity(lots)
                                .price(Prices.parse(price))
                                .contract(contract)
                                .side(side)
                                .effect(effect)
                                .timeInForce(isImmediate ? TimeInForce.IOC : TimeInForce.DAY)));
    }

    private void sendCancel(Order order) {
        sendRequest(
                order.account(),
                Messages.encode(
                        new CancelOrderEncoder(),
                        message -> message.account(order.account()).orderId(order.orderId())));
    }

    private void sendRequest(int gateway, byte[] request) {
        byte[] header = Messages.encode(
                new RequestBatchEncoder(), batch -> batch.clientId(1).firstRequestId(++lastRequestIds[gateway]));
        byte[] command = ByteBuffer.allocate(header.length + request.length)
                .put(header)
                .put(request)
                .array();
        applyEntry(gateway, machine -> machine.onCommand(new UnsafeBuffer(command), 0, command.length));
    }

    private void blockChannel(int source, int destination) {
        blockedChannels.set(source * GROUP_COUNT + destination);
    }

    /** In each millisecond, every group applies one entry with the messages of its open channels. */
    private void runForMs(int durationMs) {
        for (int step = 0; step < durationMs; step++) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(1);
            for (int group = 0; group < GROUP_COUNT; group++) {
                int destination = group;
                applyEntry(group, machine -> deliverMessages(destination, machine));
            }
        }
    }

    private void deliverMessages(int destination, StateMachine machine) {
        for (int source = 0; source < GROUP_COUNT; source++) {
            Queue<byte[]> channel = channels.get(source * GROUP_COUNT + destination);
            int count = blockedChannels.get(source * GROUP_COUNT + destination) ? 0 : channel.size();
            for (; count > 0; count--) {
                byte[] message = channel.remove();
                machine.onMessage(source, new UnsafeBuffer(message), 0, message.length);
            }
        }
    }

    private void applyEntry(int group, Consumer<StateMachine> body) {
        groups[group].beginEntry(nowNs, TimeUnit.NANOSECONDS.toMicros(nowNs));
        body.accept(groups[group]);
        groups[group].endEntry();
    }

    private Outbox createOutbox(int source) {
        return new Outbox() {
            @Override
            public void send(int group, DirectBuffer buffer, int offset, int length) {
                byte[] message = new byte[length];
                buffer.getBytes(offset, message);
                channels.get(source * GROUP_COUNT + group).add(message);
            }

            @Override
            public boolean isResponsive(int group) {
                return true;
            }
        };
    }

    @SuppressWarnings("UnusedVariable") // It implements a listener.
    private void addEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
        events.add(AuditedEvent.fromMessage(Messages.wrapDecoder(new AccountEventDecoder(), buffer, offset)));
    }

    private static Exchange createExchange() {
        ReferenceData referenceData = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 1_000_000, 1_000_000)
                .addProduct("Q", "0.1", "0", 1_000_000, 1_000_000)
                .addContract("X1", "P", 0, "10", "1", "100", "80", "120", "0", 1)
                .addContract("Y", "Q", 1, "10", "1", "100", "80", "120", "0", 1)
                .addContract("X2", "P", 1, "10", "1", "100", "80", "120", "0", 1)
                .addMember("M", "20000")
                .addMember("N", "1000000000")
                .addAccount("A0", "M", 0, "G")
                .addAccount("A1", "M", SPENDER, "G")
                .addAccount("A2", "N", COUNTERPARTY, "G")
                .build();
        return new Exchange(
                referenceData,
                CarriedPositions.builder(referenceData)
                        .add(0, X1, 160, 0)
                        .add(0, X2, 0, 100)
                        .build());
    }
}
