package io.tidemark.simulation;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.LoggedTransferEncoder;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.ReplaceOrderEncoder;
import io.tidemark.protocol.wire.SetMarkEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;

/** What a simulated client can ask for. Accounts, members and contracts are indexes; units are those of the wire. */
public sealed interface SimulatedRequest {
    /** Returns the replica group that answers. */
    int getGroup(ReferenceData referenceData, GroupLayout layout);

    /** Returns the message as it stands in the group's log, without an enclosing batch. */
    byte[] encodeMessage();

    /** A request that an account's gateway answers with an event. */
    sealed interface OrderRequest extends SimulatedRequest {
        int account();

        long orderId();

        @Override
        default int getGroup(ReferenceData referenceData, GroupLayout layout) {
            return referenceData.getAccountGateway(account());
        }
    }

    record NewOrder(
            int account,
            long orderId,
            int contract,
            Side side,
            Effect effect,
            long quantity,
            long price,
            TimeInForce timeInForce)
            implements OrderRequest {
        @Override
        public byte[] encodeMessage() {
            return Messages.encode(
                    new NewOrderEncoder(),
                    order -> order.account(account)
                            .orderId(orderId)
                            .contract(contract)
                            .side(side)
                            .effect(effect)
                            .quantity(quantity)
                            .price(price)
                            .timeInForce(timeInForce));
        }
    }

    record Cancel(int account, long orderId) implements OrderRequest {
        @Override
        public byte[] encodeMessage() {
            return Messages.encode(
                    new CancelOrderEncoder(), cancel -> cancel.account(account).orderId(orderId));
        }
    }

    record Replace(int account, long orderId, long quantity, long price) implements OrderRequest {
        @Override
        public byte[] encodeMessage() {
            return Messages.encode(
                    new ReplaceOrderEncoder(),
                    replace -> replace.account(account)
                            .orderId(orderId)
                            .quantity(quantity)
                            .price(price));
        }
    }

    record SetMark(int contract, long price) implements SimulatedRequest {
        @Override
        public int getGroup(ReferenceData referenceData, GroupLayout layout) {
            return layout.getEngineGroup(referenceData.getContract(contract).engine());
        }

        @Override
        public byte[] encodeMessage() {
            return Messages.encode(
                    new SetMarkEncoder(),
                    mark -> mark.contract(contract).price(price).allowOutsideLimits(Flag.TRUE));
        }
    }

    record Transfer(TransferType type, int member, long transferId, long amountCents) implements SimulatedRequest {
        public long getSignedAmountCents() {
            return type == TransferType.DEPOSIT ? amountCents : -amountCents;
        }

        @Override
        public int getGroup(ReferenceData referenceData, GroupLayout layout) {
            return layout.getShardGroup(layout.getOwnerShard(member));
        }

        @Override
        public byte[] encodeMessage() {
            return Messages.encode(
                    new LoggedTransferEncoder(),
                    transfer -> transfer.transferType(type)
                            .member(member)
                            .transferId(transferId)
                            .amount(amountCents)
                            .actor("operator"));
        }
    }

    /** Is answered once the change is in force everywhere, or with {@code INVALID_FIELD} if it is rejected. */
    record OperatorCommand(String key, Command command) implements SimulatedRequest {
        @Override
        public int getGroup(ReferenceData referenceData, GroupLayout layout) {
            return layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD);
        }

        @Override
        public byte[] encodeMessage() {
            return AdminCodec.encodeLoggedCommand("operator", new LedgerRequest.Submit(key, command));
        }
    }
}
