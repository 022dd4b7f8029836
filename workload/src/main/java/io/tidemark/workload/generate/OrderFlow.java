package io.tidemark.workload.generate;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.PositionStore;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.workload.tape.Tape;
import java.util.SplittableRandom;

/** Draws the new orders of one partition of the products, and schedules their replaces and cancels. */
final class OrderFlow {
    /** The order rate is constant within an interval of this length. */
    private static final long INTERVAL_US = 10_000;

    private static final int INTERVALS_PER_CHUNK = 10;
    private static final double BURST_PROBABILITY = 0.03;
    private static final double BURST_FACTOR = 2;
    private static final int ORDERS_PER_FILL = 10;
    private static final double AGGRESSIVE_SHARE_BELOW_FILL_TARGET = 0.07;
    private static final double AGGRESSIVE_SHARE_ABOVE_FILL_TARGET = 0.02;
    private static final double MARKET_ORDER_SHARE = 0.1;
    private static final int MIN_DEPTH_FOR_MARKET_ORDER = 10;
    private static final double REPLACE_SHARE = 0.1;
    private static final double OPEN_EFFECT_SHARE = 0.7;
    private static final int PRICE_LEVEL_COUNT = 8;
    private static final int MEAN_REPLACES_PER_QUOTE = 2;

    private final TrafficPattern pattern;
    private final Market market;
    private final Timeline timeline;
    private final Partition partition;
    private final SplittableRandom random;
    private final double[] cumulativeWeights;

    /** The carried lots that remain even if every order that may close has filled, whatever the cluster's timing. */
    private final PositionStore closableLots;

    private int nextInterval;

    /** The orders of all partitions so far. */
    private long arrivalCount;

    private long orderCount;

    /** {@code arrivalRandom} gives the times, accounts and contracts of all partitions' orders, and {@code random} the rest. */
    record Partition(int index, int count, SplittableRandom arrivalRandom, SplittableRandom random) {}

    private abstract static class OrderEvent extends Timeline.Event {
        final ModelOrder order;

        OrderEvent(ModelOrder order) {
            this.order = order;
        }

        @Override
        long prefetchState() {
            return order.account + (order.next == null ? 0 : order.lotFreezeCents);
        }
    }

    private final class Cancel extends OrderEvent {
        Cancel(ModelOrder order) {
            super(order);
        }

        @Override
        void run(long timeUs) {
            market.cancelOrder(timeUs, order);
        }
    }

    /** Replaces a quote at random intervals until its cancel. */
    private final class Requote extends OrderEvent {
        private final long cancelTimeUs;

        Requote(ModelOrder order, long cancelTimeUs) {
            super(order);
            this.cancelTimeUs = cancelTimeUs;
        }

        void scheduleAfter(long timeUs) {
            double meanIntervalUs = (double) pattern.options.getQuoteLifetimeUs() / MEAN_REPLACES_PER_QUOTE;
            long requoteTimeUs = timeUs + 1 + TrafficPattern.drawExponentialUs(meanIntervalUs, random);
            if (requoteTimeUs < cancelTimeUs) {
                timeline.scheduleEvent(requoteTimeUs, this);
            }
        }

        @Override
        void run(long timeUs) {
            replaceOrder(timeUs, order, pattern.population.isHedgedAccount(order.account) ? Effect.AUTO : Effect.OPEN);
            scheduleAfter(timeUs);
        }
    }

    OrderFlow(Exchange exchange, TrafficPattern pattern, Market market, Timeline timeline, Partition partition) {
        this.pattern = pattern;
        this.market = market;
        this.timeline = timeline;
        this.partition = partition;
        random = partition.random();
        closableLots = exchange.createPositionStore(account -> true);
        cumulativeWeights = drawCumulativeWeights((int) ((pattern.options.getDurationUs() + INTERVAL_US - 1) / INTERVAL_US));
    }

    int getChunkCount() {
        return (cumulativeWeights.length - 1) / INTERVALS_PER_CHUNK + 2;
    }

    /** The chunks have exactly the order count of the options, with everything on the timeline in between. */
    Market.Chunk generateChunk() {
        while (nextInterval < cumulativeWeights.length) {
            generateInterval(nextInterval);
            if (nextInterval++ % INTERVALS_PER_CHUNK == 0) {
                return market.takeChunk();
            }
        }
        timeline.runUntil(pattern.options.getDurationUs() - 1);
        return market.takeChunk();
    }

