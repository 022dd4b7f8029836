package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.LossReturnDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Blocks the frozen loss that a gateway of release 0.4.0 has returned for a fill, until the shard has that fill. */
public final class CarriedLosses {
    private record Loss(int engine, long tradeId, int member, long cents) {}

    private final Shard shard;
    private final Members members;
    private final ReportedExposures exposures;
    private final List<Loss> losses = new ArrayList<>();

    public CarriedLosses(Shard shard, Members members, ReportedExposures exposures) {
        this.shard = shard;
        this.members = members;
        this.exposures = exposures;
    }

    public void onReturn(LossReturnDecoder message) {
        int engine = shard.getReferenceData().getContract(message.contract()).engine();
        var loss = new Loss(engine, message.tradeId(), message.member(), message.amount());
        losses.add(loss);
        addBlocked(loss, loss.cents());
    }

    public void releaseReportedLosses() {
        if (!losses.isEmpty()) {
            losses.stream().filter(this::isReported).forEach(loss -> addBlocked(loss, -loss.cents()));
            losses.removeIf(this::isReported);
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, losses, loss -> {
            output.writeInt(loss.engine());
            output.writeLong(loss.tradeId());
            output.writeInt(loss.member());
            output.writeLong(loss.cents());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(
                input,
                () -> losses.add(new Loss(input.readInt(), input.readLong(), input.readInt(), input.readLong())));
    }

    private boolean isReported(Loss loss) {
        return exposures.getLastTradeId(loss.engine()) >= loss.tradeId();
    }

    private void addBlocked(Loss loss, long cents) {
        shard.lender.addBlocked(shard.getFundsPool(members.getMember(loss.member())), cents);
    }
}
