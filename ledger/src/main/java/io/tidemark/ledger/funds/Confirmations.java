package io.tidemark.ledger.funds;

import io.tidemark.ledger.state.AccountCredit;
import io.tidemark.ledger.state.HedgeCredits;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.valuation.RemovedCreditHolds;
import io.tidemark.ledger.valuation.RevaluationScheduler;
import io.tidemark.ledger.valuation.TermsCredits;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FillAckDecoder;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.PositionConfirmationDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * Changes the confirmed positions and the withheld credit of the accounts. A gateway reserves the hedge credit that its orders can
 * remove from the positions that it has confirmed, so the shard grants no other credit. docs/escrow.md has the rules.
 */
public final class Confirmations {
    /** The contract that stands for all of the account's earlier lots in {@link #pendingLots}. */
    private static final int ALL_CONTRACTS = -1;

    private static final int PENDING_ENTRY_LENGTH = 3;

    private final Shard shard;
    private final Members members;
    private final HedgeCredits credits;
    private final RevaluationScheduler corrector;
    private final FundsMonitor monitor;
    private final TermsCredits termsCredits;
    private final RemovedCreditHolds creditHolds;

    /** By gateway, the contract, long lots and short lots of each message of a confirmation that is not complete yet. */
    private final LongArrayList[] pendingLots;

    /** By gateway, as of the latest {@link #confirmReclaimedEpochs}. */
    private final int[] firstUnreclaimedEpochs;

    /** The accounts that the importer has found with fills in transit. Empty after the first entry. */
    private final IntArrayList upgradedAccounts = new IntArrayList();

    public Confirmations(
            Shard shard,
            Members members,
            RevaluationScheduler corrector,
            FundsMonitor monitor,
            TermsCredits termsCredits,
            RemovedCreditHolds creditHolds) {
        this.shard = shard;
        this.members = members;
        this.corrector = corrector;
        this.monitor = monitor;
        this.termsCredits = termsCredits;
        this.creditHolds = creditHolds;
        credits = members.getHedgeCredits();
        firstUnreclaimedEpochs = new int[shard.layout.gatewayCount()];
        pendingLots = new LongArrayList[firstUnreclaimedEpochs.length];
        Arrays.setAll(pendingLots, gateway -> new LongArrayList());
    }

    void onFill(LedgerMember member, FillReportDecoder fill) {
        AccountCredit credit = credits.getOrAddCredit(fill.account());
        startEpoch(member, credit, fill.epoch());
        if (fill.actingVersion() >= 5 && fill.uncollectedFreeze() < 0 && fill.epoch() == credit.epoch) {
            credit.retainedMargin -= fill.uncollectedFreeze();
            addWithheldCredit(member, credit, -fill.uncollectedFreeze());
            // The close may be an unfunded one.
            monitor.requireMarginCallReview(member);
        }
        termsCredits.onPositionsChanged(credit);
        creditHolds.onPositionsChanged(member, credit);
    }

    public void onConfirmation(int gateway, PositionConfirmationDecoder message) {
        LongArrayList lots = pendingLots[gateway];
        if (message.replacesAll() == Flag.TRUE) {
            addPendingLots(lots, ALL_CONTRACTS, 0, 0);
        }
        if (message.contract() >= 0) {
            addPendingLots(lots, message.contract(), message.longLots(), message.shortLots());
        }
        if (message.complete() != Flag.TRUE) {
            return;
        }
        boolean isCurrent = message.epoch() >= shard.lender.getFirstUnreclaimedEpoch(gateway);
        if (isCurrent && shard.getReferenceData().getAccountGateway(message.account()) != gateway) {
            // A gateway that has lost the account knows outdated positions, but its loan has paid the reserve.
            LedgerMember member = members.getAccountMember(message.account());
            shard.lender.settleFill(shard.getFundsPool(member), gateway, message.epoch(), message.spentReserve());
            members.markChanged(member);
        } else if (isCurrent) {
            LedgerMember member = members.getAccountMember(message.account());
            AccountCredit credit = credits.getOrAddCredit(message.account());
            startEpoch(member, credit, message.epoch());
            // A fill of a later epoch may have overtaken the message. The reclaim then returns the reserve.
            if (message.epoch() == credit.epoch) {
                changePositions(member, credit, () -> applyLots(credit.account, lots));
                shard.lender.settleFill(shard.getFundsPool(member), gateway, credit.epoch, message.spentReserve());
                addWithheldCredit(member, credit, message.withheldChange());
                setCarriedDeficit(member, credit, message.carriedDeficit());
                credit.retainedMargin = 0;
            }
        }
        lots.clear();
    }

