package io.tidemark.ledger.funds;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.ledger.lease.GrantedLeases;
import io.tidemark.ledger.state.AccountCredit;
import io.tidemark.ledger.state.HedgeCredits;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.ledger.valuation.MemberFeeds;
import io.tidemark.ledger.valuation.RevaluationScheduler;
import io.tidemark.ledger.valuation.TermsCredits;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.ReduceFrozenAfterFillsEncoder;
import io.tidemark.protocol.wire.ReduceFrozenEncoder;
import io.tidemark.protocol.wire.ReserveReleaseRequestEncoder;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A member whose requirement plus outstanding credit exceeds its marked equity. The deficit makes the pool sweep every
 * slice, after which a gateway's outstanding amount and withheld credit are what its orders freeze. If that is still too much, gateways are
 * given caps on their frozen amount.
 */
final class MarginDeficit {
    /**
     * How long an excess must last before orders are cancelled. The marks of one market move come from many engines, and
     * a hedged member shows a loss until the last has arrived.
     */
    static final long CONFIRMATION_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long NO_VERSION = -1;

    /** What one gateway's orders freeze. */
    private static final class Frozen {
        long total;

        /** The close reserves of the unconfirmed fills. The requirement already has them, and no cancel frees them. */
        long used;

        /** The part of {@link #used} that the gateway counts only once it has those fills. */
        long retained;

        void addUsedReserve(long usedCents, long retainedCents) {
            used = WideSum.clampResult(used + usedCents);
            retained = WideSum.clampResult(retained + retainedCents);
        }

        long getUnused() {
            return total - used;
        }
    }

    private final Shard shard;
    private final GrantedLeases leases;
    private final LedgerMember member;

    /** The caps sent, by gateway. They count as met, because the cancels are already on their way. */
    private final long[] caps;

    private long confirmationTimeNs = StateMachine.NO_DEADLINE;

    /** The version of the marks once the feeds are current as of {@link #confirmationTimeNs}. */
    private long confirmationVersion = NO_VERSION;

    MarginDeficit(Shard shard, GrantedLeases leases, LedgerMember member) {
        this.shard = shard;
        this.leases = leases;
        this.member = member;
        caps = new long[shard.layout.gatewayCount()];
        Arrays.fill(caps, Long.MAX_VALUE);
    }

    void reviewExcess(
            Members members,
            Marks marks,
            RevaluationScheduler corrector,
            MemberFeeds feeds,
            TermsCredits termsCredits,
            BitSet upgradingGateways) {
        HedgeCredits credits = members.getHedgeCredits();
        Pool pool = shard.getFundsPool(member);
        Frozen[] frozen = new Frozen[caps.length];
        Arrays.setAll(frozen, gateway -> new Frozen());
        for (AccountCredit credit : credits.listUnconfirmedAccounts(member)) {
            int gateway = shard.getReferenceData().getAccountGateway(credit.account);
            if (credit.epoch == leases.getLiveEpoch(gateway)) {
                frozen[gateway].addUsedReserve(credits.computeUsedReserve(member, credit), credit.getRetainedMargin());
            }
        }
        // Behind a stale feed, what looks used may be the credit of a hedge that only the gateway knows yet.
        boolean countsExcessUse = feeds.hasStaleFeed(member);
        long excess = members.computeRequirement(member) - member.getMarkedEquity();
        boolean hasOrders = false;
        boolean isResponseDue = false;
        for (int gateway = 0; gateway < caps.length; gateway++) {
            int epoch = leases.getLiveEpoch(gateway);
            boolean isUpgrading = upgradingGateways.get(gateway) && pool.getCommitted(gateway, epoch) > 0;
            if (pool.isSwept(gateway, epoch) && !isUpgrading) {
                frozen[gateway].total = Math.min(caps[gateway], pool.getCommitted(gateway, epoch));
                long unused = frozen[gateway].getUnused();
                excess = WideSum.clampResult(excess + (countsExcessUse ? unused : Math.max(0, unused)));
                hasOrders |= unused > 0;
                // The new terms may release a close reserve.
                isResponseDue |= unused > 0 && termsCredits.hasOlderTerms(gateway);
            } else {
                // An unreachable gateway's credit may all be idle, so it proves no excess. Its fence cancels its
                // orders.
                isResponseDue |= shard.outbox.isResponsive(gateway);
            }
        }
        if (!hasOrders || excess <= 0) {
            resetConfirmation();
        } else if (confirmExcess(marks, corrector, feeds) && !isResponseDue) {
            lowerCaps(frozen, excess);
            resetConfirmation();
        }
    }

