package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Product;
import io.tidemark.workload.history.HistoryType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * At constant marks, no accepted orders raise a member's requirement and losses beyond its cash by more than one step and a tenth of
 * each closed lot's margin, whichever channels are delayed. The member's accounts hold hedges along a chain of spreads, and it tries to spend and
 * withdraw all that it can. The requirement is computed here from the events, with no code of the product.
 */
class DelayedChannelPropertyTest {
    private static final int PRODUCT_COUNT = 3;
    private static final long LOT_MARGIN = 100_00;
    private static final long CALENDAR_CHARGE = 10_00;
    private static final int CREDIT_PERCENT = 80;
    private static final long MAX_STEP = 10 * LOT_MARGIN;
    private static final long LOSS_PER_TICK = 10_00;

    /** The ratio of the first product in a spread with one lot of equal margin, whose credit is far more than a step. */
    private static final int LARGE_RATIO = 50;

    private static final int LARGE_LOTS = 4;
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
    private boolean hasLosses;

    /** Whether other products form a chain of spreads that is too steep for the estimates to follow any spread. */
    private boolean hasSteepChain;

    private SimulatedRequest.NewOrder farClose;

    /** Each hedged account is short this many lots of the product with the large margin, which no order trades. */
    private int largeLots;

    /** By account, contract, and 0 for long or 1 for short. */
    private long[][][] lots;

    /** Less the losses. */
    private long cash;

    /** Since the latest deposit. */
    private long toleratedLoss;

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
        monthCount = seed % 4 == 3 || seed % 8 == 6 ? 6 : 2;
        secondRatio = seed % 3 == 2 ? 3 : 1;
        hasLosses = seed % 2 == 0;
        hasSteepChain = seed % 16 == 6 || seed % 8 == 7;
        largeLots = seed % 3 == 1 ? LARGE_LOTS : 0;
        exchange = new SimulatedExchange(createExchange(), SimulationConfig.withSeed(seed));
        exchange.addCommitListener(new PromiseCheck(exchange));
        exchange.enableSnapshotChecks();
        exchange.start();

        for (int round = 0; round < ROUND_COUNT; round++) {
            restFarClose();
            for (int step = 0; step < 60; step++) {
                runStep();
            }
            exchange.getCluster().healFaults();
            exchange.waitUntilQuiescent();
            applyOutcomes();

            assertFunded(seed, round);
            fillOrdersWithoutSpareFunds(seed, round);
            long deposit = Math.max(0, computeRequirement() - cash) + random.nextInt(1, 150) * LOT_MARGIN;
            exchange.executeRequest(new SimulatedRequest.Transfer(TransferType.DEPOSIT, 0, ++lastId, deposit));
            cash += deposit;
            toleratedLoss = 0;
        }

