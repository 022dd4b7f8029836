package io.tidemark.ledger.funds;

import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.valuation.RevaluationScheduler;
import io.tidemark.ledger.valuation.TermsCredits;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Defers the denials of a member until its figures have the margin terms and the marks by which its gateway has made the claim. The denial
 * of a close reserve cancels closes, so it also waits for the trades that the engines had committed.
 */
public final class DenialDeferrals {
    /** Outlasts one broken link, and lets the denial arrive before the claim of the reserve times out after 470 ms. */
    private static final long FEED_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(430);

    private final Shard shard;
    private final Marks marks;
    private final Members members;
    private final RevaluationScheduler corrector;
    private final FundsMonitor monitor;
    private final TermsCredits termsCredits;

    /** By member, the arrival of its oldest {@code RevaluationRequest} that awaits the feeds. Later ones do not extend the wait. */
    private final Map<Integer, Long> requestTimesNs = new TreeMap<>();

    public DenialDeferrals(
            Shard shard,
            Marks marks,
            Members members,
            RevaluationScheduler corrector,
            FundsMonitor monitor,
            TermsCredits termsCredits) {
        this.shard = shard;
        this.marks = marks;
        this.members = members;
        this.corrector = corrector;
        this.monitor = monitor;
        this.termsCredits = termsCredits;
    }

    public void onRevaluationRequest(int member) {
        members.getMember(member).denialVersion = marks.getVersion();
        requestTimesNs.putIfAbsent(member, shard.getNowNs());
    }

    /** Follows a request of {@code holder} that has a claim of the member's funds. */
    public void onClaim(LedgerMember member, int holder) {
        if (!corrector.requireCurrentTerms(member) || requestTimesNs.containsKey(member.index)) {
            shard.lender.deferDenials(shard.getFundsPool(member), anyHolder -> true);
        } else if (termsCredits.hasNewerTerms(holder)) {
            shard.lender.deferDenials(shard.getFundsPool(member), termsCredits::hasNewerTerms);
        }
    }

    /** Ends the member's deferral, unless its figures or its feeds are still outdated. */
    public void tryEndDeferral(LedgerMember member) {
        if (corrector.hasCurrentTerms(member) && !requestTimesNs.containsKey(member.index)) {
            shard.lender.deferDenials(shard.getFundsPool(member), termsCredits::hasNewerTerms);
        }
    }

    /** Must follow the entry's grants, so that a claim that the pool covers sends no probe. */
    public void reviewFeeds() {
        if (requestTimesNs.isEmpty()) {
            return;
        }
        for (int index : List.copyOf(requestTimesNs.keySet())) {
            LedgerMember member = members.getMember(index);
            long requestTimeNs = Objects.requireNonNull(requestTimesNs.get(index));
            if (!shard.getFundsPool(member).hasBlockedRequest()) {
                requestTimesNs.remove(index);
            } else if (shard.getNowNs() >= requestTimeNs + FEED_TIMEOUT_NS
                    || monitor.memberFeeds.requireCurrentMarks(member, requestTimeNs)) {
                requestTimesNs.remove(index);
                member.denialVersion = marks.getVersion();
                corrector.requireCurrentTerms(member);
                tryEndDeferral(member);
            }
        }
    }

    public long getNextDeadlineNs() {
        return requestTimesNs.isEmpty()
                ? StateMachine.NO_DEADLINE
                : Collections.min(requestTimesNs.values()) + FEED_TIMEOUT_NS;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, requestTimesNs.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> requestTimesNs.put(input.readInt(), input.readLong()));
    }
}
