package io.tidemark.ledger.lease;

import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.StepPermitResponseEncoder;
import io.tidemark.protocol.wire.StepPermitReturnDecoder;
import io.tidemark.protocol.wire.StepPermitReturnEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Lends each member's permit for an unfunded step out of a spread to one gateway at a time. A fence does not end it, as the exposure stays. */
public final class GrantedClosePermits {
    private record Permit(int gateway, BitSet refusedGateways) {}

    private final Shard shard;
    private final Map<Integer, Permit> permitsByMember = new TreeMap<>();

    /** By member, while no gateway has its permit: the loss of finished steps that counts against later ones. */
    private final Map<Integer, Long> stepLosses = new TreeMap<>();

    public GrantedClosePermits(Shard shard) {
        this.shard = shard;
    }

    public void onRequest(int gateway, int member) {
        Permit permit = permitsByMember.computeIfAbsent(member, key -> new Permit(gateway, new BitSet()));
        boolean isGranted = permit.gateway() == gateway;
        permit.refusedGateways().set(gateway, !isGranted);
        Long stepLoss = isGranted ? stepLosses.remove(member) : null;
        shard.writer.send(
                gateway,
                shard.writer
                        .begin(new StepPermitResponseEncoder())
                        .member(member)
                        .granted(Messages.toFlag(isGranted))
                        .stepLoss(stepLoss == null ? 0 : stepLoss));
    }

    public void onReturn(int gateway, StepPermitReturnDecoder message) {
        int member = message.member();
        Permit permit = permitsByMember.get(member);
        if (permit != null && permit.gateway() == gateway) {
            permitsByMember.remove(member);
            if (message.stepLoss() > 0) {
                stepLosses.put(member, message.stepLoss());
            }
            StepPermitReturnEncoder notice = shard.writer
                    .begin(new StepPermitReturnEncoder())
                    .member(member)
                    .stepLoss(0);
            permit.refusedGateways().stream().forEach(refused -> shard.writer.send(refused, notice));
        }
    }

    /** Follows a settlement. */
    public void forgetStepLosses(IntPredicate isInMarginCall) {
        stepLosses.keySet().removeIf(member -> !isInMarginCall.test(member));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, stepLosses.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        });
        Snapshots.writeEach(output, permitsByMember.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeInt(entry.getValue().gateway());
            Snapshots.writeBits(output, entry.getValue().refusedGateways());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> stepLosses.put(input.readInt(), input.readLong()));
        Snapshots.readEach(input, () -> {
            int member = input.readInt();
            Permit permit = new Permit(input.readInt(), new BitSet());
            Snapshots.readBits(input, permit.refusedGateways());
            permitsByMember.put(member, permit);
        });
    }
}