        orders.forEach(order -> exchange.sendRequest(new SimulatedRequest.Cancel(order.account(), order.orderId())));
        exchange.waitUntilQuiescent();
        applyOutcomes();
        assertThat(exchange.getFrozenFunds(0)).isZero();
        if (cash > computeRequirement()) {
            confirmMarks();
            var withdrawal =
                    new SimulatedRequest.Transfer(TransferType.WITHDRAW, 0, ++lastId, cash - computeRequirement());
            assertThat(exchange.executeRequest(withdrawal)).as("last cent").isEqualTo(Reason.NONE);
        }
    }

    private void assertFunded(long seed, int round) {
        assertThat(computeRequirement())
                .as("seed %d, round %d", seed, round)
                .isLessThanOrEqualTo(cash + toleratedLoss + MAX_STEP);
    }

    /** Rests a close that lowers the requirement of account 0 and loses as much, in a month that no other order trades. */
    private void restFarClose() {
        if (hasLosses) {
            int contract = random.nextInt(PRODUCT_COUNT) * monthCount;
            long delta = 0;
            for (int month = 0; month < monthCount; month++) {
                delta += lots[0][contract + month][0] - lots[0][contract + month][1];
            }
            Side side = delta > 0 ? Side.SELL : Side.BUY;
            long price = MARK + (delta > 0 ? -10 : 10) * Prices.ONE;
            farClose = new SimulatedRequest.NewOrder(
                    0, ++lastId, contract, side, Effect.CLOSE, Math.max(1, Math.abs(delta)), price, TimeInForce.DAY);
            exchange.sendRequest(farClose);
        }
    }

    /** Spare funds would hide what an order has not frozen. */
    private void fillOrdersWithoutSpareFunds(long seed, int round) {
        if (largeLots > 0) {
            // It may break one count of the spread with the large ratio.
            int quantity = random.nextInt(1, LARGE_RATIO / 2);
            var sell = new SimulatedRequest.NewOrder(
                    random.nextInt(2), ++lastId, 1, Side.SELL, Effect.OPEN, quantity, MARK, TimeInForce.DAY);
            orders.add(sell);
            exchange.executeRequest(sell);
            fillWithoutSpareFunds(sell, quantity);
            assertFunded(seed, round);
        }
        for (int count = 0; count < 6 && !orders.isEmpty(); count++) {
            var order = orders.get(Math.max(0, orders.size() - 1 - random.nextInt(20)));
            fillWithoutSpareFunds(order, drawLots());
            assertFunded(seed, round);
        }
        if (hasLosses) {
            fillWithoutSpareFunds(farClose, farClose.quantity());
            assertFunded(seed, round);
        }
    }

    private void fillWithoutSpareFunds(SimulatedRequest.NewOrder order, long quantity) {
        long spareCents = cash - computeRequirement() - exchange.getFrozenFunds(0);
        if (spareCents > 0) {
            confirmMarks();
            sendWithdrawal(spareCents);
            exchange.waitUntilQuiescent();
        }
        sendCounterOrder(order, quantity);
        exchange.waitUntilQuiescent();
        applyOutcomes();
    }

    /** A withdrawal would otherwise value the positions at the prices of the member's far closes. */
    private void confirmMarks() {
        if (hasLosses) {
            exchange.executeRequest(
                    new SimulatedRequest.OperatorCommand("confirm-" + ++lastId, new Command.ConfirmMarks(null)));
            exchange.waitUntilQuiescent();
        }
    }

    private void sendWithdrawal(long cents) {
        withdrawals.add(exchange.sendRequest(new SimulatedRequest.Transfer(TransferType.WITHDRAW, 0, ++lastId, cents)));
    }

    private void sendCounterOrder(SimulatedRequest.NewOrder order, long quantity) {
        Side side = order.side() == Side.BUY ? Side.SELL : Side.BUY;
        exchange.sendRequest(new SimulatedRequest.NewOrder(
                COUNTERPARTY, ++lastId, order.contract(), side, Effect.OPEN, quantity, order.price(), TimeInForce.IOC));
    }

    /** A close may lose up to 1.2 lot margins. */
    private long drawPrice(Effect effect, Side side) {
        long ticks = hasLosses && effect == Effect.CLOSE && random.nextInt(4) == 0 ? random.nextInt(7, 13) : 0;
        return MARK + (side == Side.BUY ? ticks : -ticks) * Prices.ONE;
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
            sendWithdrawal(drawLots() * LOT_MARGIN);
        } else if (action < 11 || orders.isEmpty()) {
            sendMemberOrder();
        } else {
            var order = orders.get(Math.max(0, orders.size() - 1 - random.nextInt(6)));
            if (action == 11) {
                exchange.sendRequest(new SimulatedRequest.Cancel(order.account(), order.orderId()));
            } else if (action == 12) {
                exchange.sendRequest(new SimulatedRequest.Replace(
                        order.account(), order.orderId(), drawLots(), drawPrice(order.effect(), order.side())));
            } else {
                sendCounterOrder(order, drawLots());
            }
        }
        exchange.runFor(Duration.ofMillis(random.nextInt(4) == 0 ? random.nextInt(80) : random.nextInt(3)));
    }

    private void sendMemberOrder() {
        int account = random.nextBoolean() ? 0 : random.nextInt(COUNTERPARTY);
        boolean isSpender = account == COUNTERPARTY - 1;
        Effect effect = isSpender || random.nextInt(largeLots > 0 ? 2 : 4) == 0 ? Effect.OPEN : Effect.CLOSE;
        int contract = random.nextInt(PRODUCT_COUNT) * monthCount + random.nextInt(hasLosses ? 1 : 0, monthCount);
        Side side = isSpender || random.nextBoolean() ? Side.BUY : Side.SELL;
        var order = new SimulatedRequest.NewOrder(
                account, ++lastId, contract, side, effect, drawLots(), drawPrice(effect, side), TimeInForce.DAY);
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
                long lotLoss =
                        (event.side() == Side.BUY ? 1 : -1) * (event.price() - MARK) / Prices.ONE * LOSS_PER_TICK;
                cash -= event.quantity() * lotLoss;
                toleratedLoss += lotLoss > 0 ? event.quantity() * LOT_MARGIN / 10 : 0;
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
        for (int index = 0; index < lots.length; index++) {
            long[][] account = lots[index];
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
            long shortLargeLots = index < COUNTERPARTY - 1 ? largeLots : 0;
            long largeCount = Math.min(Math.max(0, deltas[0]) / LARGE_RATIO, shortLargeLots);
            requirement += (100 * shortLargeLots - 2 * CREDIT_PERCENT * largeCount) * LARGE_RATIO * LOT_MARGIN / 100;
            deltas[0] -= largeCount * LARGE_RATIO;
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
            // No order or trade has this many lots, so the marks stay constant.
            builder.addProduct(new Product(
                    name,
                    1_000,
                    CALENDAR_CHARGE,
                    10_000_000,
                    10_000_000,
                    Bounds.MAX_ORDER_QUANTITY,
                    Product.NO_LEAD,
                    Bounds.MAX_MARK_VOLUME));
            for (int month = 0; month < monthCount; month++) {
                builder.addContract(name + "M" + month, name, month % 2, "10", "1", "100", "80", "120", "0", 1);
            }
        }
        builder.addProduct("LARGE", "0.1", "0", 10_000_000, 10_000_000)
                .addContract("LARGE", "LARGE", 0, String.valueOf(10 * LARGE_RATIO), "1", "100", "80", "120", "0", 1)
                .addSpread("P0", LARGE_RATIO, "LARGE", 1, "0." + CREDIT_PERCENT);
        for (int product = 1; product < PRODUCT_COUNT; product++) {
            builder.addSpread("P" + (product - 1), 1, "P" + product, secondRatio, "0." + CREDIT_PERCENT);
        }
        for (int link = 0; hasSteepChain && link < 6; link++) {
            builder.addProduct("S" + link, "0.1", "0", 1, 1)
                    .addContract("S" + link, "S" + link, 0, "10", "1", "100", "80", "120", "0", 1);
            if (link > 0) {
                builder.addSpread("S" + (link - 1), 1, "S" + link, 20, "0.5");
            }
        }
        lots = new long[COUNTERPARTY][PRODUCT_COUNT * monthCount][2];
        for (int account = 0; account < COUNTERPARTY - 1; account++) {
            for (long[] sides : lots[account]) {
                long offsettingLots = random.nextInt(1, 4) * 200L;
                sides[0] = offsettingLots + random.nextInt(60);
                sides[1] = offsettingLots + random.nextInt(60);
            }
            lots[account][0][0] += (long) largeLots * LARGE_RATIO;
        }
        cash = computeRequirement() + 100 * LOT_MARGIN;
        builder.addMember("M", String.valueOf(cash / 100)).addMember("N", "1000000000");
        // Trades within one group move no mark.
        for (int account = 0; account <= COUNTERPARTY; account++) {
            builder.addAccount("A" + account, account == COUNTERPARTY ? "N" : "M", account, "G");
        }
        ReferenceData referenceData = builder.build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        for (int account = 0; account < COUNTERPARTY - 1; account++) {
            for (int contract = 0; contract < lots[account].length; contract++) {
                positions.add(account, contract, lots[account][contract][0], lots[account][contract][1]);
            }
            positions.add(account, PRODUCT_COUNT * monthCount, 0, largeLots);
        }
        return new Exchange(referenceData, positions.build());
    }
}
