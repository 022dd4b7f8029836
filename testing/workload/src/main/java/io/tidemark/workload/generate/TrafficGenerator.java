package io.tidemark.workload.generate;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.workload.generate.market.Market;
import io.tidemark.workload.generate.market.Timeline;
import io.tidemark.workload.generate.market.Usage;
import io.tidemark.workload.generate.scenario.TrafficPattern;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.tape.Tape;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates the tape and its peak use. At a high rate the products are divided among partitions, whose markets run concurrently.
 * Their output is merged by time in chunks, so the result depends on the options alone.
 */
final class TrafficGenerator {
    private static final int MIN_PARTITIONED_RATE = 100_000;
    private static final int PARTITION_COUNT = 8;
    private static final int MAX_PENDING_CHUNK_COUNT = 4;

    private final Tape tape;
    private final Usage usage;
    private final ReferenceData referenceData;
    private final ArrivalFlow arrivals;
    private final List<OrderFlow> flows;

    /** One chunk's arrivals, for partitions that run later. */
    private final class ArrivalBuffer implements ArrivalFlow.Listener {
        final List<List<ArrivalFlow.Arrival>> arrivalsByPartition = Stream.<List<ArrivalFlow.Arrival>>generate(
                        ArrayList::new)
                .limit(PARTITION_COUNT)
                .toList();
        long endTimeUs;

        @Override
        public void runUntil(long timeUs) {
            endTimeUs = timeUs;
        }

        @Override
        public void addOrder(ArrivalFlow.Arrival arrival) {
            arrivalsByPartition
                    .get(referenceData.getContract(arrival.contract()).product() % PARTITION_COUNT)
                    .add(arrival);
        }

        Market.Chunk runPartition(int partition) {
            OrderFlow flow = flows.get(partition);
            for (ArrivalFlow.Arrival arrival : arrivalsByPartition.get(partition)) {
                flow.runUntil(arrival.timeUs());
                flow.addOrder(arrival);
            }
            flow.runUntil(endTimeUs);
            return flow.getMarket().takeChunk();
        }
    }

    TrafficGenerator(
            Exchange exchange, TrafficPattern pattern, SplittableRandom scriptRandom, SplittableRandom flowRandom) {
        WorkloadOptions options = pattern.options;
        referenceData = exchange.referenceData();
        tape = Tape.withNamesOf(referenceData);
        long lotsReleaseDelayUs = options.limitRoomOrders().isPresent() ? 0 : TrafficPattern.RELEASE_DELAY_US;
        usage = new Usage(exchange, pattern.getFundsReleaseDelayUs(), lotsReleaseDelayUs);
        List<SplittableRandom> randoms = options.ordersPerSecond() < MIN_PARTITIONED_RATE
                ? List.of(flowRandom)
                : Stream.generate(flowRandom::split).limit(PARTITION_COUNT).toList();
        arrivals = new ArrivalFlow(pattern, flowRandom);
        flows = IntStream.range(0, randoms.size())
                .parallel()
                .mapToObj(partition -> {
                    var market = new Market(exchange, options.firstOrderId());
                    var timeline = new Timeline();
                    pattern.schedulePriceChanges(timeline, market);
                    if (partition == 0) {
                        pattern.scheduleScript(timeline, market, scriptRandom);
                    }
                    return new OrderFlow(exchange, pattern, market, timeline, randoms.get(partition));
                })
                .toList();
    }

    Usage getUsage() {
        return usage;
    }

