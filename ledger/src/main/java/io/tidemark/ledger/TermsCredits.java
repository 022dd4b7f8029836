package io.tidemark.ledger;

import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** Blocks the margin that a new spread, a lower margin rate or a lower minimum margin frees, until the account's gateway has that change. */
final class TermsCredits {
    private final Shard shard;
    private final Members members;
    private final GatewayTerms gatewayTerms;

    /** The accounts with a positive {@link AccountCredit#termsCredit}. */
    private final BitSet blockedAccounts = new BitSet();

    /** Empty between entries. */
    private final BitSet changedAccounts = new BitSet();

    TermsCredits(Shard shard, Members members) {
        this.shard = shard;
        this.members = members;
        gatewayTerms = new GatewayTerms(
                shard.layout.gatewayCount(),
                shard.getReferenceData().getSpreads().size());
    }

    /** Release 0.4.0 has blocked margin for unacknowledged fills too. */
    void onUpgrade() {
        changedAccounts.or(blockedAccounts);
    }

    /** Takes effect with each member's next revaluation. */
    void onMarginTermsChange(long changeNumber, ReferenceData previousData) {
        gatewayTerms.addReductions(changeNumber, previousData, shard.getReferenceData(), shard.getNowNs());
    }

    void onSpreadCount(int sourceGroup, int spreadCount) {
        updateTerms(sourceGroup, gateway -> gatewayTerms.raiseSpreadCount(gateway, spreadCount));
    }

    void onMarginTermsAck(int sourceGroup, long changeNumber) {
        updateTerms(sourceGroup, gateway -> gatewayTerms.acknowledgeChange(gateway, changeNumber, shard.getNowNs()));
    }

    /** Returns whether {@code gateway} is about to get margin terms that this shard has. */
    boolean hasOlderTerms(int gateway) {
        return gatewayTerms.isBehind(gateway, shard.getNowNs());
    }

    /** Returns whether {@code holder} is a gateway that has margin terms which this shard is about to get. */
    boolean hasNewerTerms(int holder) {
        return holder < shard.layout.gatewayCount() && gatewayTerms.isAhead(holder, shard.getNowNs());
    }

    void onPositionsChanged(AccountCredit credit) {
        if (credit.termsCredit > 0 || gatewayTerms.mayDiffer(shard.getReferenceData())) {
            changedAccounts.set(credit.account);
        }
    }

    void onRevalued(LedgerMember member) {
        boolean hasNewTerms = gatewayTerms.mayDiffer(shard.getReferenceData());
        for (int index = 0; index < member.accounts.size() && (hasNewTerms || !blockedAccounts.isEmpty()); index++) {
            int account = member.accounts.getInt(index);
            if (hasNewTerms || blockedAccounts.get(account)) {
                updateAccount(account);
            }
        }
    }

    /** Must precede any grant or withdrawal. */
    void updateChangedAccounts() {
        if (!changedAccounts.isEmpty()) {
            changedAccounts.stream().forEach(this::updateAccount);
            changedAccounts.clear();
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, blockedAccounts);
        gatewayTerms.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readBits(input, blockedAccounts);
        gatewayTerms.readSnapshot(input);
    }

    /**
     * @param sourceGroup a gateway, or a shard that speaks for all gateways
     * @param updater returns whether it has changed the terms of a gateway
     */
    private void updateTerms(int sourceGroup, IntPredicate updater) {
        var gateways = new BitSet();
        for (int gateway = 0; gateway < shard.layout.gatewayCount(); gateway++) {
            boolean isSelected = gateway == sourceGroup || shard.layout.getRole(sourceGroup) == Role.LEDGER;
            gateways.set(gateway, isSelected && updater.test(gateway));
        }
        blockedAccounts.stream()
                .filter(account -> gateways.get(shard.getReferenceData().getAccountGateway(account)))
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

    private long computeTermsCredit(LedgerMember member, int account) {
        ReferenceData referenceData = shard.getReferenceData();
        Valuation gatewayValuation = member.valuation.applyGatewayTerms(
                referenceData, gatewayTerms.getTerms(referenceData.getAccountGateway(account)));
        if (gatewayValuation == member.valuation) {
            return 0;
        }
        var difference = new WideSum();
        members.getHedgeCredits().addMargin(gatewayValuation, account, /* sign= */ 1, difference);
        members.getHedgeCredits().addMargin(member.valuation, account, /* sign= */ -1, difference);
        return Math.max(0, Math.min(difference.divideRoundingDown(1), Money.MAX_CENTS));
    }
}
