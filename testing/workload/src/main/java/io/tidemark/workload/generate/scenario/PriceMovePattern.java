package io.tidemark.workload.generate.scenario;

import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.workload.generate.market.Market;
import io.tidemark.workload.generate.market.ModelOrder;
import io.tidemark.workload.generate.market.Timeline;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Every price falls by 7% halfway through the tape, and trading continues at the new prices. For the next 2 s, or a quarter
 * of the tape if that is shorter, orders double and fills triple, on top of the tape's rate. One member in twenty is
 * leveraged: it carries only long positions, has 5% of headroom, and leaves sell orders resting through the move. It
 * gets a margin call, and those orders are cancelled for the shortfall.
 */
public final class PriceMovePattern extends TrafficPattern {
    private static final int MOVE_PERCENT = -7;
    private static final int LEVERAGED_MEMBER_INTERVAL = 20;
    private static final int LEVERAGED_EQUITY_PERCENT = 105;
    private static final long RESTING_WINDOW_US = 500_000;
    private static final long MAX_BURST_US = 2_000_000;
    private static final int BURST_ORDER_FACTOR = 2;
    private static final double BURST_FILL_FACTOR = 3;

    private final long moveTimeUs;
    private final long burstUs;
    private final long[] peakUseBeforeMoveCents;

    public PriceMovePattern(WorkloadOptions options, Population population) {
        super(options, population);
        moveTimeUs = options.getDurationUs() / 2;
        burstUs = Math.min(MAX_BURST_US, options.getDurationUs() / 4);
        peakUseBeforeMoveCents = new long[options.memberCount()];
    }

    @Override
    public CarriedPositions createCarriedPositions() {
        CarriedPositions positions = population.getPositions();
        CarriedPositions.Builder builder = CarriedPositions.builder(population.getReferenceData());
        for (int account = 0; account < options.accountCount(); account++) {
            for (int row = positions.getStartRow(account); row < positions.getEndRow(account); row++) {
                long lots = positions.getLongLots(row) + positions.getShortLots(row);
                long longLots = isLeveragedAccount(account) ? lots : positions.getLongLots(row);
                builder.add(account, positions.getContract(row), longLots, lots - longLots);
            }
        }
        return builder.build();
    }

    @Override
    public void schedulePriceChanges(Timeline timeline, Market market) {
        timeline.schedule(moveTimeUs, timeUs -> market.movePrices(MOVE_PERCENT));
    }

    @Override
    public void scheduleScript(Timeline timeline, Market market, SplittableRandom random) {
        timeline.schedule(
                moveTimeUs,
                timeUs -> market.addMarks(
                        timeUs, usage -> Arrays.setAll(peakUseBeforeMoveCents, usage::getPeakFundsCents)));
    }

    @Override
    public long getOrderCount() {
        return super.getOrderCount() + (BURST_ORDER_FACTOR - 1) * burstUs * options.ordersPerSecond() / 1_000_000;
    }

    @Override
    public double getIntensity(long timeUs) {
        return isInBurst(timeUs) ? BURST_ORDER_FACTOR : 1;
    }

    @Override
    public double getFillFactor(long timeUs) {
        return isInBurst(timeUs) ? BURST_FILL_FACTOR / BURST_ORDER_FACTOR : 1;
    }

    @Override
    public long drawCancelTimeUs(long timeUs, ModelOrder order, SplittableRandom random) {
        long cancelTimeUs = super.drawCancelTimeUs(timeUs, order, random);
        if (timeUs >= moveTimeUs) {
            return cancelTimeUs;
        }
        if (order.buy) {
            // A bid that outlived the move would trade at its old price, which would move the mark back.
            return cancelTimeUs < moveTimeUs ? cancelTimeUs : random.nextLong(timeUs, moveTimeUs);
        }
        return isLeveragedAccount(order.account) && timeUs >= moveTimeUs - RESTING_WINDOW_US
                ? options.getDurationUs()
                : cancelTimeUs;
    }

    @Override
    public long chooseEquityCents(int member, long peakUseCents, SplittableRandom random) {
        return isLeveragedMember(member)
                ? MarginMath.multiplyDivide(peakUseBeforeMoveCents[member], LEVERAGED_EQUITY_PERCENT, 100)
                : super.chooseEquityCents(member, peakUseCents, random);
    }

    private boolean isInBurst(long timeUs) {
        return timeUs >= moveTimeUs && timeUs < moveTimeUs + burstUs;
    }

    private boolean isLeveragedAccount(int account) {
        return isLeveragedMember(population.getReferenceData().getAccountMember(account));
    }

    private boolean isLeveragedMember(int member) {
        return !population.isMarketMaker(member)
                && (options.memberCount() - 1 - member) % LEVERAGED_MEMBER_INTERVAL == 0;
    }
}
