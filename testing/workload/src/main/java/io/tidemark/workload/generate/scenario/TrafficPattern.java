package io.tidemark.workload.generate.scenario;

import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.model.Member;
import io.tidemark.workload.generate.market.Market;
import io.tidemark.workload.generate.market.ModelOrder;
import io.tidemark.workload.generate.market.Timeline;
import java.util.SplittableRandom;

/**
 * Ordinary traffic. Every other scenario overrides the aspects in which it differs. Markets call a pattern concurrently, so only
 * {@link #selectAccount} may change its state.
 */
public class TrafficPattern {
    /** For this long a cancelled order still counts toward the peak use, as it does until a cluster confirms the cancel. */
    public static final long RELEASE_DELAY_US = 50_000;

    private static final long MEAN_ORDER_LIFETIME_US = 200_000;

    public final WorkloadOptions options;
    public final Population population;

    TrafficPattern(WorkloadOptions options, Population population) {
        this.options = options;
        this.population = population;
    }

    /** Appends the products, members and accounts of scripted rows, with their final equity and limits. */
    public void extendReferenceData(ReferenceDataBuilder builder) {}

    public CarriedPositions createCarriedPositions() {
        return population.getPositions();
    }

    /** Is called for every partition, unlike {@link #scheduleScript}. */
    public void schedulePriceChanges(Timeline timeline, Market market) {}

    /** Schedules rows on top of the random traffic. They draw from their own {@code random}, so they do not alter it. */
    public void scheduleScript(Timeline timeline, Market market, SplittableRandom random) {}

    /** Returns the number of new orders, without the scripted ones. */
    public long getOrderCount() {
        return options.getOrderCount();
    }

    /** Returns the fills for each order at {@code timeUs}, relative to ordinary traffic. */
    public double getFillFactor(long timeUs) {
        return 1;
    }

    /** Returns the relative order rate at {@code timeUs}, before random bursts. */
    public double getIntensity(long timeUs) {
        return 1;
    }

    public int selectAccount(long timeUs, SplittableRandom random) {
        int member = population.selectMarketMaker(random);
        return population.isMarketMaker(member)
                ? population.selectMarketMakerAccount(member, selectMarketMakerGateway(timeUs, member, random), random)
                : population.selectOrdinaryAccount(random);
    }

    int selectMarketMakerGateway(long timeUs, int member, SplittableRandom random) {
        return population.selectMarketMakerGateway(member, random);
    }

    public int selectContract(int account, SplittableRandom random) {
        return population.selectContract(account, random);
    }

    /** Returns the quantity of a resting order of a market maker. */
    public long drawQuoteQuantity(long timeUs, int member, SplittableRandom random) {
        return OrderSizes.QUOTE.drawLots(random);
    }

    /** Returns how long a cancelled order counts toward its member's peak use of funds. */
    public long getFundsReleaseDelayUs() {
        return RELEASE_DELAY_US;
    }

    /** Returns when a resting order is cancelled. An order whose time lies beyond the tape stays on the book. */
    public long drawCancelTimeUs(long timeUs, ModelOrder order, SplittableRandom random) {
        return population.isMarketMakerAccount(order.account)
                ? timeUs + (long) (options.getQuoteLifetimeUs() * random.nextDouble(0.5, 1.5))
                : timeUs + drawExponentialUs(MEAN_ORDER_LIFETIME_US, random);
    }

    /** {@code Math.log} is several times faster, but may differ by platform in the last bit, which matters only near an integer. */
    public static long drawExponentialUs(double meanUs, SplittableRandom random) {
        double quantile = 1 - random.nextDouble();
        double valueUs = meanUs * -Math.log(quantile);
        return (long) (Math.abs(valueUs - Math.rint(valueUs)) > 1e-4 ? valueUs : meanUs * -StrictMath.log(quantile));
    }

    /** Returns the opening equity of a member of the population, given the most that it uses during the tape. */
    public long chooseEquityCents(int member, long peakUseCents, SplittableRandom random) {
        int utilizationPercent =
                population.isMarketMaker(member) ? options.utilizationPercent() : random.nextInt(30, 61);
        return MarginMath.multiplyDivide(peakUseCents, 100, utilizationPercent);
    }

    /** Adds a member with one account on every gateway. */
    final void addScriptedMember(ReferenceDataBuilder builder, Member member, String group) {
        addScriptedMember(builder, member, group, options.gatewayCount());
    }

    public static void addScriptedMember(ReferenceDataBuilder builder, Member member, String group, int gatewayCount) {
        builder.addMember(member);
        for (int gateway = 0; gateway < gatewayCount; gateway++) {
            builder.addAccount(getScriptedAccountName(member.name(), gateway), member.name(), gateway, group);
        }
    }

    public static String getScriptedAccountName(String member, int gateway) {
        return member + "-" + gateway;
    }
}
