package io.tidemark.server.connection;

import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.FeedMarks;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.LeaderTime;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.replication.Replica;
import io.tidemark.server.access.Authenticator;
import io.tidemark.server.access.Authorization;
import io.tidemark.server.access.ScopedRequests;
import io.tidemark.server.archive.ArchiveUnavailableException;
import io.tidemark.server.loop.Worker;
import io.tidemark.server.session.RoleService;
import io.tidemark.server.session.client.Identity;
import io.tidemark.server.session.client.ProtocolViolationException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Serves one query or operator command. JSON is parsed and written by the worker, and the event loop only reads the
 * state, behind a read barrier.
 *
 * @param slotRelease releases the limit that this call counts against. It runs once, no later than the reply
 * @param replySink receives the one {@code AdminReply}, on the event loop
 */
record AdminCall(
        RoleService service,
        Worker worker,
        NanoClock clock,
        Identity identity,
        Authenticator authenticator,
        QueryBudget budget,
        long correlationId,
        Runnable slotRelease,
        Consumer<byte[]> replySink) {
    /** The parts of a long command that are submitted together, so that other commands find room between them. */
    private static final int PARTS_PER_BARRIER = 2;

    /** The commands of a cancel-all of many accounts are short. */
    private static final int CANCELS_PER_BARRIER = 1_000;

    /** A command makes work for every group, so it costs a member as much as a query of this length. That admits 100 a second. */
    private static final long COMMAND_CHARGE_NS = TimeUnit.MICROSECONDS.toNanos(200);

    private static final int MAX_ARCHIVE_READS_PER_MEMBER = 1;
    private static final int MAX_ARCHIVE_READS_PER_OTHER_USER = 16;

    void start(byte[] json) {
        worker.submit(() -> prepareRequest(json), Runnable::run);
    }

    /** Runs on the worker, and returns the step to run on the event loop. */
    private Runnable prepareRequest(byte[] json) {
        try {
            AdminRequest<?> request = AdminCodec.decodeRequest(json);
            String name = request.getClass().getSimpleName();
            String denial = findDenial(request);
            if (denial != null) {
                return () -> sendError(AdminStatus.NOT_AUTHORIZED, denial);
            }
            if (!request.isServedBy(service.getRole())) {
                throw new InvalidInputException(
                        name + " is not served by the role " + service.getRole().getCode());
            }
            if (request instanceof CancelRequest.CancelAll cancel) {
                return () -> submitCancel(cancel);
            }
            if (request instanceof LedgerRequest.Submit submit) {
                authenticator.createTradeReceipts().checkReceipts(submit);
            }
            if (request instanceof FeedMarks batch) {
                return () -> submitFeedMarks(batch);
            }
            List<byte[]> parts = request instanceof LedgerRequest.Submit submit
                    ? AdminCodec.splitLoggedCommand(AdminCodec.encodeLoggedCommand(
                            identity.getPrimaryUser().getQualifiedName(),
                            createScope().qualifyCommand(submit),
                            service.getGrowthLimit()))
                    : List.of();
            return () -> submitRequest(request, parts);
        } catch (RuntimeException e) {
            return () -> sendFailure(e);
        }
    }

    /** Of several members on one connection, one must be permitted. */
    private @Nullable String findDenial(AdminRequest<?> request) {
        return identity.getUsers().stream().anyMatch(user -> Authorization.findDenial(user, request) == null)
                ? null
                : Authorization.findDenial(identity.getPrimaryUser(), request);
    }

    /** Several members on one connection have all their accounts, and their requests name the member. */
    private ScopedRequests createScope() {
        return new ScopedRequests(service, identity.getPrimaryUser());
    }

    /** The user may have changed while the call waited. Returns false after sending the error. */
    private boolean checkIsStillPermitted(AdminRequest<?> request) {
        String denial;
        try {
            authenticator.refreshIdentity(identity);
            denial = findDenial(request);
        } catch (ProtocolViolationException error) {
            denial = String.valueOf(error.getMessage());
        }
        if (denial != null) {
            sendError(AdminStatus.NOT_AUTHORIZED, denial);
        }
        return denial == null;
    }

    private void submitCancel(CancelRequest.CancelAll request) {
        if (!checkIsStillPermitted(request)) {
            return;
        }
        LeaderTime deadline = request.deadline();
        if (deadline != null && deadline.isExpiredAt(getLeaderTime())) {
            sendError(AdminStatus.INVALID_REQUEST, CancelRequest.CancelAll.EXPIRED_MESSAGE);
            return;
        }
        try {
            long startNs = clock.nanoTime();
            List<byte[]> commands = createScope().encodeCancelAll(request);
            budget.chargeLoopTime(startNs, clock.nanoTime());
            submitRequest(request, commands);
        } catch (InvalidInputException e) {
            sendFailure(e);
        }
    }

    private void submitFeedMarks(FeedMarks batch) {
        try {
            submitRequest(batch, ((GroupView.EngineView) service.getView()).encodeFeedMarks(batch));
        } catch (InvalidInputException e) {
            sendFailure(e);
        }
    }

    private LeaderTime getLeaderTime() {
        return new LeaderTime(service.getReplica().getTerm(), clock.nanoTime());
    }

    private void submitRequest(AdminRequest<?> request, List<byte[]> parts) {
        if (!checkIsStillPermitted(request)) {
            return;
        }
        Replica<?> replica = service.getReplica();
        int count = Math.min(request instanceof CancelRequest ? CANCELS_PER_BARRIER : PARTS_PER_BARRIER, parts.size());
        boolean isSubmitted = parts.subList(0, count).stream()
                .allMatch(part -> replica.submit(new UnsafeBuffer(part), 0, part.length));
        if (!isSubmitted
                || !replica.addReadBarrier(
                        isCurrent -> onBarrier(request, parts.subList(count, parts.size()), isCurrent))) {
            sendError(AdminStatus.RETRY, replica.isLeader() ? "the node is overloaded" : "the node is not the leader");
        }
    }

    private void onBarrier(AdminRequest<?> request, List<byte[]> remainingParts, boolean isCurrent) {
        if (!isCurrent) {
            sendError(AdminStatus.RETRY, "the node has lost the leadership");
        } else if (!remainingParts.isEmpty()) {
            submitRequest(request, remainingParts);
        } else if (request instanceof LedgerRequest.Submit) {
            // The command may have replaced its sender's token.
            readResult(request);
        } else if (checkIsStillPermitted(request)) {
            if (service.isArchiveQuery(request)) {
                readArchive(request);
            } else {
                readResult(request);
            }
        }
    }

    /** A stalled volume holds a read for any time. So it counts against a limit of its own, which blocks no frame of the connection. */
    private void readArchive(AdminRequest<?> request) {
        if (!budget.tryStartArchiveRead(
                identity.isMember() ? MAX_ARCHIVE_READS_PER_MEMBER : MAX_ARCHIVE_READS_PER_OTHER_USER)) {
            sendError(AdminStatus.RETRY, "this user's earlier reads of the archive are still waiting");
            return;
        }
        slotRelease.run();
        new AdminCall(
                        service,
                        worker,
                        clock,
                        identity,
                        authenticator,
                        budget,
                        correlationId,
                        budget::finishArchiveRead,
                        replySink)
                .readResult(request);
    }

    private void readResult(AdminRequest<?> request) {
        long startNs = clock.nanoTime();
        try {
            var unused = startQuery(request).whenComplete((result, failure) -> {
                if (failure == null) {
                    worker.submit(
                            () -> AdminCodec.encodeResult(correlationId, AdminJson.write(result)), this::sendReply);
                } else {
                    sendFailure(failure);
                }
            });
        } catch (RuntimeException e) {
            sendFailure(e);
        }
        budget.chargeLoopTime(
                request instanceof LedgerRequest.Submit ? startNs - COMMAND_CHARGE_NS : startNs, clock.nanoTime());
    }

    private CompletableFuture<?> startQuery(AdminRequest<?> request) {
        if (request instanceof AdminRequest.GetLeaderTime) {
            return CompletableFuture.completedFuture(getLeaderTime());
        }
        CompletableFuture<?> query = createScope().startQuery(request);
        return request instanceof LedgerRequest.FindTrade
                ? query.thenApply(fills -> ((List<?>) fills)
                        .stream()
                                .map(LedgerRequest.DatedFill.class::cast)
                                .map(authenticator.createTradeReceipts()::addReceipt)
                                .toList())
                : query;
    }

    /** Parsing and reading change no state, so even a bug in them fails only this call. */
    private void sendFailure(Throwable failure) {
        if (failure instanceof ArchiveUnavailableException) {
            sendError(AdminStatus.RETRY, String.valueOf(failure.getMessage()));
        } else if (failure instanceof InvalidInputException) {
            sendError(AdminStatus.INVALID_REQUEST, String.valueOf(failure.getMessage()));
        } else {
            LoggerFactory.getLogger(AdminCall.class)
                    .error("a call of {} failed", identity.getPrimaryPrincipal(), failure);
            sendError(AdminStatus.INVALID_REQUEST, "the node could not serve the request; its log has the cause");
        }
    }

    private void sendError(AdminStatus status, String message) {
        sendReply(AdminCodec.encodeError(correlationId, status, message));
    }

    private void sendReply(byte[] reply) {
        slotRelease.run();
        replySink.accept(reply);
    }
}
