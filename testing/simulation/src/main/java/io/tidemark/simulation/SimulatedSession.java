package io.tidemark.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.client.flow.GrantedWindow;
import io.tidemark.client.flow.OrderBacklog;
import io.tidemark.gateway.Gateway;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.ClientConnectedEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.protocol.wire.TransferResultDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.Replica;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.server.session.admission.CommandGate;
import io.tidemark.server.session.admission.WindowListener;
import io.tidemark.workload.history.HistoryType;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A client's session with one group, in place of the client library and the server's sockets. It submits requests to
 * the leader and sends them again to each new leader. It receives an entry's output as soon as any replica applies it.
 */
final class SimulatedSession implements OutputListener {
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(10);
    /** This many answered requests are sent again too, as if their responses had been lost. */
    private static final int REDUNDANT_RETRANSMISSION_COUNT = 8;

    private final int group;
    private final boolean isLedger;
    private final SimulatedCluster<StateMachine> cluster;
    private final long latencyNs;
    private final Consumer<AuditedEvent> eventListener;
    private final BiFunction<Replica<?>, @Nullable WindowListener, CommandGate> gateFactory;
    private final List<Call> calls = new ArrayList<>();
    private final LongArrayList sendTimesNs = new LongArrayList();

    /** The path into the log of the current leader. */
    private CommandGate gate = (buffer, offset, length, requestCount, flags, nowNs) -> false;

    private final GrantedWindow window = new GrantedWindow(calls::size, () -> this.firstUnansweredIndex);

    /** Null for a client that knows no window. */
    private @Nullable OrderBacklog backlog;

    private long clientId;
    private long minRequestId;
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
            BiFunction<Replica<?>, @Nullable WindowListener, CommandGate> gateFactory) {
        this.gateFactory = gateFactory;
        this.group = group;
        this.cluster = cluster;
        this.latencyNs = latencyNs;
        this.eventListener = eventListener;
        isLedger = role == Role.LEDGER;
        clientId = (group + 1L) << 32;
    }

    void enableWindow(int burstCount) {
        backlog = new OrderBacklog(window, burstCount, /* timeoutNs= */ Long.MAX_VALUE);
    }

    Call sendRequest(SimulatedRequest request, ReferenceData referenceData, GroupLayout layout) {
        var call = new Call(request, cluster.getScheduler().nanoTime());
        if (backlog != null && request instanceof SimulatedRequest.OrderRequest order) {
            BackloggedRequest.addRequest(
                    backlog,
                    order,
                    referenceData,
                    layout,
                    call.getSendTimeNs(),
                    () -> sendCall(call),
                    () -> respondToCall(call, Reason.OVERLOADED));
            pollBacklog();
        } else {
            sendCall(call);
        }
        return call;
    }

    private void pollBacklog() {
        if (backlog != null) {
            backlog.poll(cluster.getScheduler().nanoTime(), () -> true);
            if (backlog.isPaced()) {
                scheduleRetry();
            }
        }
    }

    private void sendCall(Call call) {
        calls.add(call);
        sendTimesNs.addLong(cluster.getScheduler().nanoTime());
        cluster.getScheduler().schedule(latencyNs, () -> {
            // Requests that are sent at the same time share a batch.
            if (++arrivedCount == calls.size()
                    || sendTimesNs.getLong(arrivedCount) > sendTimesNs.getLong(arrivedCount - 1)) {
                submitRequests();
            }
        });
    }

    /** The state may still hold requests of the clients of a cluster from which this one was recovered. */
    void ignoreEarlierClients() {
        clientId += 1L << 31;
        minRequestId = clientId;
    }

    /** Continues as another client, which does not own the earlier orders. Every request must have its response. */
    void replaceClientId() {
        if (!isIdle()) {
            throw new IllegalStateException("client " + clientId + " has unanswered requests");
        }
        clientId += calls.size();
        calls.clear();
        sendTimesNs.clear();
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
        return firstUnansweredIndex == calls.size() && (backlog == null || backlog.getRequestCount() == 0);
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
                pollBacklog();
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
        if (submittedCount < arrivedCount || gate.getQueuedByteCount() > 0 || backlog != null) {
            cluster.getScheduler().schedule(0, this::submitRequests);
        }
    }

    void respondToCall(Call call, Reason reason) {
        if (call.isAnswered()) {
            throw Invariant.createViolation("a request is answered once: " + call + ", then " + reason);
        }
        call.setResponse(reason, cluster.getScheduler().nanoTime());
        while (firstUnansweredIndex < calls.size()
                && calls.get(firstUnansweredIndex).isAnswered()) {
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
        if (requestId < minRequestId) {
            return;
        }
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
            int firstIndex = submittedCount;
            gate = gateFactory.apply(
                    leader.getReplica(),
                    backlog == null
                            ? null
                            : (endCount, closedGroups) -> sendWindow(firstIndex + endCount, closedGroups));
        }
        if (cancelsOnDisconnect && !isConnectionReported) {
            byte[] command = Messages.encode(new ClientConnectedEncoder(), connected -> connected.clientId(clientId));
            isConnectionReported = leader.getReplica().submit(new UnsafeBuffer(command), 0, command.length);
        }
        long nowNs = cluster.getScheduler().nanoTime();
        while (submittedCount < arrivedCount && gate.requestAdmission(nowNs)) {
            int requestCount =
                    Math.min(isLedger ? 1 : CommandGate.MAX_BATCH_REQUEST_COUNT, arrivedCount - submittedCount);
            if (!submitCommand(requestCount, nowNs)) {
                break;
            }
            submittedCount += requestCount;
        }
        if (gate.poll(nowNs) != Long.MAX_VALUE || submittedCount < arrivedCount) {
            scheduleRetry();
        }
        leader.wakeUp();
    }

    private boolean sendWindow(long endIndex, BitSet closedGroups) {
        int[] groups = closedGroups.stream().toArray();
        cluster.getScheduler().schedule(latencyNs, () -> {
            window.setEndRequestId(endIndex);
            Arrays.stream(groups).forEach(window::closeGroup);
            pollBacklog();
        });
        return true;
    }

    private boolean submitCommand(int requestCount, long nowNs) {
        int flags = 0;
        var command = new ByteArrayOutputStream();
        if (!isLedger) {
            command.writeBytes(Messages.encode(
                    new RequestBatchEncoder(),
                    batch -> batch.clientId(clientId).firstRequestId(clientId + submittedCount)));
        }
        for (Call call : calls.subList(submittedCount, submittedCount + requestCount)) {
            byte[] message = call.getRequest().encodeMessage();
            flags |= CommandGate.getFlags(Messages.getTemplateId(new UnsafeBuffer(message), 0));
            command.writeBytes(message);
        }
        return gate.offerCommand(
                new UnsafeBuffer(command.toByteArray()), 0, command.size(), requestCount, flags, nowNs);
    }
}
