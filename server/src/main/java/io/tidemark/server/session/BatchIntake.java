package io.tidemark.server.session;

import static io.tidemark.server.session.client.ProtocolViolationException.createUnexpected;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.wire.DirectoryDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.protocol.wire.RequestResultEncoder;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.session.admission.CommandGate;
import io.tidemark.server.session.admission.RateLimiter;
import io.tidemark.server.session.client.Client;
import io.tidemark.server.session.client.ClientOutput;
import io.tidemark.server.session.client.FrameChecks;
import io.tidemark.server.session.client.MessageShape;
import io.tidemark.server.session.client.ProtocolViolationException;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one client's {@code RequestBatch} frames into the log, within its window and its rate.
 *
 * <p>A refused request stays in its batch, marked to be skipped, because request ids must reach the log without a gap.
 * The state machine answers it, so any answer proves that all earlier requests are applied.
 */
final class BatchIntake {
    private static final int HEADER_LENGTH = Messages.HEADER_LENGTH + RequestBatchDecoder.BLOCK_LENGTH;

    private static final MessageShape BATCH = new MessageShape(new RequestBatchDecoder());

    /** Validates the requests of one role. */
    @FunctionalInterface
    interface RequestChecker {
        /**
         * Checks the request at {@code offset}, of which {@code length} bytes are available. Returns {@link Reason#NONE},
         * or marks it to be skipped and returns why. Checking it again gives the same result.
         */
        Reason checkRequest(UnsafeBuffer buffer, int offset, int length) throws ProtocolViolationException;
    }

    private final RoleService service;
    private final long clientId;
    private final int member;
    private final boolean knowsMoves;
    private final LongSupplier nextRequestIdSource;
    private final RequestChecker checker;
    private final ClientOutput output;
    private final CommandGate gate;
    private final RateLimiter rateLimiter;
    private final RequestBatchDecoder batch = new RequestBatchDecoder();
    private final RequestBatchEncoder loggedBatch = new RequestBatchEncoder();
    private final ExpandableArrayBuffer command = new ExpandableArrayBuffer();
    private final RequestResultEncoder result = new RequestResultEncoder();

    // Both hold pairs of a request id and a reason.
    private final LongArrayList batchResults = new LongArrayList();
    private final LongArrayQueue unsentResults = new LongArrayQueue();

    /** Triples of an event position, a request id and a reason. */
    private final LongArrayQueue heldResults = new LongArrayQueue();

    private long firstUnappliedId;
    private long firstUnsubmittedId;

    /** {@code nextRequestIdSource} returns the client's first request id that the state machine has not applied. */
    BatchIntake(
            RoleService service,
            Client client,
            CommandGate gate,
            LongSupplier nextRequestIdSource,
            RequestChecker checker) {
        this.gate = gate;
        this.service = service;
        this.nextRequestIdSource = nextRequestIdSource;
        this.checker = checker;
        clientId = client.options().clientId();
        member = client.identity().getUserId();
        knowsMoves = client.options().schemaVersion() >= DirectoryDecoder.AccountsDecoder.moveCountSinceVersion();
        output = client.output();
        rateLimiter = new RateLimiter(service.getTuning().getLong(Setting.MAX_REQUESTS_PER_SECOND));
        firstUnappliedId = nextRequestIdSource.getAsLong();
        firstUnsubmittedId = firstUnappliedId;
        service.addIntake(this);
    }

    long getFirstUnsubmittedId() {
        return firstUnsubmittedId;
    }

    /** Returns false if the same frame must be offered again later. A part of it may have been submitted. */
    boolean offerBatch(UnsafeBuffer buffer, int offset, int length, long nowNs) throws ProtocolViolationException {
        long firstRequestId = checkHeader(buffer, offset, length);
        if (!rateLimiter.isAvailable(nowNs) || !gate.requestAdmission(nowNs)) {
            return false;
        }
        int frameEnd = offset + length;
        int firstNewOffset = frameEnd;
        long requestId = firstRequestId;
        batchResults.clear();
        long appliedEndId = nextRequestIdSource.getAsLong();
        // Nothing of a malformed frame may apply, so all requests are checked before the first is submitted.
        for (int next = offset + Messages.getFixedLength(buffer, offset);
                next < frameEnd;
                next += Messages.getFixedLength(buffer, next)) {
            Reason refusal = checker.checkRequest(buffer, next, frameEnd - next);
            Reason reason = requestId < appliedEndId ? findEarlierResult(requestId, refusal) : null;
            if (reason != null) {
                batchResults.addLong(requestId);
                batchResults.addLong(reason.value());
            }
            if (requestId++ == firstUnsubmittedId) {
                firstNewOffset = next;
            }
        }
        if (!submitRequests(buffer, firstNewOffset, frameEnd, nowNs)) {
            return false;
        }
        rateLimiter.charge(requestId - firstRequestId, nowNs);
        for (int i = 0; i < batchResults.size(); i++) {
            unsentResults.addLong(batchResults.getLong(i));
        }
        return true;
    }

