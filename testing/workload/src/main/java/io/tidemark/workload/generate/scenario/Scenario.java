package io.tidemark.workload.generate.scenario;

import io.tidemark.protocol.Codes;
import java.time.Duration;
import java.util.SplittableRandom;

/** The named kinds of traffic. Each is described in docs/workloads.md and by its {@link TrafficPattern}. */
public enum Scenario {
    ORDINARY,
    MARKET_MAKER_DRAIN,
    UNFUNDED_FLOOD,
    POSITION_LIMIT_RACE,
    PRICE_MOVE,
    GATEWAY_LOSS,
    TRANSFERS,
    OPENING_BURST,
    HOT_GATEWAY,
    HOT_CONTRACT;

    /** Returns the name used on the command line, such as {@code market-maker-drain}. */
    @Override
    public String toString() {
        return Codes.getCode(this).replace('_', '-');
    }

    public TrafficPattern createPattern(WorkloadOptions options, Population population) {
        return switch (this) {
            case ORDINARY -> new TrafficPattern(options, population);
            case MARKET_MAKER_DRAIN -> new DrainPattern(options, population);
            case UNFUNDED_FLOOD -> new UnfundedFloodPattern(options, population);
            case POSITION_LIMIT_RACE -> new LimitRacePattern(options, population);
            case PRICE_MOVE -> new PriceMovePattern(options, population);
            case GATEWAY_LOSS -> new GatewayLossPattern(options, population);
            case TRANSFERS -> new TransferPattern(options, population);
            case OPENING_BURST -> new OpeningBurstPattern(options, population);
            case HOT_GATEWAY ->
                new TrafficPattern(options, population) {
                    @Override
                    public int selectAccount(long timeUs, SplittableRandom random) {
                        return population.selectMarketMakerAccount(Population.MARKET_MAKER, 0, random);
                    }
                };
            case HOT_CONTRACT ->
                new TrafficPattern(options, population) {
                    @Override
                    public int selectContract(int account, SplittableRandom random) {
                        return 0;
                    }
                };
        };
    }

    /** A drain needs quotes that outlive it, so that they are most of the market maker's use of credit. */
    Duration getDefaultQuoteLifetime() {
        return Duration.ofMillis(this == MARKET_MAKER_DRAIN ? 1_000 : 40);
    }
}
