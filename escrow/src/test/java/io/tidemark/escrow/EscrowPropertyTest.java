package io.tidemark.escrow;

import static io.tidemark.escrow.EscrowFixture.CAPACITY;
import static io.tidemark.escrow.EscrowFixture.FUNDS;
import static io.tidemark.escrow.EscrowFixture.GATEWAY_COUNT;
import static io.tidemark.escrow.EscrowFixture.HOLDER_COUNT;
import static io.tidemark.escrow.EscrowFixture.LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.escrow.lender.Pool;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EscrowPropertyTest {
    private static final int STEP_COUNT = 600;

    @Property(tries = 400, seed = "1")
    void creditIsNeverOverspentAndTheLastUnitStaysUsable(@ForAll long seed, @ForAll boolean isFunds) {
        EscrowFixture escrow = runRandomSteps(seed, isFunds, Integer.MAX_VALUE);
        escrow.advanceTime(TimeUnit.SECONDS.toNanos(1));
        escrow.deliverAll();

        Pool pool = escrow.getPool();
        long frozen = Arrays.stream(escrow.frozen).sum();
        assertThat(pool.getOutstanding()).isEqualTo(frozen + sumIdle(escrow));
        long available = Math.max(0, pool.getCapacity() - pool.getSettled() - frozen - pool.getDeficit());
        int gateway = Math.floorMod(seed, GATEWAY_COUNT);
        assertThat(escrow.completeClaim(gateway, available + 1)).isEqualTo(ClaimResult.DENIED);
        assertThat(escrow.completeClaim(gateway, available)).isEqualTo(ClaimResult.GRANTED);
    }

    @Property(tries = 20, seed = "2")
    void restartsFromSnapshotsDoNotChangeTheOutcome(@ForAll long seed, @ForAll boolean isFunds) {
        assertThat(runRandomSteps(seed, isFunds, 7).writeSnapshots())
                .isEqualTo(runRandomSteps(seed, isFunds, Integer.MAX_VALUE).writeSnapshots());
    }

    private static EscrowFixture runRandomSteps(long seed, boolean isFunds, int restartInterval) {
        EscrowFixture escrow = new EscrowFixture(isFunds ? FUNDS : LIMIT);
        SplittableRandom random = new SplittableRandom(seed);
        long maxClaim = CAPACITY >> random.nextInt(7);
        for (int step = 1; step <= STEP_COUNT; step++) {
            runRandomStep(escrow, random, random.nextInt(HOLDER_COUNT), maxClaim);
            Pool pool = escrow.getPool();
            long spendable = Arrays.stream(escrow.frozen).sum() + sumIdle(escrow) + pool.getFree();
            assertThat(spendable + pool.getSettled()).as("step %d", step).isLessThanOrEqualTo(pool.getCapacity());
            if (step % restartInterval == 0) {
                escrow.restartFromSnapshots();
            }
        }
        return escrow;
    }

    private static void runRandomStep(EscrowFixture escrow, SplittableRandom random, int holder, long maxClaim) {
        int choice = random.nextInt(100);
        int epoch = escrow.holders[holder].getEpoch();
        if (choice < 15) {
            escrow.startClaim(holder, 1 + random.nextLong(maxClaim));
        } else if (choice < 21) {
            escrow.release(holder, random.nextLong(escrow.frozen[holder] + 1));
        } else if (choice < 23) {
            long filled = random.nextLong(escrow.frozen[holder] / 2 + 1);
            escrow.frozen[holder] -= filled;
            escrow.runLenderEntry(pool -> escrow.lender.settleFill(pool, holder, epoch, filled));
        } else if (choice < 24) {
            escrow.runLenderEntry(pool -> escrow.lender.setCapacityTarget(pool, random.nextLong(2 * CAPACITY)));
        } else if (choice < 25) {
            escrow.runLenderEntry(escrow.lender::startRecall);
        } else if (choice < 26 && holder < GATEWAY_COUNT) {
            escrow.runLenderEntry(pool -> escrow.lender.reclaimEpoch(holder, epoch));
            escrow.runHolderEntry(holder, target -> target.advanceEpoch(epoch + 1));
            escrow.frozen[holder] = 0;
        } else if (choice < 30) {
            escrow.advanceTime(random.nextLong(TimeUnit.MILLISECONDS.toNanos(60)));
        } else if (choice < 65) {
            escrow.deliverToLender(holder);
        } else {
            escrow.deliverToHolder(holder);
        }
    }

    private static long sumIdle(EscrowFixture escrow) {
        return Arrays.stream(escrow.holders)
                .mapToLong(holder -> holder.getIdle(escrow.resource))
                .sum();
    }
}