    /** The account has no order that can trade, and the shard has all of its fills. Its new gateway starts with those positions, in any epoch. */
    public void onAccountMoved(LedgerMember member, int account, int sourceGateway) {
        AccountCredit credit = credits.getOrAddCredit(account);
        addWithheldCredit(member, credit, sourceGateway, -credit.withheldCredit);
        endReserve(member, credit);
        credit.epoch = 0;
        changePositions(member, credit, () -> copyReportedPositions(account));
    }

    /** A gateway of release 0.4.0 knew other positions than the importer. It confirms them in its first entry. */
    public void onFillAck(FillAckDecoder ack) {
        startEpoch(members.getAccountMember(ack.account()), credits.getOrAddCredit(ack.account()), ack.epoch());
    }

    public void onUpgrade() {
        upgradedAccounts.forEachInt(account -> changePositions(
                members.getAccountMember(account),
                credits.getOrAddCredit(account),
                () -> credits.clearConfirmedLots(account)));
        upgradedAccounts.clear();
    }

    /** No order of an epoch that the lender has reclaimed in this entry can trade, and the shard has all of its fills. */
    public void confirmReclaimedEpochs() {
        for (int gateway = 0; gateway < firstUnreclaimedEpochs.length; gateway++) {
            if (firstUnreclaimedEpochs[gateway] != shard.lender.getFirstUnreclaimedEpoch(gateway)) {
                firstUnreclaimedEpochs[gateway] = shard.lender.getFirstUnreclaimedEpoch(gateway);
                confirmReclaimedAccounts(gateway);
            }
        }
    }

