package io.tidemark.workload.generate;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.workload.generate.market.Market;
import io.tidemark.workload.generate.market.ModelOrder;
import io.tidemark.workload.generate.market.Timeline;
import io.tidemark.workload.generate.scenario.OrderSizes;
import io.tidemark.workload.generate.scenario.TrafficPattern;
import io.tidemark.workload.tape.Tape;
import java.util.SplittableRandom;

/** Draws the terms of the new orders in one {@link Market}, and schedules their replaces and cancels. */
final class OrderFlow implements ArrivalFlow.Listener {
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
    private final SplittableRandom random;

    /** The carried lots that remain even if every order that may close has filled, whatever the cluster's timing. */
    private final PositionStore closableLots;

    /** The orders so far, each weighted with the fill factor of its time. */
    private double weightedOrderCount;

    private abstract static class OrderEvent extends Timeline.Event {
        final ModelOrder order;

        OrderEvent(ModelOrder order) {
            this.order = order;
        }

        @Override
        public long prefetchState() {
            return order.account + (order.next == null ? 0 : order.lotFreezeCents);
        }
    }

    private final class Cancel extends OrderEvent {
        Cancel(ModelOrder order) {
            super(order);
        }

        @Override
        public void run(long timeUs) {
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
        public void run(long timeUs) {
            replaceOrder(timeUs, order, pattern.population.isHedgedAccount(order.account) ? Effect.AUTO : Effect.OPEN);
            scheduleAfter(timeUs);
        }
    }

    OrderFlow(Exchange exchange, TrafficPattern pattern, Market market, Timeline timeline, SplittableRandom random) {
        this.pattern = pattern;
        this.market = market;
        this.timeline = timeline;
        this.random = random;
        closableLots = exchange.createPositionStore(account -> true);
    }

    Market getMarket() {
        return market;
    }

    @Override
    public void runUntil(long timeUs) {
        timeline.runUntil(timeUs);
    }

    @Override
    public void addOrder(ArrivalFlow.Arrival arrival) {
        long timeUs = arrival.timeUs();
        var order = new ModelOrder(arrival.account(), arrival.orderId(), arrival.contract(), random.nextBoolean());
        market.setRank(arrival.rank());
        double fillFactor = pattern.getFillFactor(timeUs);
        double aggressiveShare = market.getFillCount() * ORDERS_PER_FILL < weightedOrderCount
                ? AGGRESSIVE_SHARE_BELOW_FILL_TARGET
                : AGGRESSIVE_SHARE_ABOVE_FILL_TARGET;
        if (random.nextDouble() < aggressiveShare * fillFactor) {
            addAggressiveOrder(timeUs, order);
        } else {
            addRestingOrder(timeUs, order);
        }
        weightedOrderCount += fillFactor;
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

    /** A quote or an order with effect {@code open} changes its quantity.  */
    private void replaceOrder(long timeUs, ModelOrder order, Effect effect) {
        if (order.openLots > 0) {
            long change = order.isQuote || effect == Effect.OPEN ? random.nextInt(-2, 3) : 0;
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
