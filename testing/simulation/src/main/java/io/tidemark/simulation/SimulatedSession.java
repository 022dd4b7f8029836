package io.tidemark.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.gateway.Gateway;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.ClientConnectedEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.protocol.wire.TransferResultDecoder;
import io.tidemark.replication.Replica;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.server.session.admission.CommandGate;
import io.tidemark.workload.history.HistoryType;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A client's session with one group, in place of the client library and the server's sockets. It submits requests to
 * the leader and sends them again to each new leader. It receives an entry's output as soon as any replica applies it.
 */
final class SimulatedSession implements OutputListener {
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(10);
    /** This many answered requests are sent again too, as if their responses had been lost. */
    private static final int REDUNDANT_RETRANSMISSION_COUNT = 8;

    private static final int MAX_BATCH_REQUEST_COUNT = 100;

    private final int group;
    private final boolean isLedger;
    private final SimulatedCluster<StateMachine> cluster;
    private final long latencyNs;
    private final Consumer<AuditedEvent> eventListener;
    private final Function<Replica<?>, CommandGate> gateFactory;
    private final List<Call> calls = new ArrayList<>();

    /** The path into the log of the current leader. */
    private CommandGate gate = (buffer, offset, length, requestCount) -> false;

    private long clientId;
    private int appliedCount;
    private int arrivedCount;
    private int submittedCount;
    private int firstUnansweredIndex;
    private long leaderTerm;
    private boolean isRetryScheduled;
    private boolean cancelsOnDisconnect;
    private boolean isConnectionReported;

    SimulatedSession(
            int group,
            Role role,
            SimulatedCluster<StateMachine> cluster,
            long latencyNs,
            Consumer<AuditedEvent> eventListener,
            Function<Replica<?>, CommandGate> gateFactory) {
        this.gateFactory = gateFactory;
        this.group = group;
        this.cluster = cluster;
        this.latencyNs = latencyNs;
        this.eventListener = eventListener;
        isLedger = role == Role.LEDGER;
        clientId = (group + 1L) << 32;
    }

    Call sendRequest(SimulatedRequest request) {
        var call = new Call(request, cluster.getScheduler().nanoTime());
        calls.add(call);
        cluster.getScheduler().schedule(latencyNs, () -> {
            // Requests that are sent at the same time share a batch.
            if (++arrivedCount == calls.size() || calls.get(arrivedCount).getSendTimeNs() > call.getSendTimeNs()) {
                submitRequests();
            }
        });
        return call;
    }

    /** Continues as another client, which does not own the earlier orders. Every request must have its response. */
    void replaceClientId() {
        if (!isIdle()) {
            throw new IllegalStateException("client " + clientId + " has unanswered requests");
        }
        clientId += calls.size();
        calls.clear();
        appliedCount = 0;
        arrivedCount = 0;
        submittedCount = 0;
        firstUnansweredIndex = 0;
        leaderTerm = 0;
    }

    /** Takes effect with the next request. The session returns to each new leader in time, so the gateway cancels none. */
    void enableCancelOnDisconnect() {
        cancelsOnDisconnect = true;
    }

    boolean cancelsOnDisconnect() {
        return cancelsOnDisconnect;
    }

    boolean isIdle() {
        return firstUnansweredIndex == calls.size();
    }

    List<Call> listUnansweredCalls() {
        return calls.subList(firstUnansweredIndex, calls.size()).stream()
                .filter(call -> !call.isAnswered())
                .toList();
    }

    /** Looks for the leader after a delay, as a client does that has lost its connection. */
    void scheduleRetry() {
        if (!isRetryScheduled) {
            isRetryScheduled = true;
            cluster.getScheduler().schedule(RETRY_DELAY_NS, () -> {
                isRetryScheduled = false;
                submitRequests();
            });
        }
    }