    /** Accounts for newly applied requests, and returns when to call again. */
    long poll(long nowNs) {
        if (firstUnappliedId < firstUnsubmittedId) {
            // An id below firstUnappliedId means that the group has evicted the client and drops its requests.
            long nextRequestId = nextRequestIdSource.getAsLong();
            long endRequestId =
                    nextRequestId < firstUnappliedId ? firstUnsubmittedId : Math.min(nextRequestId, firstUnsubmittedId);
            gate.onApplied(endRequestId - firstUnappliedId, nowNs);
            firstUnappliedId = endRequestId;
        }
        while (!unsentResults.isEmpty() && unsentResults.peekLong() < firstUnappliedId && output.canSend()) {
            sendResult(unsentResults.removeLong(), Reason.get((short) unsentResults.removeLong()));
        }
        long gateDeadlineNs = gate.poll(nowNs);
        if (firstUnappliedId < firstUnsubmittedId || gateDeadlineNs != Poller.NO_DEADLINE) {
            output.requestPoll();
        }
        return Math.min(gateDeadlineNs, rateLimiter.getDeadlineNs(nowNs));
    }

    /** Sends the result of a committed request, if it is this client's. */
    void offerResult(long senderClientId, long requestId, Reason reason) {
        if (senderClientId == clientId) {
            sendResult(requestId, reason);
        }
    }

    void close() {
        gate.close();
        service.removeIntake(this);
    }

    /** Falls back on today's {@code refusal} for a result that is evicted, or that an earlier release did not record. */
    private @Nullable Reason findEarlierResult(long requestId, Reason refusal) {
        Reason result = service.findResult(clientId, requestId);
        return result == null && refusal != Reason.NONE ? refusal : result;
    }

    /** Sends the results whose preceding events have been sent. */
    void sendHeldResults(LongPredicate hasSentEvents) {
        while (!heldResults.isEmpty() && hasSentEvents.test(heldResults.peekLong())) {
            heldResults.removeLong();
            writeResult(heldResults.removeLong(), Reason.get((short) heldResults.removeLong()));
        }
    }

    /** A client that has the result of its mass cancel takes its list of orders to be complete. Results stay in order. */
    private void sendResult(long requestId, Reason reason) {
        if (!heldResults.isEmpty() || (reason == Reason.NONE && service.getRole() == Role.GATEWAY)) {
            heldResults.addLong(service.getEventPosition());
            heldResults.addLong(requestId);
            heldResults.addLong(reason.value());
            output.requestPoll();
        } else {
            writeResult(requestId, reason);
        }
    }

    private void writeResult(long requestId, Reason reason) {
        Reason knownReason = reason == Reason.ACCOUNT_MOVED && !knowsMoves ? Reason.UNKNOWN_ACCOUNT : reason;
        output.sendReply(output.beginReply(result).requestId(requestId).reason(knownReason));
    }

    private long checkHeader(UnsafeBuffer buffer, int offset, int length) throws ProtocolViolationException {
        if (Messages.getTemplateId(buffer, offset) != RequestBatchDecoder.TEMPLATE_ID) {
            throw createUnexpected("a Transfer must be sent to the member's ledger shard");
        }
        FrameChecks.checkRange(
                "the length of a RequestBatch", length, HEADER_LENGTH + 1, SessionProtocol.MAX_REQUEST_FRAME_LENGTH);
        BATCH.checkMessage(buffer, offset, length);
        if (Messages.wrapDecoder(batch, buffer, offset).clientId() != clientId) {
            throw createUnexpected("the clientId of a RequestBatch differs from that of its session");
        }
        service.checkClientId(clientId, member);
        if (nextRequestIdSource.getAsLong() < firstUnappliedId) {
            throw createUnexpected("the group has evicted this idle clientId; use a new one");
        }
        return FrameChecks.checkRange("firstRequestId", batch.firstRequestId(), clientId, firstUnsubmittedId);
    }

    /** Submits the requests from {@code firstNewOffset} on, so that retransmissions take no space in the log. */
    private boolean submitRequests(UnsafeBuffer buffer, int firstNewOffset, int frameEnd, long nowNs) {
        int end = firstNewOffset;
        for (int start = end; start < frameEnd; start = end) {
            int requestCount = 0;
            int flags = 0;
            for (; end < frameEnd && requestCount < CommandGate.MAX_BATCH_REQUEST_COUNT; requestCount++) {
                flags |= CommandGate.getFlags(Messages.getTemplateId(buffer, end));
                end += Messages.getFixedLength(buffer, end);
            }
            Messages.wrapEncoder(loggedBatch, command, 0)
                    .clientId(clientId)
                    .firstRequestId(firstUnsubmittedId)
                    .member(member);
            command.putBytes(HEADER_LENGTH, buffer, start, end - start);
            if (!gate.offerCommand(command, 0, HEADER_LENGTH + end - start, requestCount, flags, nowNs)) {
                return false;
            }
            firstUnsubmittedId += requestCount;
        }
        return true;
    }
}
