package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CorrectionEndDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Blocks funds that a gateway has released for a fill, until the shard has that fill: the margin that it retains, which exceeds the
 * margin that the shard collects for its lots after a lower mark or rate, or the frozen loss that release 0.4.0 has returned.
 * The same holds for the margin of the lots that a bust opens, which no freeze covers.
 */
public final class UnreportedFillHolds {
    private record Hold(int engine, long tradeId, int member, long cents) {}

    private final Shard shard;
    private final Members members;
    private final ReportedExposures exposures;
    private final List<Hold> holds = new ArrayList<>();

    /** The change numbers of the busts whose fills this shard has. A gateway's notice can arrive at any later time. */
    private final Set<Long> reportedBusts = new TreeSet<>();

    public UnreportedFillHolds(Shard shard, Members members, ReportedExposures exposures) {
        this.shard = shard;
        this.members = members;
        this.exposures = exposures;
    }

    public void addHold(int member, int contract, long tradeId, long cents) {
        int engine = shard.getReferenceData().getContract(contract).engine();
        var hold = new Hold(engine, tradeId, member, cents);
        if (!isReported(hold)) {
            holds.add(hold);
            addBlocked(hold, cents);
        }
    }

    public void onCorrectionEnd(CorrectionEndDecoder end) {
        boolean isBust = end.longAccount() >= 0;
        if (isBust) {
            reportedBusts.add(end.changeNumber());
        }
    }

    public void releaseReportedFills() {
        if (!holds.isEmpty()) {
            holds.stream().filter(this::isReported).forEach(hold -> addBlocked(hold, -hold.cents()));
            holds.removeIf(this::isReported);
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, holds, hold -> {
            output.writeInt(hold.engine());
            output.writeLong(hold.tradeId());
            output.writeInt(hold.member());
            output.writeLong(hold.cents());
        });
        Snapshots.writeEach(output, reportedBusts, output::writeLong);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(
                input, () -> holds.add(new Hold(input.readInt(), input.readLong(), input.readInt(), input.readLong())));
        Snapshots.readEach(input, () -> reportedBusts.add(input.readLong()));
    }

    private boolean isReported(Hold hold) {
        return DeskOrderIds.isDeskOrder(hold.tradeId())
                ? reportedBusts.contains(DeskOrderIds.getChangeNumber(hold.tradeId()))
                : exposures.getLastTradeId(hold.engine()) >= hold.tradeId();
    }

    private void addBlocked(Hold hold, long cents) {
        shard.lender.addBlocked(shard.getFundsPool(members.getMember(hold.member())), cents);
    }
}
