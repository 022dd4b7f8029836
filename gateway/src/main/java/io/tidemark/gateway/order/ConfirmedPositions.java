package io.tidemark.gateway.order;

import static io.tidemark.reference.exchange.PositionStore.getEntryContract;
import static io.tidemark.reference.exchange.PositionStore.getEntryCount;
import static io.tidemark.reference.exchange.PositionStore.getEntryLongLots;
import static io.tidemark.reference.exchange.PositionStore.getEntryShortLots;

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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

    // Whether those terms have an expired contract.
    private @Nullable ReferenceData checkedTerms;
    private boolean hasExpiredContract;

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
            storeLots(account, selectHeldLots(account, terms));
        }
    }

    public PositionStore getLots() {
        return confirmedLots;
    }

    /** Follows the start of an epoch, in which the shard counts none of the earlier confirmations. */
    public void clearLots(AccountState account) {
        storeLots(account, scratch.getRow(EMPTY_ACCOUNT));
    }

    /** Must precede the confirmation of the trade, which releases {@code cents} and may overtake the report that adds them. {@code tradeId} is that of {@code RetentionNotice}. */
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
                .replacesAll(Messages.toFlag(!account.reserve.hasConfirmedLots))
                .complete(Flag.FALSE);
    }

    /** Returns whether the confirmed lots change. */
    public boolean confirmHeldLots(AccountState account, ReferenceData terms) {
        long[] target = selectHeldLots(account, terms);
        long[] row = confirmedLots.getRow(account.index);
        int entry = 0;
        int targetEntry = 0;
        while (entry < getEntryCount(row) || targetEntry < getEntryCount(target)) {
            int contract = getContract(row, entry);
            int targetContract = getContract(target, targetEntry);
            if (contract < targetContract) {
                removesExpiredLots |= terms.isExpired(contract);
                addChange(account, contract, 0, 0);
            } else {
                long longLots = getEntryLongLots(target, targetEntry);
                long shortLots = getEntryShortLots(target, targetEntry);
                if (contract > targetContract
                        || longLots != getEntryLongLots(row, entry)
                        || shortLots != getEntryShortLots(row, entry)) {
                    addChange(account, targetContract, longLots, shortLots);
                }
                targetEntry++;
            }
            entry += contract <= targetContract ? 1 : 0;
        }
        if (hasChange) {
            storeLots(account, target);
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
                    .carriedDeficit(account.reserve.getShardHold())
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
                .forEach(account -> account.reserve.hasConfirmedLots = confirmedLots.getEntryCount(account.index) > 0);
    }

    private void addChange(AccountState account, int contract, long longLots, long shortLots) {
        if (hasChange) {
            message.sendTo(layout.getShardGroup(account.member.shard));
            message.getEncoder().replacesAll(Flag.FALSE);
        }
        message.getEncoder().contract(contract).longLots(longLots).shortLots(shortLots);
        hasChange = true;
    }

    /** Returns the row of the lots to confirm. */
    private long[] selectHeldLots(AccountState account, ReferenceData terms) {
        if (terms != checkedTerms) {
            checkedTerms = terms;
            hasExpiredContract = IntStream.range(0, terms.getContractCount()).anyMatch(terms::isExpired);
        }
        if (!hasExpiredContract) {
            return account.holdsBothSides()
                    ? positions.getHeldLots().getRow(account.index)
                    : scratch.getRow(EMPTY_ACCOUNT);
        }
        scratch.copyAccount(positions.getHeldLots(), account.index, TARGET_ACCOUNT);
        scratch.visitExpiredSides(terms, TARGET_ACCOUNT, scratchRemover);
        return scratch.getRow(scratch.holdsBothSides(TARGET_ACCOUNT) ? TARGET_ACCOUNT : EMPTY_ACCOUNT);
    }

    private void storeLots(AccountState account, long[] row) {
        boolean hasLots = getEntryCount(row) > 0;
        if (hasLots || account.reserve.hasConfirmedLots) {
            confirmedLots.copyRow(row, account.index);
        }
        account.reserve.hasConfirmedLots = hasLots;
    }

    private static int getContract(long[] row, int entry) {
        return entry < getEntryCount(row) ? getEntryContract(row, entry) : END_OF_ENTRIES;
    }
}
