package io.tidemark.gateway.credit;

import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.ExposureQueryDecoder;
import io.tidemark.protocol.wire.ExposureReportEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Tells a shard how much of each member's loan can have filled on the engines whose feeds are stale there. */
public final class EngineExposures {
    private final GroupLayout layout;
    private final AccountStates accounts;
    private final Contracts contracts;
    private final MessageWriter writer;

    public EngineExposures(GroupLayout layout, AccountStates accounts, Contracts contracts, MessageWriter writer) {
        this.layout = layout;
        this.accounts = accounts;
        this.contracts = contracts;
        this.writer = writer;
    }

    public void onQuery(int shardGroup, ExposureQueryDecoder query) {
        byte[] bytes = new byte[query.tradeIdsLength()];
        query.getTradeIds(bytes, 0, bytes.length);
        long[] knownTradeIds = new long[layout.engineCount()];
        ByteBuffer.wrap(bytes).asLongBuffer().get(knownTradeIds);
        for (GatewayMember member : accounts.getMembers()) {
            long frozenAmount = layout.getShardGroup(member.shard) == shardGroup ? sumFrozen(member, knownTradeIds) : 0;
            if (frozenAmount > 0) {
                sendReport(shardGroup, member.index, frozenAmount);
            }
        }
        sendReport(shardGroup, /* member= */ -1, 0);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (GatewayMember member : accounts.getMembers()) {
            Snapshots.writeLongs(output, member.lastTradeIds);
            Snapshots.writeLongs(output, member.freezeTotals);
        }
    }

    /** {@code orders} must be restored first. */
    public void readSnapshot(DataInput input, OrderTable orders) throws IOException {
        for (GatewayMember member : accounts.getMembers()) {
            Snapshots.readLongs(input, member.lastTradeIds);
            Snapshots.readLongs(input, member.freezeTotals);
        }
        for (Order order : orders.listOrders()) {
            accounts.getAccount(order.account)
                    .member
                    .frozenByEngine[contracts.getContract(order.contract).engine()] += order.frozen;
        }
    }

    private static long sumFrozen(GatewayMember member, long[] knownTradeIds) {
        long sum = 0;
        for (int engine = 0; engine < knownTradeIds.length; engine++) {
            if (knownTradeIds[engine] >= 0) {
                if (member.lastTradeIds[engine] > knownTradeIds[engine]) {
                    return Long.MAX_VALUE;
                }
                sum += member.frozenByEngine[engine];
            }
        }
        return sum;
    }

    private void sendReport(int shardGroup, int member, long frozenAmount) {
        writer.send(
                shardGroup,
                writer.begin(new ExposureReportEncoder())
                        .frozenAmount(frozenAmount)
                        .member(member));
    }
}