    /** Each partition, the tape and the usage take the chunks in turn, as a chain of tasks. */
    Tape generateTape() {
        List<CompletableFuture<Market.Chunk>> lastParts = flows.stream()
                .map(flow -> CompletableFuture.completedFuture(flow.getMarket().takeChunk()))
                .toList();
        CompletableFuture<Void> tapeTask = CompletableFuture.completedFuture(null);
        CompletableFuture<Void> usageTask = tapeTask;
        Queue<CompletableFuture<Void>> pendingTasks = new ArrayDeque<>();
        for (int chunk = 0; chunk < arrivals.getChunkCount(); chunk++) {
            List<CompletableFuture<Market.Chunk>> parts = generateChunk(lastParts);
            lastParts = parts;
            CompletableFuture<List<Market.Chunk>> chunks = CompletableFuture.allOf(
                            parts.toArray(CompletableFuture<?>[]::new))
                    .thenApply(unused ->
                            parts.stream().map(CompletableFuture::join).toList());
            tapeTask = tapeTask.thenAcceptBothAsync(
                    chunks.thenApplyAsync(this::sortRows), (unused, appendRows) -> appendRows.run());
            usageTask = usageTask.thenAcceptBothAsync(
                    chunks.thenApplyAsync(TrafficGenerator::sortUpdates),
                    (unused, updates) -> updates.forEach(update -> update.applyTo(usage)));
            pendingTasks.add(CompletableFuture.allOf(tapeTask, usageTask));
            if (pendingTasks.size() > MAX_PENDING_CHUNK_COUNT) {
                pendingTasks.remove().join();
            }
        }
        pendingTasks.forEach(CompletableFuture::join);
        return tape;
    }

    /** A single market shares its random generator with the arrivals, so it runs on their thread. */
    private List<CompletableFuture<Market.Chunk>> generateChunk(List<CompletableFuture<Market.Chunk>> lastParts) {
        if (flows.size() == 1) {
            arrivals.generateChunk(flows.get(0));
            return List.of(
                    CompletableFuture.completedFuture(flows.get(0).getMarket().takeChunk()));
        }
        var buffer = new ArrivalBuffer();
        arrivals.generateChunk(buffer);
        return IntStream.range(0, flows.size())
                .mapToObj(partition -> lastParts.get(partition).thenApplyAsync(last -> buffer.runPartition(partition)))
                .toList();
    }

    /** Returns the task that appends the rows of {@code chunks} to the tape, by rank, partition and index. */
    private Runnable sortRows(List<Market.Chunk> chunks) {
        Tape[] sources = chunks.stream().map(Market.Chunk::rows).toArray(Tape[]::new);
        int maxRowCount =
                Arrays.stream(sources).mapToInt(Tape::getRowCount).max().orElseThrow();
        int rowBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(maxRowCount);
        long firstRank = Arrays.stream(sources)
                .filter(source -> source.getRowCount() > 0)
                .mapToLong(source -> source.getTimeUs(0))
                .min()
                .orElse(0);
        long[] keys =
                new long[Arrays.stream(sources).mapToInt(Tape::getRowCount).sum()];
        int keyCount = 0;
        for (int index = 0; index < sources.length; index++) {
            for (int row = 0; row < sources[index].getRowCount(); row++) {
                long prefix = (sources[index].getTimeUs(row) - firstRank) * PARTITION_COUNT + index;
                keys[keyCount++] = Math.multiplyExact(prefix, 1L << rowBitCount) + row;
            }
        }
        Arrays.sort(keys);
        return () -> {
            for (long key : keys) {
                long prefix = key >> rowBitCount;
                tape.copyRow(
                        sources[(int) (prefix % PARTITION_COUNT)],
                        (int) (key - (prefix << rowBitCount)),
                        (firstRank + prefix / PARTITION_COUNT) / Market.RANKS_PER_US);
            }
        };
    }

    /** A chunk ends with a revaluation of the portfolios. */
    private static List<Usage.Update> sortUpdates(List<Market.Chunk> chunks) {
        List<Usage.Update> updates = new ArrayList<>();
        chunks.forEach(chunk -> updates.addAll(chunk.updates()));
        updates.sort(Comparator.comparingLong(Usage.Update::timeUs));
        long endTimeUs =
                chunks.stream().mapToLong(Market.Chunk::endTimeUs).max().orElseThrow();
        updates.add(new Usage.Call(endTimeUs, target -> target.revaluePortfolios(endTimeUs)));
        return updates;
    }
}
