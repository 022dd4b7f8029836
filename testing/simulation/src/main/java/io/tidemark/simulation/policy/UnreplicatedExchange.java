package io.tidemark.simulation.policy;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.client.flow.GrantedWindow;
import io.tidemark.client.flow.OrderBacklog;
import io.tidemark.engine.Engine;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.Gateway;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.CommandForwarder;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.server.session.admission.AdmissionControl;
import io.tidemark.server.session.admission.WindowEstimator;
import io.tidemark.simulation.BackloggedRequest;
import io.tidemark.simulation.SimulatedRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The production state machines of a whole exchange in simulated time, with a delay in place of each group's replication.
 * It is fast enough for tapes of the full size.
 *
 * <p>A group has one entry in flight, with all the input that arrived during the previous one. Input thus waits for one and a
 * half commit times on average.
 */
final class UnreplicatedExchange {
    private static final int SHARD_COUNT = 4;
    private static final int MAX_WINDOW = Tuning.DEFAULTS.getInt(Setting.MAX_REQUESTS_IN_FLIGHT);
    private static final int CLIENT = -1;
    private static final long CLIENT_ID = 1;
    private static final long TAPE_START_NS = Duration.ofSeconds(1).toNanos();

    private record Input(int sourceGroup, UnsafeBuffer buffer) {}

    /** At {@code timeNs} the group's entry commits, or one of its deadlines may be due. */
    private record Wakeup(long timeNs, int group, boolean isCommit) {}

    private final Exchange exchange;
    private final GroupLayout layout;
    private final CommitTimes commitTimes;
    private final SlowDisk slowDisk;
    private final List<Group> groups = new ArrayList<>();
    private final Queue<Wakeup> wakeups = new PriorityQueue<>(Comparator.comparingLong(Wakeup::timeNs)
            .thenComparingInt(Wakeup::group)
            .thenComparing(Wakeup::isCommit));
    private final SplittableRandom random = new SplittableRandom(1);
    private final SplittableRandom stallSeeds;

    private final long[] messageCountsByTemplate = new long[1 << Short.SIZE];
    private long nowNs;

    private final class Group implements Outbox {
        final int index;
        final Queue<Input> inputs = new ArrayDeque<>();
        final Queue<UnsafeBuffer> waitingCommands = new ArrayDeque<>();
        final StateMachine machine;

        /** The number of inputs in the entry in flight, or -1 without one. */
        int entryLength = -1;

        long entryTimeNs;
        final SplittableRandom stallRandom = stallSeeds.split();
        long nextStallNs = commitTimes.drawNextStallNs(stallRandom, nowNs);
        long scheduledDeadlineNs = StateMachine.NO_DEADLINE;
        long nextRequestId = CLIENT_ID;
        boolean hasApplied;
        long outageEndNs;
        WindowEstimator estimator = new WindowEstimator(AdmissionControl.computeInitialWindow(MAX_WINDOW));
        final GrantedWindow window = new GrantedWindow(() -> nextRequestId, () -> CLIENT_ID);

        /** Refuses nothing, because no group of this model has a limited capacity. */
        final OrderBacklog backlog =
                new OrderBacklog(window, /* burstCount= */ Integer.MAX_VALUE, /* timeoutNs= */ Long.MAX_VALUE);

        // Of the client's commands.
        int inFlightCount;
        int entryCommandCount;
        long appliedCount;

        Group(int index, OpeningAllocation opening, AllocationPolicy policy, Consumer<AuditedEvent> eventListener) {
            this.index = index;
            int roleIndex = layout.getIndexInRole(index);
            var decoder = new AccountEventDecoder();
            machine = switch (layout.getRole(index)) {
                case GATEWAY ->
                    new Gateway(
                            roleIndex,
                            layout,
                            exchange,
                            opening,
                            policy,
                            this,
                            (position, member, buffer, offset, length) -> eventListener.accept(
                                    AuditedEvent.fromMessage(Messages.wrapDecoder(decoder, buffer, offset))));
                case ENGINE ->
                    new Engine(roleIndex, layout, exchange, opening, policy, this, (clientId, requestId, reason) -> {});
                case LEDGER ->
                    new Ledger(roleIndex, layout, exchange, opening, policy, this, (buffer, offset, length) -> {});
            };
        }

