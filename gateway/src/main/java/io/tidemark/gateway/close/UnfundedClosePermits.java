package io.tidemark.gateway.close;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.StepPermitRequestEncoder;
import io.tidemark.protocol.wire.StepPermitResponseDecoder;
import io.tidemark.protocol.wire.StepPermitReturnEncoder;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** A gateway takes an unfunded step only while it holds the member's permit, which the shard lends to one gateway at a time. */
public final class UnfundedClosePermits {
    private final GroupLayout layout;
    private final MessageWriter writer;

    // By member. A refusal lasts until the shard reports the permit's return.
    private final BitSet requestedPermits = new BitSet();
    private final BitSet heldPermits = new BitSet();
    private final BitSet refusedPermits = new BitSet();

    /** By member, the loss of finished steps that no exit counts. It travels with the permit. */
    private final Map<Integer, Long> stepLosses = new TreeMap<>();

    public UnfundedClosePermits(GroupLayout layout, MessageWriter writer) {
        this.layout = layout;
        this.writer = writer;
    }

    boolean isHeld(int member) {
        return heldPermits.get(member);
    }

    long getStepLoss(int member) {
        return stepLosses.getOrDefault(member, 0L);
    }

    void setStepLoss(int member, long cents) {
        if (cents > 0) {
            stepLosses.put(member, MarginMath.capCents(cents));
        } else {
            stepLosses.remove(member);
        }
    }

    /** Asks the shard for the permit. Returns false if another gateway is known to hold it. */
    boolean requestPermit(int member) {
        if (!refusedPermits.get(member) && !requestedPermits.get(member)) {
            requestedPermits.set(member);
            writer.send(
                    getShardGroup(member),
                    writer.begin(new StepPermitRequestEncoder()).member(member));
        }
        return requestedPermits.get(member);
    }

    public void onResponse(StepPermitResponseDecoder response) {
        requestedPermits.clear(response.member());
        (response.granted() == Flag.TRUE ? heldPermits : refusedPermits).set(response.member());
        setStepLoss(response.member(), getStepLoss(response.member()) + Math.max(0, response.stepLoss()));
    }

    public void onReturned(int member) {
        refusedPermits.clear(member);
    }

    void returnUnusedPermits(IntPredicate isUsed) {
        for (int member = heldPermits.nextSetBit(0); member >= 0; member = heldPermits.nextSetBit(member + 1)) {
            if (!isUsed.test(member)) {
                heldPermits.clear(member);
                writer.send(
                        getShardGroup(member),
                        writer.begin(new StepPermitReturnEncoder())
                                .member(member)
                                .stepLoss(getStepLoss(member)));
                stepLosses.remove(member);
            }
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, requestedPermits);
        Snapshots.writeBits(output, heldPermits);
        Snapshots.writeBits(output, refusedPermits);
        Snapshots.writeEach(output, stepLosses.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readBits(input, requestedPermits);
        Snapshots.readBits(input, heldPermits);
        Snapshots.readBits(input, refusedPermits);
        Snapshots.readEach(input, () -> stepLosses.put(input.readInt(), input.readLong()));
    }

    private int getShardGroup(int member) {
        return layout.getShardGroup(layout.getOwnerShard(member));
    }
}
