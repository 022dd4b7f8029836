package io.tidemark.workload.generate;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.LimitScope;
import io.tidemark.margin.OpeningBooks;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.ReferenceDataBuilder;
import io.tidemark.margin.ReferenceUpdate;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Derives the equities and position limits of the population from what its orders used at their peak. */
final class Funding {
    private static final int LIMIT_HEADROOM_FACTOR = 2;
    private static final long LIMIT_GRANULARITY = 1_000;

    // In weighted lots.
    private static final long LARGEST_ORDINARY_ORDER = 200;
    private static final long LARGEST_QUOTE = 500;

    private Funding() {}

    /** Returns the reference data of {@code exchange} with final equities and limits. */
    static ReferenceData fundPopulation(
            Exchange exchange, TrafficPattern pattern, Usage usage, SplittableRandom random) {
        ReferenceData population = pattern.population.getReferenceData();
        ReferenceDataBuilder builder = exchange.referenceData().toBuilder();
        long[] openingRequirements = OpeningBooks.computeRequirements(exchange);
        for (int member = 0; member < population.getMemberCount(); member++) {
            long equityCents = pattern.chooseEquityCents(member, usage.getPeakFundsCents(member), random);
            builder.setEquity(population.getMember(member).name(), Math.max(equityCents, openingRequirements[member]));
        }
        String marketMaker = population.getMember(Population.MARKET_MAKER).name();
        long roomOrders = (long) pattern.options.limitRoomOrders() * pattern.options.gatewayCount();
        for (int product = 0; product < population.getProductCount(); product++) {
            String name = population.getProduct(product).name();
            long memberLimit = chooseLimit(
                    usage,
                    LimitScope.MEMBER,
                    IntStream.range(1, population.getMemberCount()),
                    product,
                    roomOrders * LARGEST_ORDINARY_ORDER);
            long groupLimit = chooseLimit(
                    usage,
                    LimitScope.GROUP,
                    IntStream.range(0, population.getGroupCount()),
                    product,
                    roomOrders * LARGEST_ORDINARY_ORDER);
            long marketMakerLimit = chooseLimit(
                    usage,
                    LimitScope.MEMBER,
                    IntStream.of(Population.MARKET_MAKER),
                    product,
                    roomOrders * LARGEST_QUOTE);
            new ReferenceUpdate.SetDefaultLimit(LimitScope.MEMBER, name, memberLimit).applyTo(builder);
            new ReferenceUpdate.SetDefaultLimit(LimitScope.GROUP, name, groupLimit).applyTo(builder);
            builder.setLimit(LimitScope.MEMBER, marketMaker, name, marketMakerLimit);
        }
        return builder.build();
    }

    private static long chooseLimit(Usage usage, LimitScope scope, IntStream owners, int product, long roomLots) {
        long peakLots = owners.mapToLong(owner -> usage.getPeakLots(scope, owner, product))
                .max()
                .orElse(0);
        return ((peakLots * LIMIT_HEADROOM_FACTOR + roomLots) / LIMIT_GRANULARITY + 1) * LIMIT_GRANULARITY;
    }
}
