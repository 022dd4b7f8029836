package io.tidemark.workload.generate.scenario;

import io.tidemark.workload.generate.market.ModelOrder;
import java.util.SplittableRandom;

/**
 * Every member trades through gateway 0 and keeps orders resting there for seconds, so that the gateway holds frozen and
 * idle credit of all of them whenever it is stopped. The tape cannot stop it: the test or the operator does.
 */
final class GatewayLossPattern extends TrafficPattern {
    private static final double FIRST_ACCOUNT_ORDER_SHARE = 0.02;
    private static final long MAX_LIFETIME_US = 5_000_000;

    GatewayLossPattern(WorkloadOptions options, Population population) {
        super(options, population);
    }

    @Override
    public int selectAccount(long timeUs, SplittableRandom random) {
        int account = super.selectAccount(timeUs, random);
        return !population.isMarketMakerAccount(account) && random.nextDouble() < FIRST_ACCOUNT_ORDER_SHARE
                ? population.getFirstAccount(random.nextInt(population.getMarketMakerCount(), options.memberCount()))
                : account;
    }

    @Override
    public long drawCancelTimeUs(long timeUs, ModelOrder order, SplittableRandom random) {
        int member = population.getReferenceData().getAccountMember(order.account);
        return !population.isMarketMaker(member) && order.account == population.getFirstAccount(member)
                ? timeUs + random.nextLong(MAX_LIFETIME_US)
                : super.drawCancelTimeUs(timeUs, order, random);
    }
}