        @Override
        public void send(int group, DirectBuffer buffer, int offset, int length) {
            groups.get(group).addInput(new Input(index, copyMessage(buffer, offset, length)));
        }

        @Override
        public boolean isResponsive(int group) {
            return true;
        }

        /** Moves the waiting commands to the inputs, within the window. */
        void admitCommands() {
            long windowSize = AdmissionControl.computeBaseWindow(MAX_WINDOW)
                    + estimator.computeSize(commitTimes.median().toNanos());
            if (nowNs >= outageEndNs) {
                window.setEndRequestId(CLIENT_ID + appliedCount + windowSize);
            }
            backlog.poll(nowNs, () -> true);
            while (!waitingCommands.isEmpty() && nowNs >= outageEndNs && inFlightCount < windowSize) {
                UnsafeBuffer command = waitingCommands.remove();
                inFlightCount++;
                addInput(new Input(CLIENT, command));
                if (machine instanceof CommandForwarder forwarder) {
                    forwarder.forwardCommand(command, 0, command.capacity(), UnreplicatedExchange.this::forwardCommand);
                }
            }
        }

        void addInput(Input input) {
            inputs.add(input);
            if (entryLength < 0) {
                startEntry();
            }
        }

        void startEntry() {
            entryLength = inputs.size();
            entryCommandCount = inFlightCount;
            entryTimeNs = nowNs;
            long commitNs =
                    nowNs + Math.max(commitTimes.drawCommitTimeNs(random), slowDisk.getDelayNs(nowNs - TAPE_START_NS));
            while (nextStallNs <= commitNs) {
                long stallEndNs = nextStallNs + commitTimes.drawStallDurationNs(stallRandom);
                commitNs = Math.max(commitNs, stallEndNs);
                nextStallNs = commitTimes.drawNextStallNs(stallRandom, stallEndNs);
            }
            long outageNs = commitTimes.failover().getRemainingNs(index, commitNs - TAPE_START_NS);
            if (outageNs > 0) {
                commitNs += outageNs;
                outageEndNs = commitNs;
                estimator = new WindowEstimator(/* initialSize= */ 0);
            }
            wakeups.add(new Wakeup(commitNs, index, true));
        }

        void applyEntry() {
            machine.beginEntry(entryTimeNs, entryTimeNs / 1_000);
            if (!hasApplied) {
                hasApplied = true;
                machine.onLeaderChange();
            }
            for (int remaining = entryLength; remaining > 0; remaining--) {
                Input input = inputs.remove();
                UnsafeBuffer inputBuffer = input.buffer();
                if (input.sourceGroup() == CLIENT) {
                    machine.onCommand(inputBuffer, 0, inputBuffer.capacity());
                } else {
                    machine.onMessage(input.sourceGroup(), inputBuffer, 0, inputBuffer.capacity());
                }
            }
            machine.endEntry();
            inFlightCount -= entryCommandCount;
            appliedCount += entryCommandCount;
            if (entryCommandCount > 0) {
                estimator.recordAppliedRequests(entryCommandCount, nowNs - entryTimeNs, nowNs);
            }
            entryLength = -1;
        }

        void scheduleEntry() {
            long deadlineNs = machine.getNextDeadlineNs();
            if (!inputs.isEmpty() || deadlineNs <= nowNs) {
                startEntry();
            } else if (deadlineNs != scheduledDeadlineNs) {
                scheduledDeadlineNs = deadlineNs;
                wakeups.add(new Wakeup(deadlineNs, index, false));
            }
        }
    }