    /** Reports the applied requests to the gate, and offers the waiting ones again, as the server does. */
    void onEntryApplied(Gateway gateway) {
        int endCount = (int) Math.min(gateway.getNextRequestId(clientId) - clientId, submittedCount);
        if (endCount > appliedCount) {
            gate.onApplied(endCount - appliedCount, cluster.getScheduler().nanoTime());
            appliedCount = endCount;
        }
        if (submittedCount < arrivedCount) {
            cluster.getScheduler().schedule(0, this::submitRequests);
        }
    }

    void respondToCall(Call call, Reason reason) {
        if (call.isAnswered()) {
            throw Invariant.createViolation("a request is answered once: " + call + ", then " + reason);
        }
        call.setResponse(reason, cluster.getScheduler().nanoTime());
        while (!isIdle() && calls.get(firstUnansweredIndex).isAnswered()) {
            firstUnansweredIndex++;
        }
    }

    @Override
    public void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
        AccountEventDecoder decoder = Messages.wrapDecoder(new AccountEventDecoder(), buffer, offset);
        AuditedEvent event = AuditedEvent.fromMessage(decoder);
        cluster.getScheduler().schedule(latencyNs, () -> eventListener.accept(event));
        if (decoder.requestId() != 0) {
            onRequestResult(
                    clientId,
                    decoder.requestId(),
                    event.type() == HistoryType.CANCELLED ? Reason.NONE : event.reason());
        }
    }

    @Override
    public void onRequestResult(long clientId, long requestId, Reason reason) {
        Call call = calls.get(Math.toIntExact(requestId - clientId));
        cluster.getScheduler().schedule(latencyNs, () -> respondToCall(call, reason));
    }

    @Override
    public void onTransferResult(DirectBuffer buffer, int offset, int length) {
        TransferResultDecoder result = Messages.wrapDecoder(new TransferResultDecoder(), buffer, offset);
        var transfer = new SimulatedRequest.Transfer(
                result.transferType(), result.member(), result.transferId(), result.amount());
        Reason reason = result.reason();
        cluster.getScheduler()
                .schedule(
                        latencyNs,
                        () -> listUnansweredCalls().stream()
                                .filter(call -> call.getRequest().equals(transfer))
                                .forEach(call -> respondToCall(call, reason)));
    }

    private void submitRequests() {
        cluster.findLeader(group).ifPresentOrElse(this::submitToLeader, this::scheduleRetry);
    }

    private void submitToLeader(SimulatedNode<StateMachine> leader) {
        long term = leader.getReplica().getCounters().term();
        if (term != leaderTerm) {
            leaderTerm = term;
            isConnectionReported = false;
            submittedCount = Math.max(0, firstUnansweredIndex - REDUNDANT_RETRANSMISSION_COUNT);
            appliedCount = submittedCount;
            gate = gateFactory.apply(leader.getReplica());
        }
        if (cancelsOnDisconnect && !isConnectionReported) {
            byte[] command = Messages.encode(new ClientConnectedEncoder(), connected -> connected.clientId(clientId));
            isConnectionReported = leader.getReplica().submit(new UnsafeBuffer(command), 0, command.length);
        }
        while (submittedCount < arrivedCount) {
            boolean isAdmitted = gate.requestAdmission(cluster.getScheduler().nanoTime());
            long maxCount = Math.min(isLedger ? 1 : MAX_BATCH_REQUEST_COUNT, gate.getRequestLimit());
            int requestCount = (int) Math.min(maxCount, arrivedCount - submittedCount);
            if (!isAdmitted || !submitCommand(requestCount)) {
                scheduleRetry();
                break;
            }
            submittedCount += requestCount;
        }
        leader.wakeUp();
    }

    private boolean submitCommand(int requestCount) {
        var command = new ByteArrayOutputStream();
        if (!isLedger) {
            command.writeBytes(Messages.encode(
                    new RequestBatchEncoder(),
                    batch -> batch.clientId(clientId).firstRequestId(clientId + submittedCount)));
        }
        for (Call call : calls.subList(submittedCount, submittedCount + requestCount)) {
            command.writeBytes(call.getRequest().encodeMessage());
        }
        return gate.submitCommand(new UnsafeBuffer(command.toByteArray()), 0, command.size(), requestCount);
    }
}
