package io.tidemark.benchmarks.check;

import io.tidemark.control.CommandPlanner;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.limits.AccountLimitStore;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.TapeRequests;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.tape.Tape;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Runs the production state machines of a whole exchange without replication, which is fast enough for millions of
 * orders. In each step, every group applies one entry with the input that it has received.
 */
final class LockstepExchange {
    /** Lets the gateways obtain their leases before the first order. */
    private static final int LEASE_STEP_COUNT = 5;

    private static final long CLIENT_ID = 1;

    private final class Group {
        final InputLog inputs = new InputLog();
        final InputLog entries = new InputLog();
        final List<SimulatedRequest.OrderRequest> newOrders = new ArrayList<>();
        final List<SimulatedRequest.OrderRequest> otherRequests = new ArrayList<>();
        final StateMachine machine;
        long nextRequestId = CLIENT_ID;

        Group(int group, StateMachineFactory factory) {
            Outbox outbox = new ResponsiveOutbox((destination, buffer, offset, length) ->
                    groups.get(destination).receiveMessage(group, buffer, offset, length));
            machine = factory.createStateMachine(group, outbox, (position, member, buffer, offset, length) -> {});
        }

        void receiveMessage(int sourceGroup, DirectBuffer buffer, int offset, int length) {
            inputs.addMessage(sourceGroup, buffer, offset, length);
        }

        void submitBatch(int source, List<SimulatedRequest.OrderRequest> requests) {
            if (requests.isEmpty()) {
                return;
            }
            var batch = new ByteArrayOutputStream();
            batch.writeBytes(Messages.encode(
                    new RequestBatchEncoder(),
                    header -> header.clientId(CLIENT_ID).firstRequestId(nextRequestId)));
            requests.forEach(request -> batch.writeBytes(request.encodeMessage()));
            inputs.addInput(source, new UnsafeBuffer(batch.toByteArray()), 0, batch.size());
            nextRequestId += requests.size();
            requests.clear();
        }
    }

    private final List<Group> groups = new ArrayList<>();

    private final GroupLayout layout;

    LockstepExchange(StateMachineFactory factory) {
        layout = factory.getLayout();
        for (int group = 0; group < factory.getLayout().getGroupCount(); group++) {
            groups.add(new Group(group, factory));
        }
    }

    /** Gives the gateways the messages of {@code commands}, which no other group needs for the order path. Each takes an entry of its own. */
    void applySettings(ReferenceData data, List<Command> commands) {
        var planner = new CommandPlanner(layout, new ExchangeSettings(data), contract -> 0, () -> 1);
        for (Command command : commands) {
            for (byte[] message : planner.createPlan(command).messages()) {
                var buffer = new UnsafeBuffer(message);
                layout.listGroups(Role.GATEWAY)
                        .filter(gateway -> AccountLimitStore.isAddressedTo(buffer, gateway))
                        .forEach(gateway ->
                                groups.get(gateway).receiveMessage(layout.getShardGroup(0), buffer, 0, message.length));
            }
            runStep(/* logTimeNs= */ 0);
        }
    }

    /** Plays the workload, and returns the entries of each group. */
    List<InputLog> recordAllGroups(Workload workload, long stepUs) {
        Tape tape = workload.tape();
        ReferenceData referenceData = workload.exchange().referenceData();
        int row = 0;
        for (long nowUs = 0; row < tape.getRowCount(); nowUs += stepUs) {
            for (; row < tape.getRowCount() && LEASE_STEP_COUNT * stepUs + tape.getTimeUs(row) <= nowUs; row++) {
                if (TapeRequests.createRequest(tape, row, referenceData)
                        instanceof SimulatedRequest.OrderRequest request) {
                    addRequest(referenceData.getAccountGateway(request.account()), request);
                }
            }
            runStep(TimeUnit.MICROSECONDS.toNanos(nowUs));
        }
        return groups.stream().map(group -> group.entries).toList();
    }

    private void addRequest(int gateway, SimulatedRequest.OrderRequest request) {
        Group group = groups.get(gateway);
        (request instanceof SimulatedRequest.NewOrder ? group.newOrders : group.otherRequests).add(request);
    }

    /** New orders travel in a batch of their own, so that they can be timed apart. */
    private void runStep(long logTimeNs) {
        for (Group group : groups) {
            group.submitBatch(InputLog.NEW_ORDERS, group.newOrders);
            group.submitBatch(InputLog.CANCELS_AND_REPLACES, group.otherRequests);
            if (group.inputs.getLength() > 0 || group.machine.getNextDeadlineNs() <= logTimeNs) {
                int startOffset = group.entries.getLength();
                group.entries.addEntry(logTimeNs, group.inputs);
                group.entries.applyEntries(group.machine, startOffset, group.entries.getLength());
            }
        }
    }
}
