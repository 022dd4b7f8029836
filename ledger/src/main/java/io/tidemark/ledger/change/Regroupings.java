package io.tidemark.ledger.change;

import io.tidemark.ledger.lease.GrantedLeases;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.EpochFencedEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.RegroupingProbeEncoder;
import io.tidemark.protocol.wire.RegroupingStatusDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Shard 0's part in changing the group of an account. Fills, slices and reservations find their limit by the account's current group, so
 * none of them may exist when that changes. The probes of this class wait for that, between the three rollouts:
 *
 * <ol>
 *   <li>{@code BeginRegrouping} stops the account's orders. Its gateway is probed until they have ended, and then the engines until they
 *       hold no reservation. Their probes reach every shard behind the account's last fill.
 *   <li>With {@code ChangeGroup}, the member's shard sends the held lots to the shards of the groups. A probe follows them.
 *   <li>{@code EndRegrouping} cancels the orders that exceed the new group's limits, and lets the account trade.
 * </ol>
 */
final class Regroupings {
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private enum Step {
        ORDERS("the end of the account's orders at its gateway"),
        FILLS("the account's last fills from all engines to all shards"),
        LOTS("the account's lots at the shards of the groups");

        final String description;

        Step(String description) {
            this.description = description;
        }
    }

    private static final class Regrouping {
        final int account;
        Step step;
        long probeNumber;
        int awaitedCount;
        boolean isBusy;

        /** When the next probe is due. */
        long probeTimeNs;

        Regrouping(int account, Step step) {
            this.account = account;
            this.step = step;
        }
    }

    private final Shard shard;
    private final GrantedLeases leases;

    /** The commands between two rollouts, by key. */
    private final Map<String, Regrouping> regroupingsByKey = new TreeMap<>();

    private long probeCount;

    Regroupings(Shard shard, GrantedLeases leases) {
        this.shard = shard;
        this.leases = leases;
    }

    /** Follows a rollout of the command {@code key}. Returns false if that was its last. */
    boolean tryContinue(String key, ReferenceUpdate.RegroupingUpdate update) {
        if (update instanceof ReferenceUpdate.EndRegrouping) {
            return false;
        }
        var regrouping = new Regrouping(
                update.account(), update instanceof ReferenceUpdate.BeginRegrouping ? Step.ORDERS : Step.LOTS);
        regroupingsByKey.put(key, regrouping);
        sendProbe(regrouping);
        return true;
    }

    /** A lost gateway responds to a probe that nobody awaits any more. */
    void onStatus(RegroupingStatusDecoder status) {
        for (Regrouping regrouping : regroupingsByKey.values()) {
            if (regrouping.probeNumber == status.probeNumber()) {
                regrouping.awaitedCount--;
                regrouping.isBusy |= status.busy() == Flag.TRUE;
            }
        }
    }

    /** Passes the key and the update of each rollout that is due to {@code starter}. */
    void advanceRegroupings(BiConsumer<String, ReferenceUpdate.RegroupingUpdate> starter) {
        if (regroupingsByKey.isEmpty()) {
            return;
        }
        new TreeMap<>(regroupingsByKey).forEach((key, regrouping) -> {
            if (!tryEndStep(regrouping)) {
                return;
            } else if (regrouping.step == Step.ORDERS) {
                regrouping.step = Step.FILLS;
                sendProbe(regrouping);
                return;
            }
            regroupingsByKey.remove(key);
            starter.accept(
                    key,
                    regrouping.step == Step.FILLS
                            ? new ReferenceUpdate.ChangeGroup(regrouping.account)
                            : new ReferenceUpdate.EndRegrouping(regrouping.account));
        });
    }

    String describeProgress(String key) {
        return "waiting for " + Objects.requireNonNull(regroupingsByKey.get(key)).step.description;
    }

    int getCount() {
        return regroupingsByKey.size();
    }

    long getNextDeadlineNs() {
        return regroupingsByKey.isEmpty()
                ? StateMachine.NO_DEADLINE
                : regroupingsByKey.values().stream()
                        .mapToLong(regrouping -> regrouping.probeTimeNs)
                        .min()
                        .orElseThrow();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(probeCount);
        Snapshots.writeEach(output, regroupingsByKey.entrySet(), entry -> {
            Regrouping regrouping = entry.getValue();
            output.writeUTF(entry.getKey());
            output.writeInt(regrouping.account);
            output.writeUTF(regrouping.step.name());
            Snapshots.writeLongs(output, regrouping.probeNumber, regrouping.probeTimeNs);
            output.writeInt(regrouping.awaitedCount);
            output.writeBoolean(regrouping.isBusy);
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        probeCount = input.readLong();
        Snapshots.readEach(input, () -> {
            String key = input.readUTF();
            var regrouping = new Regrouping(input.readInt(), Step.valueOf(input.readUTF()));
            regrouping.probeNumber = input.readLong();
            regrouping.probeTimeNs = input.readLong();
            regrouping.awaitedCount = input.readInt();
            regrouping.isBusy = input.readBoolean();
            regroupingsByKey.put(key, regrouping);
        });
    }

    private boolean tryEndStep(Regrouping regrouping) {
        int gateway = shard.getReferenceData().getAccountGateway(regrouping.account);
        if (regrouping.step == Step.ORDERS && leases.isLost(gateway)) {
            // The gateway then drops what its remaining orders release, instead of crediting it to the new group.
            shard.writer.send(
                    gateway,
                    shard.writer
                            .begin(new EpochFencedEncoder())
                            .epoch(shard.lender.getFirstUnreclaimedEpoch(gateway) - 1));
            return true;
        } else if (regrouping.awaitedCount > 0) {
            return false;
        } else if (shard.getNowNs() >= regrouping.probeTimeNs) {
            sendProbe(regrouping);
            return false;
        } else if (regrouping.isBusy) {
            regrouping.probeTimeNs = Math.min(regrouping.probeTimeNs, shard.getNowNs() + RETRY_DELAY_NS);
        }
        return !regrouping.isBusy;
    }

    private void sendProbe(Regrouping regrouping) {
        GroupLayout layout = shard.layout;
        ReferenceData data = shard.getReferenceData();
        int[] receivers = switch (regrouping.step) {
            case ORDERS -> new int[] {data.getAccountGateway(regrouping.account)};
            case FILLS -> layout.listGroups(Role.ENGINE).toArray();
            case LOTS ->
                new int[] {layout.getShardGroup(layout.getOwnerShard(data.getAccountMember(regrouping.account)))};
        };
        regrouping.probeNumber = sendProbe(regrouping.account, receivers);
        regrouping.awaitedCount = regrouping.step == Step.ORDERS ? 1 : receivers.length * layout.shardCount();
        regrouping.isBusy = false;
        regrouping.probeTimeNs = StateMachine.NO_DEADLINE;
    }

    /** Returns the number of the probe. */
    long sendProbe(int account, int[] receivers) {
        RegroupingProbeEncoder probe = shard.writer
                .begin(new RegroupingProbeEncoder())
                .probeNumber(++probeCount)
                .account(account)
                .forward(Flag.TRUE)
                .busy(Flag.FALSE);
        IntStream.of(receivers).forEach(group -> shard.writer.send(group, probe));
        return probeCount;
    }
}
