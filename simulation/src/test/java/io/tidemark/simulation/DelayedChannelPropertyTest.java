package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.margin.CarriedPositions;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.ReferenceDataBuilder;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.workload.history.HistoryType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * At constant marks, no accepted orders raise a member's requirement beyond its cash by more than one step, whichever channels are
 * delayed. The member's accounts hold hedges along a chain of spreads, and it tries to spend and withdraw all that it can. The
 * requirement is computed here from the events, with no code of the product.
 */
class DelayedChannelPropertyTest {
    private static final int PRODUCT_COUNT = 3;
    private static final long LOT_MARGIN = 100_00;
    private static final long CALENDAR_CHARGE = 10_00;
    private static final int CREDIT_PERCENT = 80;
    private static final long MAX_STEP = 10 * LOT_MARGIN;
    private static final long MARK = Prices.parse("100");

    /** The member's accounts come before it. */
    private static final int COUNTERPARTY = 3;

    private static final int ROUND_COUNT = 12;

    private final List<SimulatedRequest.NewOrder> orders = new ArrayList<>();
    private final List<Call> withdrawals = new ArrayList<>();
    private SplittableRandom random;
    private SimulatedExchange exchange;
    private int monthCount;
    private int secondRatio;

    /** By account, contract, and 0 for long or 1 for short. */
    private long[][][] lots;

    private long cash;
    private int appliedEventCount;
    private long lastId;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void requirementStaysWithinTheCash(long seed) {
        random = new SplittableRandom(seed);
        // Six months make an account large enough for estimated reserves.
        monthCount = seed % 4 == 3 ? 6 : 2;
        secondRatio = seed % 3 == 2 ? 3 : 1;
        exchange = new SimulatedExchange(createExchange(), SimulationConfig.withSeed(seed));
        exchange.addCommitListener(new PromiseCheck(exchange));
        exchange.enableSnapshotChecks();
        exchange.start();

        for (int round = 0; round < ROUND_COUNT; round++) {
            for (int step = 0; step < 60; step++) {
                runStep();
            }
            exchange.getCluster().healFaults();
            exchange.waitUntilQuiescent();
            applyOutcomes();

            assertThat(computeRequirement())
                    .as("seed %d, round %d", seed, round)
                    .isLessThanOrEqualTo(cash + MAX_STEP);
            long deposit = Math.max(0, computeRequirement() - cash) + random.nextInt(1, 150) * LOT_MARGIN;
            exchange.executeRequest(new SimulatedRequest.Transfer(TransferType.DEPOSIT, 0, ++lastId, deposit));
            cash += deposit;
        }

        orders.forEach(order -> exchange.sendRequest(new SimulatedRequest.Cancel(order.account(), order.orderId())));
        exchange.waitUntilQuiescent();
        applyOutcomes();
        assertThat(exchange.getFrozenFunds(0)).isZero();
        if (cash > computeRequirement()) {
            var withdrawal =
                    new SimulatedRequest.Transfer(TransferType.WITHDRAW, 0, ++lastId, cash - computeRequirement());
            assertThat(exchange.executeRequest(withdrawal)).as("last cent").isEqualTo(Reason.NONE);
        }
    }

    private void runStep() {
        int action = random.nextInt(20);
        if (action == 0) {
            int groupCount = exchange.getLayout().getGroupCount();
            int engine = exchange.getLayout().getEngineGroup(random.nextInt(2));
            int shard = exchange.getLayout().getShardGroup(0);
            int[][] links = {
                {engine, shard}, {engine, 0}, {0, shard}, {random.nextInt(groupCount), random.nextInt(groupCount)}
            };
            int[] link = links[random.nextInt(links.length)];
            if (link[0] != link[1]) {
                exchange.getCluster().blockGroupLink(link[0], link[1]);
            }
        } else if (action == 1) {
            withdrawals.add(exchange.sendRequest(
                    new SimulatedRequest.Transfer(TransferType.WITHDRAW, 0, ++lastId, drawLots() * LOT_MARGIN)));
        } else if (action < 11 || orders.isEmpty()) {
            sendMemberOrder();
        } else {
            var order = orders.get(Math.max(0, orders.size() - 1 - random.nextInt(6)));
            if (action == 11) {
                exchange.sendRequest(new SimulatedRequest.Cancel(order.account(), order.orderId()));
            } else if (action == 12) {
                exchange.sendRequest(new SimulatedRequest.Replace(order.account(), order.orderId(), drawLots(), MARK));
            } else {
                Side side = order.side() == Side.BUY ? Side.SELL : Side.BUY;
                exchange.sendRequest(new SimulatedRequest.NewOrder(
                        COUNTERPARTY,
                        ++lastId,
                        order.contract(),
                        side,
                        Effect.OPEN,
                        drawLots(),
                        MARK,
                        TimeInForce.IOC));
            }
        }
        exchange.runFor(Duration.ofMillis(random.nextInt(4) == 0 ? random.nextInt(80) : random.nextInt(3)));
    }

