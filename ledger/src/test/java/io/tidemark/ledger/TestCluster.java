package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Engine;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.ledger.state.LedgerListener;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One state machine per group, joined by FIFO channels that can be cut. In each step, every group with input or an
 * expired deadline applies one entry. Each shard also has a second replica, which tests replace from snapshots and
 * which must send the same bytes as the first.
 */
public final class TestCluster {
    public static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long UNRESPONSIVE_AFTER_NS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final class Channel {
        final Queue<byte[]> messages = new ArrayDeque<>();
        boolean isCut;
        long sentCount;
        long acknowledgedCount;

        long unacknowledgedSinceNs = Long.MAX_VALUE;

        boolean isResponsive(long nowNs) {
            return nowNs - unacknowledgedSinceNs < UNRESPONSIVE_AFTER_NS;
        }
    }

    public final GroupLayout layout;
    private final Exchange exchange;
    private final AllocationPolicy policy = AllocationPolicy.createDefault();
    private final OpeningAllocation opening;
    private final List<StateMachine> groups = new ArrayList<>();
    private final Map<Integer, Ledger> secondReplicas = new HashMap<>();
    private final List<String> firstOutput = new ArrayList<>();
    private final List<String> secondOutput = new ArrayList<>();
    private final Channel[][] channels;
    private final int[] entryCounts;
    public long wallClockOffsetUs;

    private long nowNs;
    private long wallClockOffsetNs;
    private final Map<Integer, Long> skewsUsByGroup = new HashMap<>();

    TestCluster(Exchange exchange, GroupLayout layout, GatewayListener gatewayListener, LedgerListener ledgerListener) {
        this.exchange = exchange;
        this.layout = layout;
        opening = new OpeningAllocation(exchange, layout, policy);
        entryCounts = new int[layout.getGroupCount()];
        channels = new Channel[layout.getGroupCount()][layout.getGroupCount()];
        for (int group = 0; group < layout.getGroupCount(); group++) {
            Arrays.setAll(channels[group], target -> new Channel());
            int index = layout.getIndexInRole(group);
            Outbox outbox = new TestOutbox(group, /* isFirstReplica= */ true);
            groups.add(
                    switch (layout.getRole(group)) {
                        case GATEWAY -> new Gateway(index, layout, exchange, opening, policy, outbox, gatewayListener);
                        case ENGINE -> createEngine(index, exchange);
                        case LEDGER -> new Ledger(index, layout, exchange, opening, policy, outbox, ledgerListener);
                    });
        }
        restoreSecondReplicas();
        IntStream.range(0, layout.getGroupCount()).forEach(this::changeLeader);
        runFor(Duration.ofMillis(5));
    }

    /** Replaces the engines, which must not have traded yet, by ones whose open interest omits the carried positions. */
    public void dropOpenInterests() {
        layout.listGroups(Role.ENGINE).forEach(group -> {
            groups.set(group, createEngine(layout.getIndexInRole(group), new Exchange(exchange.referenceData())));
            changeLeader(group);
        });
    }

    public void upgradeEngines(int sourceVersion) {
        layout.listGroups(Role.ENGINE).forEach(group -> {
            groups.get(group).onUpgrade(sourceVersion);
            changeLeader(group);
        });
    }

    private Engine createEngine(int index, Exchange source) {
        return new Engine(
                index,
                layout,
                source,
                opening,
                policy,
                new TestOutbox(layout.getEngineGroup(index), /* isFirstReplica= */ true),
                (clientId, requestId, reason) -> assertThat(reason).isEqualTo(Reason.NONE));
    }

    public Gateway getGateway(int gateway) {
        return (Gateway) groups.get(gateway);
    }

    public Engine getEngine(int engine) {
        return (Engine) groups.get(layout.getEngineGroup(engine));
    }

    /** Applies {@code change} to both replicas of {@code shard}. */
    public void changeLedger(int shard, Consumer<Ledger> change) {
        change.accept(getLedger(shard));
        change.accept(secondReplicas.get(layout.getShardGroup(shard)));
    }

    public Ledger getLedger(int shard) {
        return (Ledger) groups.get(layout.getShardGroup(shard));
    }

    public long getSentCount(int source, int target) {
        return channels[source][target].sentCount;
    }

    public int getEntryCount(int group) {
        return entryCounts[group];
    }

    public void submitCommand(int group, byte[] command) {
        applyEntry(group, machine -> machine.onCommand(new UnsafeBuffer(command), 0, command.length));
    }

    public void changeLeader(int group) {
        applyEntry(group, StateMachine::onLeaderChange);
    }

    /** Unlike {@link #changeLeader}, the new leader knows that the log time omits nothing. */
    public void transferLeadership(int group) {
        applyEntry(group, machine -> {
            machine.limitOmittedTime(0);
            machine.onLeaderChange();
        });
    }

    /** Transfers the leadership. As in a real channel, the new leader restarts each timeout that has not expired. */
    public void transferLeadershipAndRestartTimeouts(int group) {
        Arrays.stream(channels[group])
                .filter(channel -> !channel.messages.isEmpty() && channel.isResponsive(nowNs))
                .forEach(channel -> channel.unacknowledgedSinceNs = nowNs);
        transferLeadership(group);
    }

    public void cutChannel(int source, int target) {
        channels[source][target].isCut = source != target;
    }

    public void isolateGroup(int group) {
        for (int other = 0; other < channels.length; other++) {
            cutChannel(group, other);
            cutChannel(other, group);
        }
    }

    public void healChannels() {
        Arrays.stream(channels).flatMap(Arrays::stream).forEach(channel -> channel.isCut = false);
    }

    /** Advances the clock while no group runs. */
    public void pauseFor(Duration duration) {
        nowNs += duration.toNanos();
    }

