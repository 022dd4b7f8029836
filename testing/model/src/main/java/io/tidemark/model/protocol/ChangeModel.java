package io.tidemark.model.protocol;

import io.tidemark.model.protocol.Message.Change;
import io.tidemark.model.protocol.Message.ChangeAck;
import io.tidemark.model.search.Variable;

/** One operator's change, which shard 0 sends to the gateway and completes without it if it is lost. */
final class ChangeModel {

    private static final int UNSENT = 0;
    private static final int SENT = 1;
    private static final int COMPLETE = 2;

    private final Context context;
    private final Variable status;

    // At shard 0.
    private final Variable requestedEpoch;

    // At the gateway. The flags are 0 or 1.
    private final Variable isApplied;
    private final Variable firstUnconfirmedEpoch;

    /** Follows the latest epoch in which the gateway accepted an order without the completed change. */
    final Variable staleEpochEnd;

    ChangeModel(Context context) {
        this.context = context;
        status = context.model.createVariable(UNSENT);
        requestedEpoch = context.model.createVariable(0);
        isApplied = context.model.createVariable(0);
        firstUnconfirmedEpoch = context.model.createVariable(1);
        staleEpochEnd = context.model.createVariable(0);
    }

    void addActions(ShardModel authority) {
        String name = Context.getShardName(0);
        context.model.addAction(
                name + " sends the change", () -> context.bounds.hasChange && status.get() == UNSENT, () -> {
                    status.set(SENT);
                    context.getChannel(name, Context.GATEWAY).send(new Change());
                });
        context.model.addAction(
                name + " completes the change without the lost gateway",
                () -> status.get() == SENT && isGatewayLost(authority),
                () -> status.set(COMPLETE));
    }

    boolean isGatewayLost(ShardModel authority) {
        int epoch = context.hasRule(ProtocolRule.AWAIT_RETURNED_GATEWAY) ? requestedEpoch.get() : 0;
        return context.bounds.hasChange && epoch < authority.firstUnreclaimedEpoch.get();
    }

    void onLeaseRequest(int shard, int epoch) {
        if (context.bounds.hasChange && shard == 0) {
            requestedEpoch.set(epoch);
        }
    }

    void onLeaseGrant(int shard, int epoch) {
        if (context.bounds.hasChange && (shard == 0 || !context.hasRule(ProtocolRule.CONFIRM_AT_SHARD_0))) {
            firstUnconfirmedEpoch.set(epoch + 1);
        }
    }

    void onChange() {
        isApplied.set(1);
        context.getChannel(Context.GATEWAY, Context.getShardName(0)).send(new ChangeAck());
    }

    void onChangeAck() {
        status.set(COMPLETE);
    }

    boolean canAcceptOrder(int epoch) {
        return !context.bounds.hasChange
                || epoch < firstUnconfirmedEpoch.get()
                || !context.hasRule(ProtocolRule.CONFIRM_NEW_EPOCH);
    }

    void onOrderAccepted(int epoch) {
        if (status.get() == COMPLETE && isApplied.get() == 0) {
            staleEpochEnd.set(epoch + 1);
        }
    }
}
