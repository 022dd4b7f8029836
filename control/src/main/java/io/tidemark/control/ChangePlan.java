package io.tidemark.control;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.user.UserMessages;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * How a valid command takes effect.
 *
 * @param messages sent to each group of {@code stages}, and applied by shard 0 at once.
 * @param stages sets of groups. They are sent the messages in this order, at times that {@code kind} decides
 */
public record ChangePlan(Kind kind, List<byte[]> messages, List<BitSet> stages) {
    public enum Kind {
        /** Goes to shards, then engines, then gateways, so that no group receives an index that it does not know. */
        REFERENCE,
        /** Adds no index, so it goes to all groups without awaiting any, and a stopped group delays it at no other. */
        SETTING,
        /** Goes like {@code REFERENCE}, and gateways start the next day only when every shard has settled. */
        SETTLEMENT,
        /** Precedes a settlement and changes nothing. It shows that all engines and shards are reachable. */
        PROBE,
        /** Goes straight to gateways and engines, so it overtakes other changes and binds an unreachable gateway too. */
        KILL_SWITCH,
        /** Goes straight to the member's shard, and never during a settlement, whose gains the operator has not seen. */
        GAIN_RELEASE,
        /** Goes only to the engine of its stage. The stage's other groups acknowledge when that engine's fills have reached them. */
        POSITION,

        /** Goes like {@code SETTING}, to the engines of the contracts and to their owners. A mark beyond the limits also goes to all shards and gateways. */
        MARK,
        /** Goes to all shards, and then to the gateways and the engine that asked for it. It waits for a settlement, which resets the bounds. */
        PRICE_BOUND
    }

    /** Returns whether the change can take a right from a token. The token of an added member follows the addition, and replaces none. */
    public boolean mayRevokeAccess() {
        return messages.size() == 1 && UserMessages.mayRevokeAccess(new UnsafeBuffer(messages.get(0)));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeUTF(kind.name());
        Snapshots.writeEach(output, messages, message -> Snapshots.writeBytes(output, message));
        Snapshots.writeEach(output, stages, stage -> Snapshots.writeBits(output, stage));
    }

    public static ChangePlan readSnapshot(DataInput input) throws IOException {
        ChangePlan plan = new ChangePlan(Kind.valueOf(input.readUTF()), new ArrayList<>(), new ArrayList<>());
        Snapshots.readEach(input, () -> plan.messages.add(Snapshots.readBytes(input)));
        Snapshots.readEach(input, () -> plan.stages.add(BitSet.valueOf(Snapshots.readBytes(input))));
        return plan;
    }
}
