package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Blocks funds that a gateway has released for a fill, until the shard has that fill: the margin that it retains, which exceeds the
 * margin that the shard collects for its lots after a lower mark or rate, or the frozen loss that release 0.4.0 has returned.
 */
public final class UnreportedFillHolds {
    private record Hold(int engine, long tradeId, int member, long cents) {}

    private final Shard shard;
    private final Members members;
    private final ReportedExposures exposures;
    private final List<Hold> holds = new ArrayList<>();

    public UnreportedFillHolds(Shard shard, Members members, ReportedExposures exposures) {
        this.shard = shard;
        this.members = members;
        this.exposures = exposures;
    }

    public void addHold(int member, int contract, long tradeId, long cents) {
        int engine = shard.getReferenceData().getContract(contract).engine();
        if (exposures.getLastTradeId(engine) < tradeId) {
            var hold = new Hold(engine, tradeId, member, cents);
            holds.add(hold);
            addBlocked(hold, cents);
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
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(
                input, () -> holds.add(new Hold(input.readInt(), input.readLong(), input.readInt(), input.readLong())));
    }

    private boolean isReported(Hold hold) {
        return exposures.getLastTradeId(hold.engine()) >= hold.tradeId();
    }

    private void addBlocked(Hold hold, long cents) {
        shard.lender.addBlocked(shard.getFundsPool(members.getMember(hold.member())), cents);
    }
}
