package io.tidemark.ledger.change;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.model.Handover;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The progress of one batch of accounts that move between two gateways. */
final class Move {
    enum Step {
        PREPARATION("the target gateway, the engines and the shards"),
        ORDERS("the end of the accounts' orders, or the fence of their gateway"),
        FILLS("the accounts' last fills from all engines to all shards"),
        ROLLOUT("the change of the accounts' gateway");

        final String description;

        Step(String description) {
            this.description = description;
        }
    }

    final long number;
    final int source;
    final int target;
    final BitSet accounts = new BitSet();

    /** The command's accounts that trade until a later batch. */
    final BitSet remainingAccounts = new BitSet();

    /** The command's key, and those of its repetitions under another key. */
    final List<String> keys = new ArrayList<>();

    /** The accounts that the gateway of the current step has not released. */
    final BitSet awaitedAccounts = new BitSet();

    /** By account: from the source, and else the last order id that an engine knows. */
    final Map<Integer, Handover> handovers = new TreeMap<>();

    final Map<Integer, Long> engineOrderIds = new TreeMap<>();

    Step step = Step.PREPARATION;
    long preparationDeadlineNs;
    long probeNumber;
    int awaitedProbeCount;
    boolean isRecovered;

    // Of the command's completed batches.
    int movedCount;
    boolean isSourceLost;

    Move(long number, int source, int target) {
        this.number = number;
        this.source = source;
        this.target = target;
    }

    boolean includesAccount(int account) {
        return accounts.get(account) || remainingAccounts.get(account);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(number);
        output.writeInt(source);
        output.writeInt(target);
        Snapshots.writeBits(output, accounts);
        Snapshots.writeEach(output, keys, output::writeUTF);
        Snapshots.writeBits(output, awaitedAccounts);
        Snapshots.writeEach(output, handovers.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            entry.getValue().writeTo(output);
        });
        Snapshots.writeEach(output, engineOrderIds.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        });
        output.writeUTF(step.name());
        Snapshots.writeLongs(output, preparationDeadlineNs, probeNumber);
        output.writeInt(awaitedProbeCount);
        output.writeBoolean(isRecovered);
        Snapshots.writeBits(output, remainingAccounts);
        output.writeInt(movedCount);
        output.writeBoolean(isSourceLost);
    }

    static Move readSnapshot(DataInput input) throws IOException {
        var move = new Move(input.readLong(), input.readInt(), input.readInt());
        Snapshots.readBits(input, move.accounts);
        Snapshots.readEach(input, () -> move.keys.add(input.readUTF()));
        Snapshots.readBits(input, move.awaitedAccounts);
        Snapshots.readEach(input, () -> move.handovers.put(input.readInt(), Handover.readFrom(input)));
        Snapshots.readEach(input, () -> move.engineOrderIds.put(input.readInt(), input.readLong()));
        move.step = Step.valueOf(input.readUTF());
        move.preparationDeadlineNs = input.readLong();
        move.probeNumber = input.readLong();
        move.awaitedProbeCount = input.readInt();
        move.isRecovered = input.readBoolean();
        Snapshots.readBits(input, move.remainingAccounts);
        move.movedCount = input.readInt();
        move.isSourceLost = input.readBoolean();
        return move;
    }
}
