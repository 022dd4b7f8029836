package io.tidemark.gateway.warning;

import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FrozenReportEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;

/** Tells each shard what its members have frozen here, for its warnings. It reads the members' totals, so the order path does nothing for it. */
final class FrozenReports {
    private static final int MAX_ROWS_PER_MESSAGE = 4_000;

    private final GroupLayout layout;
    private final AccountStates accounts;
    private final MessageSink sink;
    private final MessageWriter writer;
    private final FrozenReportEncoder encoder = new FrozenReportEncoder();

    /** By member, as last sent in {@link #reportedEpoch}. */
    private long[] reportedTotals = {};

    private int reportedEpoch;

    FrozenReports(GroupLayout layout, AccountStates accounts, MessageSink sink, MessageWriter writer) {
        this.layout = layout;
        this.accounts = accounts;
        this.sink = sink;
        this.writer = writer;
    }

    /** An unresponsive shard gets its rows later, which bounds the backlog of its channel. */
    void sendReports(int epoch, int memberCount) {
        if (epoch != reportedEpoch || reportedTotals.length < memberCount) {
            reportedTotals =
                    epoch == reportedEpoch ? Arrays.copyOf(reportedTotals, memberCount) : new long[memberCount];
            reportedEpoch = epoch;
        }
        for (int shard = 0; shard < layout.shardCount(); shard++) {
            Iterator<GatewayMember> members = accounts.getMembers().iterator();
            while (members.hasNext() && sink.isResponsive(layout.getShardGroup(shard))) {
                sendReport(shard, members);
            }
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(reportedEpoch);
        output.writeInt(reportedTotals.length);
        Snapshots.writeLongs(output, reportedTotals);
    }

    void readSnapshot(DataInput input) throws IOException {
        reportedEpoch = input.readInt();
        reportedTotals = new long[input.readInt()];
        Snapshots.readLongs(input, reportedTotals);
    }

    private void sendReport(int shard, Iterator<GatewayMember> members) {
        FrozenReportEncoder.MembersEncoder rows =
                writer.begin(encoder).epoch(reportedEpoch).membersCount(MAX_ROWS_PER_MESSAGE);
        for (int rowCount = 0; rowCount < MAX_ROWS_PER_MESSAGE && members.hasNext(); ) {
            GatewayMember member = members.next();
            long total = member.shard == shard ? computeTotal(member) : reportedTotals[member.index];
            if (total != reportedTotals[member.index]) {
                reportedTotals[member.index] = total;
                rows.next().total(total).member(member.index);
                rowCount++;
            }
        }
        if (rows.resetCountToIndex() > 0) {
            writer.send(layout.getShardGroup(shard), encoder);
        }
    }

    /** A fill leaves the total unchanged, so it does not matter whether the fill or the report reaches the shard first. */
    private static long computeTotal(GatewayMember member) {
        long total = member.frozen + member.withheldCredit;
        for (long filledFreeze : member.freezeTotals) {
            total += filledFreeze;
        }
        return total;
    }
}