    /** Follows the removal of the account's positions in expired contracts. */
    void onExpiry(LedgerMember member, int account) {
        if (!tryConfirmReclaimedAccount(member, account) && hasExpiredLots(account)) {
            changePositions(member, credits.getOrAddCredit(account), () -> updateExpiredLots(account));
        }
        if (credits.getConfirmedPositions().getEntryCount(account) > 0) {
            creditHolds.onPositionsChanged(member, credits.getOrAddCredit(account));
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        credits.writeSnapshot(output);
        for (LongArrayList lots : pendingLots) {
            Snapshots.writeEach(output, lots, output::writeLong);
        }
        Snapshots.writeEach(output, upgradedAccounts, output::writeInt);
    }

    /** The lender and the members must be restored first. */
    public void readSnapshot(DataInput input) throws IOException {
        Arrays.setAll(firstUnreclaimedEpochs, shard.lender::getFirstUnreclaimedEpoch);
        credits.readSnapshot(input, members.listMembers());
        for (LongArrayList lots : pendingLots) {
            Snapshots.readEach(input, () -> lots.addLong(input.readLong()));
        }
        Snapshots.readEach(input, () -> upgradedAccounts.addInt(input.readInt()));
    }

    private void confirmReclaimedAccounts(int gateway) {
        for (LedgerMember member : members.listMembers()) {
            member.accounts.forEachInt(account -> {
                if (shard.getReferenceData().getAccountGateway(account) == gateway) {
                    tryConfirmReclaimedAccount(member, account);
                }
            });
        }
    }

    /** Returns false if the account has had a fill or a confirmation in an epoch that is not reclaimed. */
    private boolean tryConfirmReclaimedAccount(LedgerMember member, int account) {
        AccountCredit credit = credits.findCredit(account);
        int epoch = credit == null ? 0 : credit.epoch;
        if (epoch >= firstUnreclaimedEpochs[shard.getReferenceData().getAccountGateway(account)]) {
            return false;
        }
        if (!credits.isConfirmed(account)) {
            changePositions(member, credits.getOrAddCredit(account), () -> copyReportedPositions(account));
        }
        if (credit != null) {
            endReserve(member, credit);
        }
        return true;
    }

    /** The first confirmation of an epoch replaces all lots. Until it arrives, the account has no credit. */
    private void startEpoch(LedgerMember member, AccountCredit credit, int epoch) {
        if (epoch > credit.epoch) {
            endReserve(member, credit);
            credit.epoch = epoch;
            changePositions(member, credit, () -> credits.clearConfirmedLots(credit.account));
        }
    }

    private void endReserve(LedgerMember member, AccountCredit credit) {
        addWithheldCredit(member, credit, -credit.withheldCredit);
        setCarriedDeficit(member, credit, 0);
        credit.retainedMargin = 0;
    }

    /** Runs {@code change} of the account's confirmed positions, and follows it in the member's figures. */
    private void changePositions(LedgerMember member, AccountCredit credit, Runnable change) {
        corrector.addConfirmedCredit(member, credit, /* sign= */ -1);
        change.run();
        if (credits.hasExpiredLots(credit.account)) {
            updateExpiredLots(credit.account);
        }
        corrector.addConfirmedCredit(member, credit, /* sign= */ 1);
        credits.onPositionsChanged(member, credit);
        termsCredits.onPositionsChanged(credit);
        creditHolds.onPositionsChanged(member, credit);
        members.markChanged(member);
    }

    private void applyLots(int account, LongArrayList lots) {
        for (int index = 0; index < lots.size(); index += PENDING_ENTRY_LENGTH) {
            int contract = (int) lots.getLong(index);
            if (contract == ALL_CONTRACTS) {
                credits.clearConfirmedLots(account);
            } else {
                credits.setConfirmedLots(account, contract, lots.getLong(index + 1), lots.getLong(index + 2));
                if (shard.getReferenceData().isExpired(contract)) {
                    credits.setExpiredLots(account, true);
                }
            }
        }
    }

    private void copyReportedPositions(int account) {
        credits.copyReportedPositions(account);
        updateExpiredLots(account);
    }

    private void updateExpiredLots(int account) {
        credits.setExpiredLots(account, hasExpiredLots(account));
    }

    private boolean hasExpiredLots(int account) {
        PositionStore positions = credits.getConfirmedPositions();
        ReferenceData referenceData = shard.getReferenceData();
        for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
            if (referenceData.isExpired(positions.getEntryContract(account, entry))) {
                return true;
            }
        }
        return false;
    }

    private void addWithheldCredit(LedgerMember member, AccountCredit credit, long cents) {
        addWithheldCredit(member, credit, shard.getReferenceData().getAccountGateway(credit.account), cents);
    }

    private void addWithheldCredit(LedgerMember member, AccountCredit credit, int gateway, long cents) {
        if (cents != 0) {
            credit.withheldCredit += cents;
            shard.lender.addWithheldCredit(shard.getFundsPool(member), gateway, credit.epoch, cents);
            members.markChanged(member);
        }
    }

    private void setCarriedDeficit(LedgerMember member, AccountCredit credit, long cents) {
        if (cents != credit.carriedDeficit) {
            shard.lender.addBlocked(shard.getFundsPool(member), cents - credit.carriedDeficit);
            credit.carriedDeficit = cents;
        }
    }

    private static void addPendingLots(LongArrayList lots, int contract, long longLots, long shortLots) {
        lots.addLong(contract);
        lots.addLong(longLots);
        lots.addLong(shortLots);
    }
}
