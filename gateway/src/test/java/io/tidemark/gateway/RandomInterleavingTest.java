package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.query.LiveOrder;
import io.tidemark.protocol.lots.OrderLots;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.ReduceFrozenEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves random requests with delayed reports, grants, timers and faults under tight credit. The fixture checks
 * the sequences, the responses, the conservation of credit and a restore from a snapshot at every entry.
 */
class RandomInterleavingTest extends GatewayFixture {
    private static final int STEP_COUNT = 1_000;

    private final List<Integer> accountsByOrderId = new ArrayList<>(List.of(ACCOUNT));
    private SplittableRandom random;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("tidemark.seedCount", 6));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void ordersAtTheEngineAreAlwaysCovered(long seed) {
        random = new SplittableRandom(seed);
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
            verifyCoverage(MEMBER);
            verifyCoverage(OTHER_MEMBER);
        }
        assertThat(events).map(Event::type).contains(EventType.ACCEPTED, EventType.REJECTED, EventType.CANCELLED);
    }

    private void runStep() {
        int recentOrderId = Math.max(0, accountsByOrderId.size() - 1 - random.nextInt(6));
        int recentAccount = accountsByOrderId.get(recentOrderId);
        switch (random.nextInt(16)) {
            case 0, 1 -> sendRandomOrder();
            case 2, 3, 4 -> sendReplace(recentAccount, recentOrderId, random.nextInt(1, 20), drawPrice());
            case 5 -> sendCancel(recentAccount, recentOrderId);
            case 6 -> fillRandomOrder();
            case 7, 8 -> engine.readAllMessages();
            case 9, 10 -> deliverEngineReports();
            case 11 -> advanceTime(Duration.ofMillis(random.nextInt(40)));
            case 12 -> applyRandomControlInput();
            default -> {
                for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
                    peers.deliverMessage(nowNs);
                }
            }
        }
    }

    private void sendRandomOrder() {
        int account = random.nextInt(REMOTE_ACCOUNT);
        accountsByOrderId.add(account);
        sendOrder(
                account,
                accountsByOrderId.size() - 1,
                random.nextInt(1, 15),
                drawPrice(),
                order -> order.contract(random.nextInt(2))
                        .side(Side.get((short) random.nextInt(2)))
                        .effect(Effect.get((short) random.nextInt(3)))
                        .timeInForce(random.nextInt(10) == 0 ? TimeInForce.IOC : TimeInForce.DAY));
    }

    private void fillRandomOrder() {
        List<ScriptedEngine.EngineOrder> orders = engine.listOrders();
        if (!orders.isEmpty()) {
            ScriptedEngine.EngineOrder order = orders.get(Math.max(0, orders.size() - 1 - random.nextInt(4)));
            executeFill(order, Math.min(random.nextInt(1, 5), order.quantity - order.filledQuantity), order.price);
        }
    }

    private void applyRandomControlInput() {
        switch (random.nextInt(16)) {
            case 0 -> applyEntry(Gateway::onLeaderChange);
            case 1 -> {
                deliverEngineReports();
                fenceEpoch();
                deliverEngineReports();
            }
            case 2 -> sendMassCancel(random.nextInt(2), -1, -1, Side.NULL_VAL);
            case 3 ->
                sendFromShard(
                        new ReduceFrozenEncoder(),
                        target -> target.member(MEMBER).maxFrozen(200_00));
            case 4, 5, 6 -> setMarginCall(random.nextInt(4) == 0);
            default -> setMark(drawPrice());
        }
    }

    private int drawPrice() {
        return random.nextInt(50, 105);
    }

    /** Whatever is in flight, the gateway holds at least what the engine's current versions can still spend. */
    private void verifyCoverage(int member) {
        List<LiveOrder> orders = view.listLiveOrders(member);
        assertThat(orders.stream().mapToLong(LiveOrder::frozen).sum()
                        + gateway.getCloseReserves(member)
                        + gateway.getWithheldCredit(member)
                        + view.listOrderLots().stream()
                                .filter(order -> gateway.getReferenceData().getAccountMember(order.account()) == member)
                                .mapToLong(OrderLots::undecidedCents)
                                .sum())
                .isEqualTo(view.getFrozenFunds(member));
        for (LiveOrder order : orders) {
            ScriptedEngine.EngineOrder engineOrder = getEngineOrder(order.orderId());
            int openQuantity = engineOrder.quantity - engineOrder.filledQuantity;
            // A close that the engine has already converted holds its lots of the limits instead of the position.
            if (engineOrder.isOpening == (order.effect() == Effect.OPEN)) {
                assertThat(order.heldLots()).isGreaterThanOrEqualTo(openQuantity);
            }
            assertThat(order.frozen()).isGreaterThanOrEqualTo(openQuantity * engineOrder.lotMargin);
        }
    }
}
