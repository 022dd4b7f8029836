package io.tidemark.gateway.order;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Positions;
import io.tidemark.protocol.FixedMessage;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.PositionConfirmationEncoder;
import io.tidemark.protocol.wire.RetentionNoticeEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The lots against which the shards grant the accounts' hedge credit. They exclude expired contracts, and an account with only one side
 * has none. A confirmation is {@link #beginConfirmation}, optionally {@link #confirmHeldLots}, and {@link #endConfirmation}.
 */
public final class ConfirmedPositions {
    private static final int NO_CONTRACT = -1;
    private static final int END_OF_ENTRIES = Integer.MAX_VALUE;

    // The accounts of the scratch store.
    private static final int TARGET_ACCOUNT = 0;
    private static final int EMPTY_ACCOUNT = 1;

    private final GroupLayout layout;
    private final AccountStates accounts;
    private final Positions positions;
    private final FixedMessage<PositionConfirmationEncoder> message;
    private final FixedMessage<RetentionNoticeEncoder> notice;
    private final PositionStore scratch = new PositionStore();
    private final PositionStore.SideVisitor scratchRemover =
            (contract, isLong, lots) -> scratch.addLots(TARGET_ACCOUNT, contract, isLong, -lots);

    private PositionStore confirmedLots = new PositionStore();

    // Of the current confirmation. Its latest message is sent only when it is known whether another follows.
    private boolean hasChange;
    private boolean removesExpiredLots;

    public ConfirmedPositions(
            GroupLayout layout, AccountStates accounts, Positions positions, ReferenceData terms, MessageSink sink) {
        this.layout = layout;
        this.accounts = accounts;
        this.positions = positions;
        message = new FixedMessage<>(new PositionConfirmationEncoder(), sink);
        notice = new FixedMessage<>(new RetentionNoticeEncoder(), sink);
        for (AccountState account : accounts.getAccounts()) {
            selectHeldLots(account, terms);
            storeSelectedLots(account);
        }
    }

    public PositionStore getLots() {
        return confirmedLots;
    }

    /** Follows the start of an epoch, in which the shard counts none of the earlier confirmations. */
    public void clearLots(AccountState account) {
        scratch.copyAccount(scratch, EMPTY_ACCOUNT, TARGET_ACCOUNT);
        storeSelectedLots(account);
    }

    /** Must precede the confirmation of the trade, which releases {@code cents} and may overtake the report that adds them. */
    public void announceRetention(AccountState account, int contract, long tradeId, long cents) {
        notice.getEncoder()
                .tradeId(tradeId)
                .amount(cents)
                .member(account.member.index)
                .contract(contract);
        notice.sendTo(layout.getShardGroup(account.member.shard));
    }

    public void beginConfirmation(AccountState account, int epoch) {
        hasChange = false;
        removesExpiredLots = false;
        message.getEncoder()
                .longLots(0)
                .shortLots(0)
                .withheldChange(0)
                .spentReserve(0)
                .carriedDeficit(0)
                .account(account.index)
                .contract(NO_CONTRACT)
                .epoch(epoch)
                .replacesAll(Messages.toFlag(!account.hasConfirmedLots))
                .complete(Flag.FALSE);
    }

    /** Returns whether the confirmed lots change. */
    public boolean confirmHeldLots(AccountState account, ReferenceData terms) {
        selectHeldLots(account, terms);
        int entry = 0;
        int targetEntry = 0;
        while (entry < confirmedLots.getEntryCount(account.index)
                || targetEntry < scratch.getEntryCount(TARGET_ACCOUNT)) {
            int contract = getContract(confirmedLots, account.index, entry);
            int targetContract = getContract(scratch, TARGET_ACCOUNT, targetEntry);
            if (contract < targetContract) {
                removesExpiredLots |= terms.isExpired(contract);
                addChange(account, contract, 0, 0);
            } else {
                long longLots = scratch.getEntryLongLots(TARGET_ACCOUNT, targetEntry);
                long shortLots = scratch.getEntryShortLots(TARGET_ACCOUNT, targetEntry);
                if (contract > targetContract
                        || longLots != confirmedLots.getEntryLongLots(account.index, entry)
                        || shortLots != confirmedLots.getEntryShortLots(account.index, entry)) {
                    addChange(account, targetContract, longLots, shortLots);
                }
                targetEntry++;
            }
            entry += contract <= targetContract ? 1 : 0;
        }
        if (hasChange) {
            storeSelectedLots(account);
        }
        return hasChange;
    }

    /** Returns whether the current confirmation removes the lots of an expired contract. */
    public boolean removesExpiredLots() {
        return removesExpiredLots;
    }

    /** Sends nothing if the confirmation changes nothing at the shard. */
    public void endConfirmation(AccountState account, long withheldChange, long spentReserve, boolean hasNewHold) {
        if (hasChange || withheldChange != 0 || spentReserve != 0 || hasNewHold) {
            message.getEncoder()
                    .withheldChange(withheldChange)
                    .spentReserve(spentReserve)
                    .carriedDeficit(account.getShardHold())
                    .complete(Flag.TRUE);
            message.sendTo(layout.getShardGroup(account.member.shard));
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        confirmedLots.writeTo(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        confirmedLots = PositionStore.readFrom(input);
        accounts.getAccounts()
                .forEach(account -> account.hasConfirmedLots = confirmedLots.getEntryCount(account.index) > 0);
    }

    private void addChange(AccountState account, int contract, long longLots, long shortLots) {
        if (hasChange) {
            message.sendTo(layout.getShardGroup(account.member.shard));
            message.getEncoder().replacesAll(Flag.FALSE);
        }
        message.getEncoder().contract(contract).longLots(longLots).shortLots(shortLots);
        hasChange = true;
    }

    private void selectHeldLots(AccountState account, ReferenceData terms) {
        scratch.copyAccount(positions.getHeldLots(), account.index, TARGET_ACCOUNT);

        scratch.visitExpiredSides(terms, TARGET_ACCOUNT, scratchRemover);
        if (!scratch.holdsBothSides(TARGET_ACCOUNT)) {
            scratch.copyAccount(scratch, EMPTY_ACCOUNT, TARGET_ACCOUNT);
        }
    }

    private void storeSelectedLots(AccountState account) {
        boolean hasLots = scratch.getEntryCount(TARGET_ACCOUNT) > 0;
        if (hasLots || account.hasConfirmedLots) {
            confirmedLots.copyAccount(scratch, TARGET_ACCOUNT, account.index);
        }
        account.hasConfirmedLots = hasLots;
    }

    private static int getContract(PositionStore store, int account, int entry) {
        return entry < store.getEntryCount(account) ? store.getEntryContract(account, entry) : END_OF_ENTRIES;
    }
}