    public void shiftWallClock(Duration offset) {
        wallClockOffsetNs += offset.toNanos();
    }

    public void shiftWallClock(int group, long skewUs) {
        skewsUsByGroup.merge(group, skewUs, Long::sum);
    }

    public void runFor(Duration duration) {
        long endNs = nowNs + duration.toNanos();
        while (nowNs < endNs) {
            if (!runStep()) {
                long deadlineNs = groups.stream()
                        .mapToLong(StateMachine::getNextDeadlineNs)
                        .min()
                        .orElseThrow();
                nowNs = Math.max(nowNs, Math.min(endNs, deadlineNs) - STEP_NS);
            }
        }
    }

    /** Returns whether any group applied an entry. A message sent in one step arrives in the next. */
    public boolean runStep() {
        nowNs += STEP_NS;
        List<List<Consumer<StateMachine>>> inputs =
                IntStream.range(0, groups.size()).mapToObj(this::takeInput).toList();
        boolean hasApplied = false;
        for (int group = 0; group < groups.size(); group++) {
            List<Consumer<StateMachine>> input = inputs.get(group);
            if (!input.isEmpty() || groups.get(group).getNextDeadlineNs() <= nowNs) {
                applyEntry(group, machine -> input.forEach(delivery -> delivery.accept(machine)));
                hasApplied = true;
            }
        }
        return hasApplied;
    }

    /** Checks that both replicas of each shard have equal snapshots, and replaces the second from that snapshot. */
    public void restoreSecondReplicas() {
        layout.listGroups(Role.LEDGER).forEach(group -> {
            byte[] snapshot = writeSnapshot(groups.get(group));
            Ledger restored = new Ledger(
                    layout.getIndexInRole(group),
                    layout,
                    exchange,
                    opening,
                    policy,
                    new TestOutbox(group, /* isFirstReplica= */ false),
                    (buffer, offset, length) -> {});
            try (var input = new DataInputStream(new ByteArrayInputStream(snapshot))) {
                restored.readSnapshot(input);
                assertThat(input.available()).isZero();
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            Ledger replaced = secondReplicas.put(group, restored);
            assertThat(Arrays.mismatch(writeSnapshot(Objects.requireNonNullElse(replaced, restored)), snapshot))
                    .as("first differing byte of the snapshots")
                    .isEqualTo(-1);
        });
    }

    private List<Consumer<StateMachine>> takeInput(int target) {
        List<Consumer<StateMachine>> input = new ArrayList<>();
        IntStream.range(0, groups.size())
                .filter(source -> !channels[source][target].isCut)
                .forEach(source -> {
                    Channel channel = channels[source][target];
                    for (byte[] message : channel.messages) {
                        input.add(machine -> machine.onMessage(source, new UnsafeBuffer(message), 0, message.length));
                    }
                    channel.messages.clear();
                    Channel acknowledged = channels[target][source];
                    acknowledged.acknowledgedCount = acknowledged.sentCount - acknowledged.messages.size();
                    if (acknowledged.messages.isEmpty()) {
                        if (!acknowledged.isResponsive(nowNs)) {
                            // Responsiveness is replicated state, so the acknowledgement that restores it is part of an
                            // entry.
                            input.add(machine -> {});
                        }
                        acknowledged.unacknowledgedSinceNs = Long.MAX_VALUE;
                    }
                });
        return input;
    }

    private void applyEntry(int group, Consumer<StateMachine> body) {
        firstOutput.clear();
        secondOutput.clear();
        entryCounts[group]++;
        Stream.of(groups.get(group), secondReplicas.get(group))
                .filter(Objects::nonNull)
                .forEach(machine -> {
                    machine.beginEntry(
                            nowNs,
                            TimeUnit.NANOSECONDS.toMicros(nowNs + wallClockOffsetNs)
                                    + wallClockOffsetUs
                                    + skewsUsByGroup.getOrDefault(group, 0L));
                    body.accept(machine);
                    machine.endEntry();
                });
        if (secondReplicas.containsKey(group)) {
            assertThat(secondOutput).isEqualTo(firstOutput);
            assertThat(secondReplicas.get(group).getNextDeadlineNs())
                    .isEqualTo(groups.get(group).getNextDeadlineNs());
        }
    }

    private static byte[] writeSnapshot(StateMachine machine) {
        var bytes = new ByteArrayOutputStream();
        try {
            machine.writeSnapshot(new DataOutputStream(bytes));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return bytes.toByteArray();
    }

    private final class TestOutbox implements Outbox {
        private final int source;
        private final boolean isFirstReplica;

        TestOutbox(int source, boolean isFirstReplica) {
            this.source = source;
            this.isFirstReplica = isFirstReplica;
        }

        @Override
        public boolean isResponsive(int group) {
            return channels[source][group].isResponsive(nowNs);
        }

        @Override
        public long getSentPosition(int group) {
            return channels[source][group].sentCount;
        }

        @Override
        public long getAcknowledgedPosition(int group) {
            return channels[source][group].acknowledgedCount;
        }

        @Override
        public void send(int group, DirectBuffer buffer, int offset, int length) {
            assertThat(length).isLessThanOrEqualTo(MAX_MESSAGE_LENGTH);
            byte[] message = new byte[length];
            buffer.getBytes(offset, message);
            (isFirstReplica ? firstOutput : secondOutput)
                    .add(group + ":" + HexFormat.of().formatHex(message));
            if (isFirstReplica) {
                Channel channel = channels[source][group];
                channel.messages.add(message);
                channel.sentCount++;
                channel.unacknowledgedSinceNs = Math.min(channel.unacknowledgedSinceNs, nowNs);
            }
        }
    }
}
