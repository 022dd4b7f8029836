package io.tidemark.ledger.valuation;

import io.tidemark.ledger.lease.GrantedLeases;
import io.tidemark.ledger.state.AccountCredit;
import io.tidemark.ledger.state.GatewayTerms;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.Valuation;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.MarginTermsAckEncoder;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;

/**
 * Blocks the margin that a new spread, a lower margin rate or a lower minimum margin frees, until the account's gateway has announced
 * that change. The announcement follows the gateway's confirmations, so shard 0's completion replaces it only for a lost gateway.
 */
public final class TermsCredits {
    private final Shard shard;
    private final Members members;
    private final GatewayTerms gatewayTerms;

    /** The accounts with a positive {@link AccountCredit#termsCredit}. */
    private final BitSet blockedAccounts = new BitSet();

    /** Empty between entries. */
    private final BitSet changedAccounts = new BitSet();

    public TermsCredits(Shard shard, Members members) {
        this.shard = shard;
        this.members = members;
        gatewayTerms = new GatewayTerms(
                shard.layout.gatewayCount(), shard.getReferenceData().getHedgeVersion());
    }

    /** Release 0.4.0 has blocked margin for unacknowledged fills too. */
    public void onUpgrade() {
        changedAccounts.or(blockedAccounts);
    }

    /** Takes effect with each member's next revaluation. */
    public void onMarginTermsChange(long changeNumber, ReferenceData previousData) {
        gatewayTerms.addReductions(changeNumber, previousData, shard.getReferenceData(), shard.getNowNs());
    }

    public void onSpreadCount(int sourceGroup, int spreadCount) {
        if (shard.layout.getRole(sourceGroup) == Role.LEDGER) {
            gatewayTerms.completeSpreads(spreadCount);
        } else if (gatewayTerms.raiseSpreadCount(sourceGroup, spreadCount)) {
            onTermsChanged(sourceGroup);
        }
    }

    public void onMarginTermsAck(int sourceGroup, long changeNumber) {
        if (shard.layout.getRole(sourceGroup) == Role.LEDGER) {
            // An acknowledgement that has preceded its change may have been discarded, so the gateway repeats it.
            gatewayTerms.completeChange(changeNumber).stream()
                    .forEach(gateway -> shard.writer.send(
                            gateway,
                            shard.writer.begin(new MarginTermsAckEncoder()).changeNumber(changeNumber)));
        } else if (gatewayTerms.acknowledgeChange(sourceGroup, changeNumber, shard.getNowNs())) {
            onTermsChanged(sourceGroup);
        }
    }

    /** Gives the lost gateways the terms of the complete commands. The shard has all fills of their orders. */
    public void updateLostGateways(GrantedLeases leases) {
        for (int gateway = 0;
                gatewayTerms.mayDiffer(shard.getReferenceData()) && gateway < shard.layout.gatewayCount();
                gateway++) {
            if (leases.isLost(gateway) && gatewayTerms.applyCompleteChanges(gateway)) {
                onTermsChanged(gateway);
            }
        }
    }

    /** Returns whether {@code gateway} is about to get margin terms that this shard has. */
    public boolean hasOlderTerms(int gateway) {
        return gatewayTerms.isBehind(gateway, shard.getNowNs());
    }

    /** Returns whether {@code holder} is a gateway that has margin terms which this shard is about to get. */
    public boolean hasNewerTerms(int holder) {
        return holder < shard.layout.gatewayCount() && gatewayTerms.isAhead(holder, shard.getNowNs());
    }

    public void onPositionsChanged(AccountCredit credit) {
        if (credit.termsCredit > 0 || gatewayTerms.mayDiffer(shard.getReferenceData())) {
            changedAccounts.set(credit.account);
        }
    }

    public void onRevalued(LedgerMember member) {
        boolean hasNewTerms = gatewayTerms.mayDiffer(shard.getReferenceData());
        for (int index = 0; index < member.accounts.size() && (hasNewTerms || !blockedAccounts.isEmpty()); index++) {
            int account = member.accounts.getInt(index);
            if (hasNewTerms || blockedAccounts.get(account)) {
                updateAccount(account);
            }
        }
    }

    /** Must precede any grant or withdrawal. */
    public void updateChangedAccounts() {
        if (!changedAccounts.isEmpty()) {
            changedAccounts.stream().forEach(this::updateAccount);
            changedAccounts.clear();
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, blockedAccounts);
        gatewayTerms.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readBits(input, blockedAccounts);
        gatewayTerms.readSnapshot(input);
    }

    /** Frees the margin that the previous terms of {@code gateway} have blocked. */
    private void onTermsChanged(int gateway) {
        blockedAccounts.stream()
                .filter(account -> shard.getReferenceData().getAccountGateway(account) == gateway)
                .forEach(changedAccounts::set);
        updateChangedAccounts();
    }

    private void updateAccount(int account) {
        LedgerMember member = members.getAccountMember(account);
        long cents = computeTermsCredit(member, account);
        if (cents > 0 || blockedAccounts.get(account)) {
            AccountCredit credit = members.getHedgeCredits().getOrAddCredit(account);
            shard.lender.addBlocked(shard.getFundsPool(member), cents - credit.termsCredit);
            credit.termsCredit = cents;
            blockedAccounts.set(account, cents > 0);
        }
    }

    /** The gateway can have any hedge version from the announced one on, and a later one can have less credit. */
    private long computeTermsCredit(LedgerMember member, int account) {
        ReferenceData referenceData = shard.getReferenceData();
        GatewayTerms.Terms terms = gatewayTerms.getTerms(referenceData.getAccountGateway(account));
        long cents = computeTermsCredit(member, account, terms);
        if (terms.spreadCount() >= referenceData.getLastHedgeChangeVersion()) {
            return cents;
        }
        return referenceData
                .listHedgeChangeVersions()
                .filter(version -> version > terms.spreadCount())
                .mapToLong(version -> computeTermsCredit(
                        member,
                        account,
                        new GatewayTerms.Terms(version, terms.marginRatesByProduct(), terms.minMarginsByContract())))
                .reduce(cents, Math::max);
    }

    private long computeTermsCredit(LedgerMember member, int account, GatewayTerms.Terms terms) {
        Valuation gatewayValuation = member.valuation.applyGatewayTerms(shard.getReferenceData(), terms);
        if (gatewayValuation == member.valuation) {
            return 0;
        }
        var difference = new WideSum();
        members.getHedgeCredits().addMargin(gatewayValuation, account, /* sign= */ 1, difference);
        members.getHedgeCredits().addMargin(member.valuation, account, /* sign= */ -1, difference);
        return Math.max(0, Math.min(difference.divideRoundingDown(1), Money.MAX_CENTS));
    }
}
