package io.tidemark.gateway;

import io.tidemark.margin.LotChanges;
import io.tidemark.protocol.FixedMessage;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FillAckEncoder;
import io.tidemark.protocol.wire.LossReturnEncoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * Tells a member's shard of the fills that this gateway has applied, ahead of any return of funds that they cause. The fills of an
 * account with lots on only one side matter to no close, so they only add up until it holds both sides.
 */
final class FillAcks {
    private final GroupLayout layout;
    private final AccountStates accounts;
    private final FixedMessage<FillAckEncoder> ack;
    private final FixedMessage<LossReturnEncoder> lossReturn;
    private final LotChanges unsentLots = new LotChanges();
    private final LotChanges.ChangeVisitor unsentLotsSender = this::sendUnsentLots;

    FillAcks(GroupLayout layout, AccountStates accounts, MessageSink sink) {
        this.layout = layout;
        this.accounts = accounts;
        ack = new FixedMessage<>(new FillAckEncoder(), sink);
        lossReturn = new FixedMessage<>(new LossReturnEncoder(), sink);
    }

    /** The shard awaits no acknowledgement of a fill that an engine of release 0.3.0 or earlier has reported. */
    static boolean isAwaited(OrderFilledDecoder fill) {
        return fill.actingVersion() >= 4;
    }

    /**
     * Follows a fill that the positions already include.
     *
     * @param heldBothSides whether the account held both sides before it
     */
    void acknowledgeFill(
            AccountState account, Order order, OrderFilledDecoder fill, boolean heldBothSides, long requestedCents) {
        // A fill that is not awaited can still make the unsent ones matter.
        long lots = !isAwaited(fill) ? 0 : order.isOpening ? fill.quantity() : -fill.quantity();
        account.unsentFrozen += isAwaited(fill) ? fill.frozenAmount() + fill.topUpAmount() : 0;
        // The shard may grant a requested reserve only once it has the same fills.
        if (!heldBothSides && !account.holdsBothSides() && account.requestedReserve == 0) {
            unsentLots.addChange(account.index, order.contract, order.isLongSide(), lots);
            return;
        }
        ack.getEncoder().frozenAmount(0).requestedReserve(0).epoch(order.epoch).complete(Messages.toFlag(false));
        unsentLots.visitChanges(account.index, unsentLotsSender);
        ack.getEncoder()
                .frozenAmount(account.unsentFrozen)
                .requestedReserve(requestedCents)
                .complete(Messages.toFlag(true));
        account.unsentFrozen = 0;
        sendLots(account, order.contract, order.isLongSide(), lots);
    }

    /** Announces {@code cents} that secured the loss of {@code fill}, as a freeze or as released margin. */
    void sendLossReturn(AccountState account, Order order, OrderFilledDecoder fill, long cents) {
        lossReturn
                .getEncoder()
                .tradeId(fill.tradeId())
                .amount(cents)
                .member(account.member.index)
                .contract(order.contract)
                .side(order.getSide());
        lossReturn.sendTo(layout.getShardGroup(account.member.shard));
    }

    void writeSnapshot(DataOutput output) throws IOException {
        unsentLots.writeTo(output);
        Snapshots.writeEach(
                output,
                accounts.getAccounts().stream()
                        .filter(account -> account.unsentFrozen != 0)
                        .toList(),
                account -> {
                    output.writeInt(account.index);
                    output.writeLong(account.unsentFrozen);
                });
    }

    void readSnapshot(DataInput input) throws IOException {
        unsentLots.readFrom(input);
        Snapshots.readEach(input, () -> accounts.getAccount(input.readInt()).unsentFrozen = input.readLong());
    }

    private void sendUnsentLots(int account, int contract, boolean isLong, long lots) {
        sendLots(accounts.getAccount(account), contract, isLong, lots);
        unsentLots.addChange(account, contract, isLong, -lots);
    }

    private void sendLots(AccountState account, int contract, boolean isLong, long lots) {
        ack.getEncoder().lots(lots).account(account.index).contract(contract).longSide(Messages.toFlag(isLong));
        ack.sendTo(layout.getShardGroup(account.member.shard));
    }
}
