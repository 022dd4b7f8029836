package io.tidemark.ledger;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.StepPermitResponseEncoder;
import io.tidemark.protocol.wire.StepPermitReturnEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** Lends each member's permit for an unfunded step out of a spread to one gateway at a time. A fence does not end it, as the exposure stays. */
final class GrantedStepPermits {
    private record Permit(int gateway, BitSet refusedGateways) {}

    private final Shard shard;
    private final Map<Integer, Permit> permitsByMember = new TreeMap<>();

    GrantedStepPermits(Shard shard) {
        this.shard = shard;
    }

    void onRequest(int gateway, int member) {
        Permit permit = permitsByMember.computeIfAbsent(member, key -> new Permit(gateway, new BitSet()));
        boolean isGranted = permit.gateway() == gateway;
        permit.refusedGateways().set(gateway, !isGranted);
        shard.writer.send(
                gateway,
                shard.writer
                        .begin(new StepPermitResponseEncoder())
                        .member(member)
                        .granted(Messages.toFlag(isGranted)));
    }

    void onReturn(int gateway, int member) {
        Permit permit = permitsByMember.get(member);
        if (permit != null && permit.gateway() == gateway) {
            permitsByMember.remove(member);
            StepPermitReturnEncoder notice =
                    shard.writer.begin(new StepPermitReturnEncoder()).member(member);
            permit.refusedGateways().stream().forEach(refused -> shard.writer.send(refused, notice));
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, permitsByMember.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeInt(entry.getValue().gateway());
            Snapshots.writeBits(output, entry.getValue().refusedGateways());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            int member = input.readInt();
            Permit permit = new Permit(input.readInt(), new BitSet());
            Snapshots.readBits(input, permit.refusedGateways());
            permitsByMember.put(member, permit);
        });
    }
}