    long getNextDeadlineNs() {
        return confirmationTimeNs > shard.getNowNs() ? confirmationTimeNs : StateMachine.NO_DEADLINE;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, caps);
        output.writeLong(confirmationTimeNs);
        output.writeLong(confirmationVersion);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, caps);
        confirmationTimeNs = input.readLong();
        confirmationVersion = input.readLong();
    }

    /** Returns whether the excess has lasted for the delay, and holds at the marks that the engines had committed at its end. */
    private boolean confirmExcess(Marks marks, RevaluationScheduler corrector, MemberFeeds feeds) {
        if (confirmationTimeNs == StateMachine.NO_DEADLINE) {
            confirmationTimeNs = shard.getNowNs() + CONFIRMATION_DELAY_NS;
            requestReserveReleases();
        }
        if (shard.getNowNs() < confirmationTimeNs) {
            return false;
        }
        if (confirmationVersion == NO_VERSION) {
            if (!feeds.requireCurrentMarks(member, confirmationTimeNs)) {
                return false;
            }
            confirmationVersion = marks.getVersion();
        }
        return corrector.requireVersion(member, confirmationVersion);
    }

    /** An outdated close reserve must not cancel an order at another gateway. A cap resizes the reserves at its own. */
    private void requestReserveReleases() {
        Pool pool = shard.getFundsPool(member);
        int[] gateways = IntStream.range(0, caps.length)
                .filter(gateway -> pool.getCommitted(gateway, leases.getLiveEpoch(gateway)) > 0)
                .toArray();
        for (int gateway : gateways) {
            if (gateways.length > 1 && shard.outbox.isResponsive(gateway)) {
                shard.writer.send(
                        gateway,
                        shard.writer.begin(new ReserveReleaseRequestEncoder()).member(member.index));
            }
        }
    }

    private void resetConfirmation() {
        confirmationTimeNs = StateMachine.NO_DEADLINE;
        confirmationVersion = NO_VERSION;
    }

    /**
     * Takes {@code excess} from as few gateways as possible. Each partial cut is rounded up to a whole order, so only one
     * gateway gets one, and a gateway that is still cancelling is cut further before another is.
     */
    private void lowerCaps(Frozen[] frozen, long excess) {
        Comparator<Integer> priority = Comparator.<Integer, Boolean>comparing(shard.outbox::isResponsive)
                .thenComparing(gateway -> frozen[gateway].total == caps[gateway])
                .thenComparingLong(gateway -> frozen[gateway].getUnused());
        long remaining = excess;
        for (int gateway : IntStream.range(0, caps.length)
                .boxed()
                .sorted(priority.reversed())
                .toList()) {
            long cut = Math.min(remaining, frozen[gateway].getUnused());
            if (cut > 0) {
                remaining -= cut;
                caps[gateway] = frozen[gateway].total - cut;
                sendCap(gateway, caps[gateway] - frozen[gateway].retained);
                shard.getCounter(LedgerCounter.SHORTFALL_REDUCTIONS_TOTAL).increment();
            }
        }
    }

    private void sendCap(int gateway, long maxFrozen) {
        int epoch = leases.getLiveEpoch(gateway);
        long[] freezeTotals = shard.getFundsPool(member).getFreezeTotals(gateway, epoch);
        if (freezeTotals.length == 0) {
            shard.writer.send(
                    gateway,
                    shard.writer
                            .begin(new ReduceFrozenEncoder())
                            .maxFrozen(maxFrozen)
                            .member(member.index));
            return;
        }
        ByteBuffer totals = ByteBuffer.allocate(freezeTotals.length * Long.BYTES);
        totals.asLongBuffer().put(freezeTotals);
        byte[] message = Messages.encode(
                new ReduceFrozenAfterFillsEncoder(),
                encoder -> encoder.maxFrozen(maxFrozen)
                        .member(member.index)
                        .epoch(epoch)
                        .putFreezeTotals(totals.array(), 0, totals.capacity()));
        shard.outbox.send(gateway, new UnsafeBuffer(message), 0, message.length);
    }
}