    /** Returns an exchange whose gateways accept orders.  */
    UnreplicatedExchange(
            Exchange exchange, AllocationPolicy policy, CommitTimes commitTimes, Consumer<AuditedEvent> eventListener) {
        this.exchange = exchange;
        this.commitTimes = commitTimes;
        slowDisk = new SlowDisk(commitTimes.slowSyncTime(), commitTimes.stallSeed());
        stallSeeds = new SplittableRandom(commitTimes.stallSeed());
        layout = new GroupLayout(
                exchange.referenceData().getGatewayCount(),
                exchange.referenceData().getEngineCount(),
                SHARD_COUNT);
        var opening = new OpeningAllocation(exchange, layout, policy);
        for (int group = 0; group < layout.getGroupCount(); group++) {
            groups.add(new Group(group, opening, policy, eventListener));
        }
        groups.forEach(Group::startEntry);
        runUntil(TAPE_START_NS);
        Invariant.check(listGateways().stream().allMatch(Gateway::isReady), "every gateway has its leases");
    }

    long getTimeNs() {
        return nowNs;
    }

    void sendRequest(SimulatedRequest request) {
        Group group = groups.get(request.getGroup(exchange.referenceData(), layout));
        if (request instanceof SimulatedRequest.OrderRequest order) {
            BackloggedRequest.addRequest(
                    group.backlog,
                    order,
                    exchange.referenceData(),
                    layout,
                    nowNs,
                    () -> addCommand(group, request),
                    () -> {
                        throw Invariant.createViolation("no request is refused: " + request);
                    });
        } else {
            addCommand(group, request);
        }
        group.admitCommands();
    }

    private static void addCommand(Group group, SimulatedRequest request) {
        byte[] command = request.encodeMessage();
        if (!(request instanceof SimulatedRequest.Transfer)) {
            byte[] header = Messages.encode(
                    new RequestBatchEncoder(),
                    batch -> batch.clientId(CLIENT_ID).firstRequestId(group.nextRequestId++));
            byte[] batch = Arrays.copyOf(header, header.length + command.length);
            System.arraycopy(command, 0, batch, header.length, command.length);
            command = batch;
        }
        group.waitingCommands.add(new UnsafeBuffer(command));
    }

    private void forwardCommand(int group, DirectBuffer buffer, int offset, int length) {
        groups.get(group).addInput(new Input(CLIENT, copyMessage(buffer, offset, length)));
    }

    private UnsafeBuffer copyMessage(DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        messageCountsByTemplate[Messages.getTemplateId(buffer, offset)]++;
        return new UnsafeBuffer(bytes);
    }

    void runUntil(long timeNs) {
        while (!wakeups.isEmpty() && wakeups.element().timeNs() <= timeNs) {
            Wakeup wakeup = wakeups.remove();
            nowNs = wakeup.timeNs();
            Group group = groups.get(wakeup.group());
            if (wakeup.isCommit()) {
                group.applyEntry();
                group.admitCommands();
            }
            if (group.entryLength < 0) {
                group.scheduleEntry();
            }
        }
        nowNs = timeNs;
    }

    /** Returns the number of messages with these template ids that the groups have sent each other. */
    long countMessages(int... templateIds) {
        return IntStream.of(templateIds)
                .mapToLong(templateId -> messageCountsByTemplate[templateId])
                .sum();
    }

    double getSliceHitRatio() {
        double hitCount = sumGatewayCounters(Counters.SLICE_HITS);
        return hitCount / (hitCount + sumGatewayCounters(Counters.SLICE_MISSES));
    }

    private long sumGatewayCounters(String name) {
        return listGateways().stream()
                .mapToLong(gateway -> gateway.getView().getCounters().values().getOrDefault(name, 0L))
                .sum();
    }

    List<Gateway> listGateways() {
        return groups.subList(0, layout.gatewayCount()).stream()
                .map(group -> (Gateway) group.machine)
                .toList();
    }
}
