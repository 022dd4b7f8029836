package io.tidemark.escrow;

import static io.tidemark.escrow.EscrowFixture.CAPACITY;
import static io.tidemark.escrow.EscrowFixture.FUNDS;
import static io.tidemark.escrow.EscrowFixture.GATEWAY_COUNT;
import static io.tidemark.escrow.EscrowFixture.LIMIT;
import static io.tidemark.escrow.holder.ClaimResult.DENIED;
import static io.tidemark.escrow.holder.ClaimResult.GRANTED;
import static io.tidemark.escrow.holder.ClaimResult.PENDING;
import static io.tidemark.escrow.holder.ClaimResult.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.lender.HoldStatus;
import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.OpeningRule;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EscrowTest {
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

    private final EscrowFixture escrow = new EscrowFixture(FUNDS);

    @Test
    void firstClaimOfTheDayNeedsNoMessage() {
        for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
            assertThat(escrow.completeClaim(gateway, 100)).isEqualTo(GRANTED);
        }
        assertThat(escrow.messageCount).isZero();
    }

    @Test
    void lastCentIsUsableFromOneGatewayAndOneMoreIsDenied() {
        assertThat(escrow.completeClaim(1, 7)).isEqualTo(GRANTED);
        assertThat(escrow.completeClaim(0, CAPACITY - 6)).isEqualTo(DENIED);
        assertThat(escrow.completeClaim(0, CAPACITY - 7)).isEqualTo(GRANTED);
        assertThat(escrow.completeClaim(2, 1)).isEqualTo(DENIED);
    }

    @Test
    void earlyRefillsKeepASteadyDrainOnTheFastPath() {
        for (int claim = 0; claim < 900; claim++) {
            assertThat(escrow.getResult(escrow.startClaim(0, 100)))
                    .as("claim %d", claim)
                    .isEqualTo(GRANTED);
            escrow.deliverAll();
        }
        assertThat(escrow.holders[0].getRequestCount()).isLessThan(40);
    }

    @Test
    void floodOfAnExhaustedMemberIsDeniedWithFewRequests() {
        escrow.completeClaim(0, CAPACITY);
        escrow.completeClaim(1, 10);
        long messageCount = escrow.messageCount;
        List<Long> claimIds = new ArrayList<>();
        for (int amount = 1_000; amount > 0; amount--) {
            escrow.advanceTime(SECOND_NS / 1_000);

            claimIds.add(escrow.startClaim(1, amount));
            escrow.deliverAll();
        }
        escrow.restartFromSnapshots();
        escrow.advanceTime(SECOND_NS / 20);
        escrow.deliverAll();

        assertThat(claimIds).map(escrow::getResult).containsOnly(DENIED);
        // A burst of 20 requests and 21 more in this time, each with its denial.
        assertThat(escrow.messageCount).isLessThanOrEqualTo(messageCount + 2 * 41);

        escrow.release(0, 10);
        escrow.deliverAll();
        assertThat(escrow.completeClaim(1, 10)).isEqualTo(GRANTED);
    }

    @Test
    void denialDoesNotApplyToAClaimThatIsNewerThanItsRequest() {
        escrow.completeClaim(0, CAPACITY);
        escrow.completeClaim(1, 1);
        escrow.advanceTime(SECOND_NS);
        escrow.startClaim(1, 20);
        escrow.deliverToLender(1);
        escrow.advanceTime(1);
        escrow.release(0, 10);
        long claimId = escrow.startClaim(1, 10);

        escrow.deliverToHolder(1);
        escrow.deliverAll();

        assertThat(escrow.getResult(claimId)).isEqualTo(GRANTED);
    }

    @Test
    void engineClaimThatFitsAfterAFloodAndAReleaseElsewhereIsNotDenied() {
        escrow.completeClaim(0, CAPACITY);
        for (int attempt = 0; attempt < 30; attempt++) {
            escrow.advanceTime(1);
            escrow.startClaim(GATEWAY_COUNT, 10);
            escrow.deliverAll();
        }
        escrow.release(0, 1_000);
        escrow.advanceTime(1);

        assertThat(escrow.completeClaim(GATEWAY_COUNT, 10)).isEqualTo(GRANTED);
    }

    @Test
    void denialThatCrossesAReturnIsNotFinal() {
        escrow.completeClaim(0, CAPACITY);
        escrow.completeClaim(1, 1);
        long claimId = escrow.startClaim(0, 500);
        escrow.deliverToLender(0);
        escrow.release(0, 500);
        escrow.deliverAll();
        assertThat(escrow.getResult(claimId)).isEqualTo(GRANTED);
    }

    @Test
    void oversizedClaimDoesNotKeepTheMemberOnTheSlowPath() {
        escrow.completeClaim(1, 10);
        assertThat(escrow.completeClaim(0, CAPACITY)).isEqualTo(DENIED);
        escrow.advanceTime(SECOND_NS);
        escrow.completeClaim(1, 10);
        for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
            assertThat(escrow.getResult(escrow.startClaim(gateway, 10))).isEqualTo(GRANTED);
        }
    }

    @Test
    void unreachableSliceCountsAsSpentUntilItIsReclaimed() {
        escrow.unreachableHolders.set(3);
        long claimId = escrow.startClaim(0, CAPACITY);
        escrow.deliverAll();
        assertThat(escrow.getResult(claimId)).isEqualTo(PENDING);
        assertThat(escrow.completeClaim(0, 10)).as("a smaller claim behind it").isEqualTo(GRANTED);
        escrow.advanceTime(SECOND_NS);
        assertThat(escrow.getResult(claimId)).isIn(UNAVAILABLE, DENIED);

        long secondClaimId = escrow.startClaim(0, CAPACITY - 10);
        escrow.deliverAll();
        escrow.advanceTime(SECOND_NS);
        assertThat(escrow.getResult(secondClaimId)).isEqualTo(UNAVAILABLE);

        escrow.runLenderEntry(pool -> escrow.lender.reclaimEpoch(3, 0));
        assertThat(escrow.completeClaim(0, CAPACITY - 10)).isEqualTo(GRANTED);
        escrow.unreachableHolders.clear();
        assertThat(escrow.completeClaim(1, 1)).as("after the late return").isEqualTo(DENIED);
    }

    @Test
    void returnsToAFullChannelAddUpToOneMessage() {
        escrow.completeClaim(0, CAPACITY);
        escrow.completeClaim(1, 1);
        long messageCount = escrow.messageCount;
        escrow.isLenderChannelFull = true;
        for (int index = 0; index < 100; index++) {
            escrow.release(0, 1);
        }
        escrow.restartFromSnapshots();
        assertThat(escrow.messageCount).isEqualTo(messageCount);

        escrow.isLenderChannelFull = false;
        escrow.advanceTime(1);

        assertThat(escrow.messageCount).isEqualTo(messageCount + 1);
        assertThat(escrow.completeClaim(0, 100)).isEqualTo(GRANTED);
    }

    @Test
    void clusterOfTheFirstReleaseKeepsItsOpeningSlices() {
        Exchange current = EscrowFixture.createExchange();
        var first = new Exchange(current.referenceData(), current.positions(), OpeningRule.V0_1_0);
        var opening = new OpeningAllocation(first, EscrowFixture.LAYOUT, AllocationPolicy.createDefault());

        assertThat(opening.getHolders(LIMIT)).containsExactly(0, 1, 2, 3);
        assertThat(opening.getSlice(LIMIT, 0)).isEqualTo(18_750);
        assertThat(opening.getSlice(LIMIT, GATEWAY_COUNT)).isZero();
        assertThat(escrow.holders[0].getIdle(LIMIT)).isEqualTo(12_500);
        assertThat(escrow.holders[GATEWAY_COUNT].getIdle(LIMIT)).isEqualTo(50_000);
    }

    @Test
    void reclaimIncludesSlicesOfUnusedResources() {
        escrow.runLenderEntry(pool -> escrow.lender.reclaimEpoch(2, 0));
        Pool pool = escrow.lender.peekPool(LIMIT);
        assertThat(pool.getOutstanding(2)).isZero();
        assertThat(pool.getOutstanding(1)).isPositive();
        assertThat(pool.getFree() + pool.getOutstanding()).isEqualTo(CAPACITY);
    }

    @Test
    void fillsOfOpeningSlicesNeedNoPoolAndSurviveARestartAndAReclaim() {
        escrow.lender.settleLots(LIMIT, 1, 0, 30);
        escrow.lender.settleLots(LIMIT, 2, 0, 5);
        escrow.restartFromSnapshots();
        escrow.runLenderEntry(pool -> escrow.lender.reclaimEpoch(2, 0));

        assertThat(escrow.lender.hasPool(LIMIT)).isFalse();
        assertThat(escrow.lender.getSettled(LIMIT)).isEqualTo(35);
        Pool pool = escrow.lender.getPool(LIMIT);
        assertThat(pool.getOutstanding(1)).isEqualTo(pool.getOutstanding(0) - 30);
        assertThat(pool.getOutstanding(2)).isZero();
        assertThat(pool.getFree() + pool.getOutstanding()).isEqualTo(CAPACITY - 35);
    }

    @Test
    void holdWaitsForEveryHolderEvenIfThePoolCoversIt() {
        escrow.unreachableHolders.set(2);
        escrow.runLenderEntry(pool -> escrow.lender.startHold(pool, 1));
        escrow.deliverAll();
        assertThat(escrow.getPool().getHoldStatus()).isEqualTo(HoldStatus.WAITING);
        escrow.unreachableHolders.clear();
        escrow.deliverAll();
        assertThat(escrow.getPool().getHoldStatus()).isEqualTo(HoldStatus.COVERED);
    }

    @Test
    void holdOfFrozenCreditIsUncovered() {
        escrow.completeClaim(0, 1);
        escrow.runLenderEntry(pool -> escrow.lender.startHold(pool, CAPACITY));
        escrow.deliverAll();
        assertThat(escrow.getPool().getHoldStatus()).isEqualTo(HoldStatus.UNCOVERED);
    }

    @Test
    void lossIsPendingWhileItsCreditIsFrozenAndAbsorbsEveryRelease() {
        escrow.completeClaim(0, 60_000);
        escrow.runLenderEntry(pool -> escrow.lender.setTargets(pool, 50_000, 5_000));
        escrow.deliverAll();
        assertThat(escrow.getPool().getCapacity()).isEqualTo(60_000);
        assertThat(escrow.getPool().getPendingCapacity()).isEqualTo(10_000);
        assertThat(escrow.getPool().getPendingSettled()).isEqualTo(5_000);

        escrow.release(0, 12_000);
        assertThat(escrow.completeClaim(0, 1)).isEqualTo(DENIED);
        assertThat(escrow.getPool().getCapacity()).isEqualTo(50_000);
        assertThat(escrow.getPool().getSettled()).isEqualTo(2_000);
    }
}
