package io.tidemark.workload.generate;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.workload.generate.scenario.Population;
import io.tidemark.workload.generate.scenario.TrafficPattern;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.tape.Tape;
import java.util.SplittableRandom;

/**
 * Generates a workload. The traffic comes first, and equities and limits are then derived from its peaks, which is how
 * each market maker reaches a given share of its credit at any rate and size.
 */
public final class WorkloadGenerator {
    /** An order takes a little over three rows of a tape. */
    private static final long HEAP_BYTES_PER_ORDER = 80;

    private WorkloadGenerator() {}

    /** Returns the workload, or throws an {@link InvalidInputException} if its tape would not fit in the heap. */
    public static Workload generate(WorkloadOptions options) {
        checkHeapSize(options.getOrderCount());
        SplittableRandom random = new SplittableRandom(options.seed());
        Population population = new Population(options, random.split());
        TrafficPattern pattern = options.scenario().createPattern(options, population);
        ReferenceDataBuilder builder = population.getReferenceData().toBuilder();
        pattern.extendReferenceData(builder);
        Exchange unfunded = new Exchange(builder.build(), pattern.createCarriedPositions());

        var traffic = new TrafficGenerator(unfunded, pattern, random.split(), random.split());
        Tape tape = traffic.generateTape();

        ReferenceData funded = Funding.fundPopulation(unfunded, pattern, traffic.getUsage(), random.split());
        return new Workload(Counterparty.balancePositions(new Exchange(funded, unfunded.positions())), tape);
    }

    private static void checkHeapSize(long orderCount) {
        long requiredMib = (orderCount * HEAP_BYTES_PER_ORDER) >> 20;
        long maxMib = Runtime.getRuntime().maxMemory() >> 20;
        if (requiredMib > maxMib) {
            throw new InvalidInputException(
                    "a tape of %d orders needs about %d MiB of heap, but the maximum is %d MiB: lower the rate or the duration"
                            .formatted(orderCount, requiredMib, maxMib));
        }
    }
}
