package io.tidemark.workload.generate;

import io.tidemark.margin.opening.OpeningBooks;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.workload.generate.market.Usage;
import io.tidemark.workload.generate.scenario.OrderSizes;
import io.tidemark.workload.generate.scenario.TrafficPattern;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Derives the equities and position limits of the population from what its orders used at their peak. */
final class Funding {
    private static final int LIMIT_HEADROOM_FACTOR = 2;
    private static final int SPARE_LARGE_ORDER_COUNT = 3;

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
        for (int product = 0; product < population.getProductCount(); product++) {
            for (LimitScope scope : LimitScope.values()) {
                setLimits(builder, pattern, usage, scope, product);
            }
        }
        return builder.build();
    }

    /** Gives each market maker, and each other owner that needs more than the default, a limit of its own. */
    private static void setLimits(
            ReferenceDataBuilder builder, TrafficPattern pattern, Usage usage, LimitScope scope, int product) {
        ReferenceData population = pattern.population.getReferenceData();
        String productName = population.getProduct(product).name();
        boolean isMemberScope = scope == LimitScope.MEMBER;
        int marketMakerCount = isMemberScope ? pattern.population.getMarketMakerCount() : 0;
        long[] limits = new long[isMemberScope ? population.getMemberCount() : population.getGroupCount()];
        Arrays.setAll(
                limits,
                owner -> LIMIT_HEADROOM_FACTOR * usage.getPeakLots(scope, owner, product)
                        + computeRoomLots(
                                pattern.options, owner < marketMakerCount ? OrderSizes.QUOTE : OrderSizes.ORDINARY));
        long defaultLimit = pattern.options.limitRoomOrders().isPresent()
                ? Arrays.stream(limits, marketMakerCount, limits.length).max().orElse(0)
                : (SPARE_LARGE_ORDER_COUNT + 1) * OrderSizes.ORDINARY.getLargeWeightedLots();
        new ReferenceUpdate.SetDefaultLimit(scope, productName, defaultLimit).applyTo(builder);
        for (int owner = 0; owner < limits.length; owner++) {
            if (owner < marketMakerCount || limits[owner] > defaultLimit) {
                String ownerName = isMemberScope ? population.getMember(owner).name() : population.getGroupName(owner);
                builder.setLimit(scope, ownerName, productName, limits[owner]);
            }
        }
    }

    private static long computeRoomLots(WorkloadOptions options, OrderSizes sizes) {
        return options.limitRoomOrders().isPresent()
                ? sizes.getMaxWeightedLots() * options.limitRoomOrders().getAsInt() * options.gatewayCount()
                : sizes.getLargeWeightedLots() * SPARE_LARGE_ORDER_COUNT;
    }
}
