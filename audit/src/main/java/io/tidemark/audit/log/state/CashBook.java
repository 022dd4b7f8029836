package io.tidemark.audit.log.state;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.TransferKey;
import io.tidemark.audit.promise.Violation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.LoggedTransferDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TransferResultDecoder;
import io.tidemark.protocol.wire.TransferType;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Checks that a member's cash changes only by its transfers, once each, and that a withdrawal follows a recall. */
public final class CashBook {
    /** A leader that stays in its term for this long after a result has sent that result. */
    private static final long MAX_RESPONSE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Acknowledgement(long logTimeNs, long wallTimeUs) {}

    private final GroupLayout layout;
    private final Ledger ledger;
    private final LoanBook loanBook;
    private final Map<Integer, Long> cashByMember = new HashMap<>();
    private final Map<TransferKey, Long> requestTimes = new HashMap<>();
    private final Map<TransferKey, Long> appliedCents = new HashMap<>();
    private final Map<TransferKey, Acknowledgement> acknowledgements = new HashMap<>();
    private boolean isRestored;

    public CashBook(GroupLayout layout, Ledger ledger, LoanBook loanBook) {
        this.layout = layout;
        this.ledger = ledger;
        this.loanBook = loanBook;
    }

    public long getCash(int member) {
        return cashByMember.computeIfAbsent(
                member, key -> ledger.getReferenceData().getMember(key).equityCents());
    }

    /** Returns the signed amount of each transfer that moved money. */
    public Map<TransferKey, Long> getAppliedCents() {
        return appliedCents;
    }

    public void addCash(int member, long cents) {
        cashByMember.put(member, WideSum.clampResult(getCash(member) + cents));
    }

    /** Adopts the ledger's figure, for a member whose earlier transfers and profit are not known. */
    public void restoreCash(int member) {
        isRestored = true;
        cashByMember.put(member, ledger.getCash(member));
    }

    public void observeRequest(LoggedTransferDecoder transfer) {
        // A retry does not restart the recall, and its original may precede the snapshot.
        boolean isRetry = isRestored && ledger.isWithdrawalPending(transfer.member(), transfer.transferId());
        if (!isRetry
                && transfer.member() >= 0
                && transfer.member() < ledger.getReferenceData().getMemberCount()) {
            requestTimes.putIfAbsent(createKey(transfer.member(), transfer.transferId()), loanBook.advanceTime());
        }
    }

    /** Returns the wall time at which the transfer moved money, unless a failover can have lost its response. */
    public OptionalLong findAcknowledgementUs(TransferKey transfer) {
        Acknowledgement acknowledgement = acknowledgements.get(transfer);
        return acknowledgement == null ? OptionalLong.empty() : OptionalLong.of(acknowledgement.wallTimeUs());
    }

    public void observeLeaderChange(long logTimeNs) {
        acknowledgements
                .values()
                .removeIf(acknowledgement -> logTimeNs - acknowledgement.logTimeNs() < MAX_RESPONSE_DELAY_NS);
    }

    public void observeResult(TransferResultDecoder result, long logTimeNs, long wallTimeUs) {
        if (result.reason() != Reason.NONE) {
            return;
        }
        int member = result.member();
        TransferKey key = createKey(member, result.transferId());
        boolean isRetry = appliedCents.containsKey(key) || (isRestored && ledger.getCash(member) == getCash(member));
        if (!isRetry) {
            long cents = result.transferType() == TransferType.DEPOSIT ? result.amount() : -result.amount();
            appliedCents.put(key, cents);
            acknowledgements.put(key, new Acknowledgement(logTimeNs, wallTimeUs));
            addCash(member, cents);
            if (cents < 0) {
                checkRecall(member, key);
            }
        }
    }

    public void checkCash(int member) {
        if (ledger.getCash(member) != getCash(member)) {
            throw new Violation(
                    AuditedPromise.EXACTLY_ONCE,
                    "member %s has cash of %s, but its transfers and settlements give %s"
                            .formatted(
                                    ledger.getReferenceData().getMember(member).name(),
                                    Money.format(ledger.getCash(member)),
                                    Money.format(getCash(member))));
        }
    }

    private void checkRecall(int member, TransferKey key) {
        OptionalInt holder =
                loanBook.findUnreclaimedHolder(ResourceIds.getFunds(member), requestTimes.getOrDefault(key, 0L));
        if (holder.isPresent()) {
            throw new Violation(
                    AuditedPromise.WITHDRAWAL_AFTER_RECALL,
                    key + " was acknowledged before " + layout.getGroupName(holder.getAsInt()) + " answered a recall");
        }
    }

    private TransferKey createKey(int member, long transferId) {
        return new TransferKey(ledger.getReferenceData().getMember(member).name(), transferId);
    }
}
