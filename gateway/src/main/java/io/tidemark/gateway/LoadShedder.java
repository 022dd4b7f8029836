package io.tidemark.gateway;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Rejects an arriving order or replace while this gateway, its engine or its ledger shard is overloaded. That precedes all other
 * checks, because a rejection has to cost far less than an accept. Leaders measure the load, and log their verdicts.
 */
final class LoadShedder {
    private static final long RECENT_EXCESS_NS = TimeUnit.SECONDS.toNanos(1);

    private final GroupLayout layout;
    private final Outbox outbox;
    private final Contracts contracts;
    private final OrderTable orders;
    private final Admission admission;
    private boolean isInputExcess;

    /** The log time until which excess input counts as recent. */
    private long recentExcessEndNs;

    LoadShedder(GroupLayout layout, Outbox outbox, Contracts contracts, OrderTable orders, Admission admission) {
        this.layout = layout;
        this.outbox = outbox;
        this.contracts = contracts;
        this.orders = orders;
        this.admission = admission;
    }

    /** Sets whether the following requests exceed this gateway's capacity. */
    void setInputExcess(boolean isInputExcess, long nowNs) {
        if (isInputExcess || this.isInputExcess) {
            recentExcessEndNs = nowNs + RECENT_EXCESS_NS;
        }
        this.isInputExcess = isInputExcess;
    }

    boolean hasRecentExcess(long nowNs) {
        return nowNs < recentExcessEndNs;
    }

    /** Returns whether it has rejected the request. A replace that only lowers the quantity always passes. */
    boolean tryShedRequest(Request request, AccountState account) {
        int contract = request.contract;
        if (request.isReplace) {
            Order order = orders.findOrder(account.index, request.orderId);
            if (order == null) {
                return false;
            }
            contract = order.contract;
        }
        if (!contracts.isKnown(contract)
                || !isOverloaded(contract, account)
                || admission.isReduction(request, account)) {
            return false;
        }
        admission.rejectRequest(request, account, Reason.OVERLOADED);
        return true;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeBoolean(isInputExcess);
        output.writeLong(recentExcessEndNs);
    }

    void readSnapshot(DataInput input) throws IOException {
        if (Snapshots.getVersion(input) >= 3) {
            isInputExcess = input.readBoolean();
            recentExcessEndNs = input.readLong();
        }
    }

    private boolean isOverloaded(int contract, AccountState account) {
        return isInputExcess
                || outbox.isOverloaded(contracts.getEngineGroup(contract))
                || outbox.isOverloaded(layout.getShardGroup(account.member.shard))
                || (account.hasGroup() && outbox.isOverloaded(layout.getShardGroup(account.groupShard)));
    }
}
