package io.tidemark.simulation.fault;

import io.tidemark.marks.PriceProbes;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.FeedMarks;
import io.tidemark.protocol.admin.MarkSource;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives one product an outside feed that starts and stops at random, and checks that no order is accepted on its stale marks. It has its own
 * random source, so the other draws stay the same.
 */
final class FeedWorkload {
    private static final long BATCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Beyond the age of a stale mark, for the drift of the simulated clocks. */
    private static final long STALE_AGE_NS = PriceProbes.MAX_AGE_NS + TimeUnit.MILLISECONDS.toNanos(100);

    private final RandomCluster cluster;
    private final SimulatedExchange exchange;
    private final SplittableRandom random;
    private final int product;

    /** The orders that were sent while the feed was stale, and that no later batch can have overtaken. */
    private final List<Call> staleOrders = new ArrayList<>();

    private boolean isEnabled;
    private @Nullable Call start;

    /** No prices are newer than this. */
    private long lastPriceTimeNs = Long.MAX_VALUE;

    FeedWorkload(RandomCluster cluster) {
        this.cluster = cluster;
        exchange = cluster.exchange;
        random = new SplittableRandom(Long.reverse(exchange.getConfig().seed()));
        product = exchange.getOpeningBooks().referenceData().getContract(0).product();
    }

    void enableAtRandom() {
        isEnabled = random.nextInt(3) == 0;
    }

    /** The feed runs for all or a part of the phase. */
    void scheduleBatches(long durationNs) {
        if (!isEnabled) {
            return;
        }
        if (start == null && random.nextInt(4) == 0) {
            start = setSource(MarkSource.FEED);
        }
        long endNs = random.nextBoolean() ? durationNs : random.nextLong(durationNs);
        for (long delayNs = 0; delayNs < endNs; delayNs += BATCH_INTERVAL_NS) {
            cluster.getScheduler().schedule(delayNs, this::sendBatch);
        }
    }

    void onRequest(Call call) {
        ReferenceData data = exchange.getOpeningBooks().referenceData();
        if (isEnabled
                && cluster.getScheduler().nanoTime() - STALE_AGE_NS > lastPriceTimeNs
                && call.getRequest() instanceof SimulatedRequest.NewOrder order
                && order.contract() >= 0
                && order.contract() < data.getContractCount()
                && data.getContract(order.contract()).product() == product) {
            staleOrders.add(call);
        }
    }

    /** Returns the product to its trades, so that the final checks can trade. All faults must have ended. */
    void endFeed() {
        boolean hadFeed = start != null;
        isEnabled = false;
        staleOrders.removeIf(call -> !call.isAnswered());
        staleOrders.forEach(call -> Invariant.check(
                call.getReason() != Reason.NONE, "no order is accepted while its feed is stale, unlike " + call));
        cluster.addCount("orders while their feed was stale", staleOrders.size());
        if (hadFeed) {
            exchange.waitUntil("the feed has started", Objects.requireNonNull(start)::isAnswered);
            exchange.waitUntil("the feed has ended", setSource(MarkSource.TRADES)::isAnswered);
        }
    }

    private Call setSource(MarkSource source) {
        String name = exchange.getReferenceData().getProduct(product).name();
        return cluster.sendRequest(
                new SimulatedRequest.OperatorCommand("source-" + source, new Command.SetMarkSource(name, source)));
    }

    private void sendBatch() {
        if (!isEnabled) {
            return;
        }
        ReferenceData data = exchange.getOpeningBooks().referenceData();
        List<FeedMarks.Mark> marks = data.getContracts().stream()
                .filter(contract -> contract.product() == product && random.nextInt(4) > 0)
                .map(contract -> new FeedMarks.Mark(
                        contract.name(),
                        contract.settlementPrice()
                                + (long)
                                        (random.nextGaussian() * (contract.upperLimit() - contract.lowerLimit()) / 20)))
                .toList();
        if (!marks.isEmpty()) {
            staleOrders.removeIf(call -> !call.isAnswered());
            lastPriceTimeNs =
                    start != null && start.isAnswered() ? cluster.getScheduler().nanoTime() : Long.MAX_VALUE;
            try {
                exchange.sendFeedMarks(marks, Duration.ZERO);
                cluster.addCount("batches of a feed", 1);
            } catch (InvalidInputException refusal) {
                // The prices follow the opening limits, which a command may have narrowed since.
                if (marks.stream().allMatch(this::isWithinRangeAtEveryEngine)) {
                    throw refusal;
                }
            }
        }
    }

    private boolean isWithinRangeAtEveryEngine(FeedMarks.Mark mark) {
        return IntStream.range(0, exchange.getLayout().engineCount())
                .mapToObj(engine -> exchange.getEngine(engine).getReferenceData())
                .allMatch(data ->
                        data.getContract(data.requireContract(mark.contract())).isWithinMarkRange(mark.price()));
    }
}
