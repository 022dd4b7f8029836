package io.tidemark.gateway.credit;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.LimitSlices;
import io.tidemark.gateway.state.Positions;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.Side;

/**
 * Predicts on the leader whether an uncommitted order will lack lots of a position limit. A wrong prediction costs only time
 * and messages. Changes no replicated state.
 */
public final class MissPredictor {
    private final AccountStates accounts;
    private final LimitSlices limits;
    private final Contracts contracts;
    private final Positions positions;
    private final CreditCheck credit;
    private final HeldLeases leases;
    private final Holder holder;

    public MissPredictor(
            AccountStates accounts,
            Contracts contracts,
            Positions positions,
            CreditCheck credit,
            HeldLeases leases,
            Holder holder) {
        this.holder = holder;
        this.accounts = accounts;
        limits = accounts.getLimitSlices();
        this.contracts = contracts;
        this.positions = positions;
        this.credit = credit;
        this.leases = leases;
    }

    boolean predictMiss(NewOrderDecoder order) {
        AccountState account = accounts.findAccount(order.account());
        int contract = order.contract();
        long quantity = order.quantity();
        if (account == null
                || order.effectRaw() == Effect.CLOSE.value()
                || !contracts.isKnown(contract)
                || quantity <= 0
                || quantity > contracts.getMaxOrderQuantity(contract)) {
            return false;
        }
        boolean isBuy = order.sideRaw() == Side.BUY.value();
        long weightedLots = quantity * contracts.getWeight(contract);
        return weightedLots > limits.peekIdleLots(account, contracts.getProduct(contract), isBuy)
                && (order.effectRaw() != Effect.AUTO.value()
                        || positions.getUnreservedLots(account.index, contract, !isBuy) < quantity)
                && canOpenAtOnce(account);
    }

    /** Without a lease no shard may know the epoch, and then no fence would end its reservations. */
    private boolean canOpenAtOnce(AccountState account) {
        return leases.areHeld(account)
                && !account.isBlocked
                && !credit.isInMarginCall(account.member.index)
                && holder.getIdle(ResourceIds.getFunds(account.member.index)) > 0;
    }
}