    private void sendMemberOrder() {
        int account = random.nextBoolean() ? 0 : random.nextInt(COUNTERPARTY);
        boolean isSpender = account == COUNTERPARTY - 1;
        boolean isOpening = isSpender || random.nextInt(4) == 0;
        var order = new SimulatedRequest.NewOrder(
                account,
                ++lastId,
                random.nextInt(PRODUCT_COUNT * monthCount),
                isSpender || random.nextBoolean() ? Side.BUY : Side.SELL,
                isOpening ? Effect.OPEN : Effect.CLOSE,
                drawLots(),
                MARK,
                TimeInForce.DAY);
        orders.add(order);
        exchange.sendRequest(order);
    }

    private int drawLots() {
        return random.nextInt(11, 100);
    }

    private void applyOutcomes() {
        List<AuditedEvent> events = exchange.getEvents();
        for (AuditedEvent event : events.subList(appliedEventCount, events.size())) {
            if (event.type() == HistoryType.FILLED && event.account() != COUNTERPARTY) {
                boolean isOpening = event.effect() == Effect.OPEN;
                lots[event.account()][event.contract()][(event.side() == Side.BUY) == isOpening ? 0 : 1] +=
                        isOpening ? event.quantity() : -event.quantity();
            }
        }
        appliedEventCount = events.size();
        for (Call call : withdrawals) {
            cash -= call.getReason() == Reason.NONE ? ((SimulatedRequest.Transfer) call.getRequest()).amountCents() : 0;
        }
        withdrawals.clear();
    }

    /** The calendar charge is below the lot margin, so the gross margin caps nothing. */
    private long computeRequirement() {
        long requirement = 0;
        for (long[][] account : lots) {
            long[] deltas = new long[PRODUCT_COUNT];
            for (int product = 0; product < PRODUCT_COUNT; product++) {
                long longLots = 0;
                long shortLots = 0;
                for (int contract = product * monthCount; contract < (product + 1) * monthCount; contract++) {
                    longLots += Math.max(0, account[contract][0] - account[contract][1]);
                    shortLots += Math.max(0, account[contract][1] - account[contract][0]);
                }
                deltas[product] = longLots - shortLots;
                requirement += Math.abs(deltas[product]) * LOT_MARGIN + Math.min(longLots, shortLots) * CALENDAR_CHARGE;
            }
            for (int first = 0; first + 1 < PRODUCT_COUNT; first++) {
                if (deltas[first] * deltas[first + 1] < 0) {
                    long count = Math.min(Math.abs(deltas[first]), Math.abs(deltas[first + 1]) / secondRatio);
                    requirement -= count * (1 + secondRatio) * LOT_MARGIN * CREDIT_PERCENT / 100;
                    deltas[first + 1] -= Long.signum(deltas[first + 1]) * count * secondRatio;
                }
            }
        }
        return requirement;
    }

    private Exchange createExchange() {
        ReferenceDataBuilder builder = ReferenceData.builder();
        for (int product = 0; product < PRODUCT_COUNT; product++) {
            String name = "P" + product;
            builder.addProduct(name, "0.1", "10", 10_000_000, 10_000_000);
            for (int month = 0; month < monthCount; month++) {
                builder.addContract(name + "M" + month, name, month % 2, "10", "1", "100", "99", "101", "0", 1);
            }
            if (product > 0) {
                builder.addSpread("P" + (product - 1), 1, name, secondRatio, "0." + CREDIT_PERCENT);
            }
        }
        lots = new long[COUNTERPARTY][PRODUCT_COUNT * monthCount][2];
        for (int account = 0; account < COUNTERPARTY - 1; account++) {
            for (long[] sides : lots[account]) {
                long offsettingLots = random.nextInt(1, 4) * 200L;
                sides[0] = offsettingLots + random.nextInt(60);
                sides[1] = offsettingLots + random.nextInt(60);
            }
        }
        cash = computeRequirement() + 100 * LOT_MARGIN;
        builder.addMember("M", String.valueOf(cash / 100)).addMember("N", "1000000000");
        for (int account = 0; account <= COUNTERPARTY; account++) {
            builder.addAccount("A" + account, account == COUNTERPARTY ? "N" : "M", account, "");
        }
        ReferenceData referenceData = builder.build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        for (int account = 0; account < COUNTERPARTY - 1; account++) {
            for (int contract = 0; contract < lots[account].length; contract++) {
                positions.add(account, contract, lots[account][contract][0], lots[account][contract][1]);
            }
        }
        return new Exchange(referenceData, positions.build());
    }
}
