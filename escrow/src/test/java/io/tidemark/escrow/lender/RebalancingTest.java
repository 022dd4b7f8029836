package io.tidemark.escrow.lender;

import static io.tidemark.escrow.EscrowFixture.CAPACITY;
import static io.tidemark.escrow.EscrowFixture.FUNDS;
import static io.tidemark.escrow.holder.ClaimResult.DENIED;
import static io.tidemark.escrow.holder.ClaimResult.GRANTED;
import static io.tidemark.escrow.holder.ClaimResult.PENDING;
import static io.tidemark.escrow.holder.ClaimResult.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.EscrowFixture;
import io.tidemark.reference.exchange.OpeningRule;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Counts the round trips in which credit reaches a holder that needs it. */
class RebalancingTest {
    private static final long ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

    /** The amounts below assume that half of the funds start in the pool. */
    private final EscrowFixture escrow = new EscrowFixture(FUNDS, OpeningRule.V0_2_0);

    @Test
    void oneGrantCoversTheWholeQueue() {
        announceQueue(0, 55_000);

        completeRoundTrip(0);

        assertThat(getIdle(0)).isGreaterThanOrEqualTo(55_000);
    }

    @Test
    void requestThatCrossesAGrantIsNotServedTwice() {
        escrow.startClaim(0, 20_000);
        escrow.deliverToLender(0);
        long free = escrow.getPool().getFree();
        escrow.runHolderEntry(0, target -> target.tryTake(target.getSlice(FUNDS), getIdle(0)));

        // The second request states the first claim again.
        long claimId = escrow.startClaim(0, 1);
        escrow.deliverToLender(0);

        assertThat(escrow.holders[0].getRequestCount()).isEqualTo(2);
        assertThat(escrow.getPool().getFree()).isPositive().isGreaterThan(free - 20_000);
        escrow.deliverToHolder(0);
        escrow.deliverToHolder(0);
        assertThat(escrow.getResult(claimId)).isEqualTo(GRANTED);
    }

    @Test
    void newCreditFillsABackOrderWithoutAnotherRequest() {
        escrow.completeClaim(1, 60_000);
        measureRoundTrip(0);
        announceQueue(0, 50_000);
        escrow.deliverToLender(0);
        long outstanding = escrow.getPool().getOutstanding(0);

        escrow.runLenderEntry(pool -> escrow.lender.setCapacityTarget(pool, 2 * CAPACITY));

        assertThat(escrow.getPool().getOutstanding(0)).isGreaterThan(outstanding + 25_000);
    }

    @Test
    void recallRestoresTheLargerSliceOfABusyHolder() {
        announceQueue(0, 7_000);
        escrow.runLenderEntry(pool -> escrow.lender.setCapacityTarget(pool, 2 * CAPACITY));
        escrow.deliverAll();

        escrow.runLenderEntry(escrow.lender::startRecall);
        escrow.deliverAll();

        assertThat(getIdle(1)).isPositive();
        assertThat(getIdle(0)).isGreaterThan(2 * getIdle(1));
    }

    @Test
    void claimThatNothingElseServesIsDecidedByASweep() {
        measureRoundTrip(0);

        assertThat(escrow.completeClaim(0, CAPACITY - escrow.frozen[0] + 1)).isEqualTo(DENIED);
        assertThat(escrow.completeClaim(0, CAPACITY - escrow.frozen[0])).isEqualTo(GRANTED);
    }

    @Test
    void queuesThatDependOnAnUnreachableHolderAreNotDenied() {
        escrow.unreachableHolders.set(3);
        escrow.completeClaim(2, CAPACITY - getIdle(3));
        escrow.advanceTime(SECOND_NS);

        // Either large claim fits in the unreachable slice. The small ones get a response that states a budget.
        List<Long> claimIds =
                Stream.of(0, 1).map(holder -> escrow.startClaim(holder, 10_000)).toList();
        Stream.of(0, 1).forEach(holder -> escrow.startClaim(holder, 1));
        escrow.deliverAll();
        escrow.advanceTime(4 * ROUND_TRIP_NS);
        escrow.release(2, 2);
        escrow.deliverAll();
        escrow.advanceTime(ROUND_TRIP_NS);

        assertThat(claimIds).map(escrow::getResult).containsOnly(UNAVAILABLE);
    }

    @Test
    void claimThatNeedsASweepOutlastsRoundTripsOfAQuarterSecond() {
        long hopNs = TimeUnit.MILLISECONDS.toNanos(125);
        for (int lease = 0; lease < 4; lease++) {
            escrow.advanceTime(SECOND_NS);
            escrow.runHolderEntry(0, holder -> holder.recordLedgerRoundTrip(escrow.nowNs - 2 * hopNs));
        }

        long claimId = escrow.startClaim(0, CAPACITY);
        for (int hop = 0; escrow.getResult(claimId) == PENDING; hop++) {
            escrow.advanceTime(hopNs);
            for (int holder = 0; holder < EscrowFixture.HOLDER_COUNT; holder++) {
                while (hop % 2 == 0 ? escrow.deliverToLender(holder) : escrow.deliverToHolder(holder)) {}
            }
        }

        assertThat(escrow.getResult(claimId)).isEqualTo(GRANTED);
    }

    @Test
    void depositThatCoversTwoClaimsServesEachInOneRoundTrip() {
        escrow.completeClaim(2, CAPACITY);
        escrow.advanceTime(SECOND_NS);
        escrow.runLenderEntry(pool -> {
            escrow.lender.setCapacityTarget(pool, CAPACITY + 200);
            escrow.lender.retainDeposit(pool);
        });

        List<Long> claimIds = List.of(escrow.startClaim(0, 100), escrow.startClaim(1, 100));
        completeRoundTrip(0);
        completeRoundTrip(1);

        assertThat(claimIds).map(escrow::getResult).containsOnly(GRANTED);
    }

    private void announceQueue(int holder, long amount) {
        escrow.runHolderEntry(holder, target -> target.announceClaim(target.getSlice(FUNDS), amount));
    }

    /** Causes one miss, from which the holder learns its refill time. */
    private void measureRoundTrip(int holder) {
        assertThat(escrow.getResult(escrow.startClaim(holder, getIdle(holder) + 1)))
                .isEqualTo(PENDING);
        escrow.advanceTime(ROUND_TRIP_NS);
        escrow.deliverAll();
    }

    private void completeRoundTrip(int holder) {
        escrow.deliverToLender(holder);
        escrow.deliverToHolder(holder);
    }

    private long getIdle(int holder) {
        return escrow.holders[holder].getIdle(FUNDS);
    }
}