    private void generateInterval(int interval) {
        double ordersPerWeight = pattern.options.getOrderCount() / cumulativeWeights[cumulativeWeights.length - 1];
        long startUs = interval * INTERVAL_US;
        long endUs = Math.min(pattern.options.getDurationUs(), startUs + INTERVAL_US);
        long count = Math.round(cumulativeWeights[interval] * ordersPerWeight) - arrivalCount;
        SplittableRandom arrivalRandom = partition.arrivalRandom();
        for (long timeUs : arrivalRandom.longs(count, startUs, endUs).sorted().toArray()) {
            timeline.runUntil(timeUs);
            int account = pattern.selectAccount(timeUs, arrivalRandom);
            int contract = pattern.selectContract(account, arrivalRandom);
            if (market.getReferenceData().getContract(contract).product() % partition.count() == partition.index()) {
                addOrder(timeUs, new ModelOrder(account, contract, random.nextBoolean()));
            } else {
                market.takeOrderId(timeUs, account);
            }
        }
        arrivalCount += count;
    }

    private double[] drawCumulativeWeights(int intervalCount) {
        SplittableRandom arrivalRandom = partition.arrivalRandom();
        double[] weights = new double[intervalCount];
        double total = 0;
        for (int interval = 0; interval < intervalCount; interval++) {
            double factor = arrivalRandom.nextDouble() < BURST_PROBABILITY ? BURST_FACTOR : arrivalRandom.nextDouble(0.75, 1.25);
            total += factor * pattern.getIntensity(interval * INTERVAL_US);
            weights[interval] = total;
        }
        return weights;
    }

    private void addOrder(long timeUs, ModelOrder order) {
        double aggressiveShare = market.getFillCount() * ORDERS_PER_FILL < orderCount
                ? AGGRESSIVE_SHARE_BELOW_FILL_TARGET
                : AGGRESSIVE_SHARE_ABOVE_FILL_TARGET;
        if (random.nextDouble() < aggressiveShare) {
            addAggressiveOrder(timeUs, order);
        } else {
            addRestingOrder(timeUs, order);
        }
        orderCount++;
    }

    private void addAggressiveOrder(long timeUs, ModelOrder order) {
        boolean marketOrder = random.nextDouble() < MARKET_ORDER_SHARE
                && market.getBookSide(order.contract, !order.buy).getOrderCount() >= MIN_DEPTH_FOR_MARKET_ORDER;
        order.price = marketOrder ? Tape.MARKET_PRICE : getPrice(order, -PRICE_LEVEL_COUNT);
        order.openLots = OrderSizes.ORDINARY.drawLots(random);
        market.submitOrder(timeUs, order, drawEffect(order), TimeInForce.IOC);
    }

    private void addRestingOrder(long timeUs, ModelOrder order) {
        boolean quote = pattern.population.isMarketMakerAccount(order.account);
        order.isQuote = quote;
        order.price = drawRestingPrice(order);
        order.openLots = quote
                ? pattern.drawQuoteQuantity(timeUs, market.getReferenceData().getAccountMember(order.account), random)
                : OrderSizes.ORDINARY.drawLots(random);
        Effect effect = quote && !pattern.population.isHedgedAccount(order.account) ? Effect.OPEN : drawEffect(order);
        market.submitOrder(timeUs, order, effect, TimeInForce.DAY);
        long cancelTimeUs = pattern.drawCancelTimeUs(timeUs, order, random);
        if (quote) {
            new Requote(order, cancelTimeUs).scheduleAfter(timeUs);
        } else if (random.nextDouble() < REPLACE_SHARE) {
            timeline.schedule((timeUs + cancelTimeUs) / 2, nowUs -> replaceOrder(nowUs, order, effect));
        }
        timeline.scheduleEvent(cancelTimeUs, new Cancel(order));
    }

    /** A quote or an order with effect {@code open} changes its quantity. Only an opening one grows, because a close needs the position for that. */
    private void replaceOrder(long timeUs, ModelOrder order, Effect effect) {
        if (order.openLots > 0) {
            long change = order.isQuote || effect == Effect.OPEN
                    ? Math.min(random.nextInt(-2, 3), order.opening ? Long.MAX_VALUE : 0)
                    : 0;
            market.replaceOrder(timeUs, order, Math.max(1, order.openLots + change), drawRestingPrice(order));
        }
    }

    private Effect drawEffect(ModelOrder order) {
        if (pattern.population.isHedgedAccount(order.account)) {
            return Effect.AUTO;
        }
        if (random.nextDouble() < OPEN_EFFECT_SHARE) {
            return Effect.OPEN;
        }
        long lots = Math.min(order.openLots, closableLots.getLots(order.account, order.contract, !order.buy));
        closableLots.addLots(order.account, order.contract, !order.buy, -lots);
        return lots == order.openLots ? Effect.CLOSE : Effect.AUTO;
    }

    private long drawRestingPrice(ModelOrder order) {
        return getPrice(order, 1 + random.nextInt(PRICE_LEVEL_COUNT));
    }

    /** Returns the price that is {@code tickCount} ticks less aggressive than the reference price. */
    private long getPrice(ModelOrder order, int tickCount) {
        long distance = tickCount
                * market.getReferenceData().getContract(order.contract).tickSize();
        return market.getReferencePrice(order.contract) + (order.buy ? -distance : distance);
    }
}
