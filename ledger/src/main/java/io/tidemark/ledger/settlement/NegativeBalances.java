package io.tidemark.ledger.settlement;

import io.tidemark.control.CommandDescriptions;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.wire.DeficitReportDecoder;
import io.tidemark.protocol.wire.DeficitReportEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The negative cash of the members of all shards, against which settlement gains are held. Only a settlement raises a
 * deficit, so a delayed report of the current trading day overstates it, and never releases a gain early.
 */
public final class NegativeBalances {
    /** Over all shards. Keeps a report within a channel message, and their sum within a string of a snapshot. */
    private static final int MAX_NAMED_MEMBER_COUNT = 400;

    private record Report(int tradingDay, long amount, String description) {}

    private final Shard shard;
    private final Members members;
    private final Settlement settlement;

    /** The latest report of each shard, including this one. */
    private final Report[] reports;

    public NegativeBalances(Shard shard, Members members, Settlement settlement) {
        this.shard = shard;
        this.members = members;
        this.settlement = settlement;
        reports = new Report[shard.layout.shardCount()];
        Arrays.fill(reports, new Report(settlement.getTradingDay(), 0, ""));
    }

    /** Sends this shard's deficits to the others if a settlement or a deposit has changed them. */
    public void publishChanges() {
        Report previous = reports[shard.index];
        boolean isSameDay = previous.tradingDay() == settlement.getTradingDay();
        if (isSameDay && (previous.amount() == 0 || previous.amount() == sumOwnDeficits())) {
            return;
        }
        var report = new Report(settlement.getTradingDay(), sumOwnDeficits(), describeOwnDeficits());
        byte[] message = Messages.encode(
                new DeficitReportEncoder(),
                encoder -> encoder.amount(report.amount())
                        .tradingDay(report.tradingDay())
                        .members(report.description()));
        shard.layout
                .listGroups(Role.LEDGER)
                .filter(group -> group != shard.layout.getShardGroup(shard.index))
                .forEach(group -> shard.outbox.send(group, new UnsafeBuffer(message), 0, message.length));
        recordReport(shard.index, report);
    }

    public void onReport(int sourceGroup, DeficitReportDecoder report) {
        recordReport(
                shard.layout.getIndexInRole(sourceGroup),
                new Report(report.tradingDay(), report.amount(), report.members()));
    }

    /** Returns the gains that are held only until every shard has reported the day's deficits. */
    public long getUndecidedGains(LedgerMember member) {
        return areReportsComplete() ? 0 : member.settlementGains;
    }

    /** Returns whether all reports are of one day. A mix of two days can omit a deficit that has moved between shards. */
    private boolean areReportsComplete() {
        return Arrays.stream(reports).allMatch(report -> report.tradingDay() == settlement.getTradingDay());
    }

    /** Returns the equity that counts toward a withdrawal: without unconfirmed gains, the margin that unconfirmed marks free, and held settlement gains. */
    public long computeWithdrawableEquity(LedgerMember member) {
        long heldGains = areReportsComplete() ? Math.min(member.settlementGains, sumReports()) : member.settlementGains;
        return Math.max(
                0,
                member.getTargetEquityAfter(members.computeUnconfirmedProfit(member))
                        - members.computeUnconfirmedMargin(member)
                        - heldGains);
    }

    /** Names the members with negative cash. Returns an empty string if there are none. */
    public String describeDeficits() {
        return sumReports() == 0
                ? ""
                : Arrays.stream(reports)
                        .filter(report -> report.amount() > 0)
                        .map(Report::description)
                        .collect(Collectors.joining(
                                ", ",
                                "settlement gains are held against deficits of " + Money.format(sumReports()) + ": ",
                                ""));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (Report report : reports) {
            output.writeInt(report.tradingDay());
            output.writeLong(report.amount());
            output.writeUTF(report.description());
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        for (int index = 0; index < reports.length; index++) {
            reports[index] = new Report(input.readInt(), input.readLong(), input.readUTF());
        }
    }

    private void recordReport(int shardIndex, Report report) {
        reports[shardIndex] = report;
        if (areReportsComplete() && sumReports() == 0) {
            members.listMembers().forEach(member -> member.settlementGains = 0);
        }
    }

    private long sumReports() {
        return sumClamped(Arrays.stream(reports).mapToLong(Report::amount));
    }

    private long sumOwnDeficits() {
        return sumClamped(members.listMembers().stream().mapToLong(member -> Math.max(0, -member.getCash())));
    }

    private String describeOwnDeficits() {
        List<String> deficits = members.listMembers().stream()
                .filter(member -> member.getCash() < 0)
                .sorted(Comparator.comparingLong(LedgerMember::getCash))
                .map(member ->
                        shard.getReferenceData().getMember(member.index).name() + " " + Money.format(-member.getCash()))
                .toList();
        int namedCount = Math.min(deficits.size(), Math.max(1, MAX_NAMED_MEMBER_COUNT / reports.length));
        return String.join(", ", deficits.subList(0, namedCount))
                + CommandDescriptions.describeUnlisted(deficits.size() - namedCount);
    }

    private static long sumClamped(LongStream amounts) {
        return amounts.reduce(0, (sum, amount) -> WideSum.clampResult(sum + amount));
    }
}
