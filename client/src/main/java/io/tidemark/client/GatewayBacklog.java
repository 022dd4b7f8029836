package io.tidemark.client;

import io.tidemark.client.core.ClientCore;
import io.tidemark.client.flow.OrderBacklog;
import io.tidemark.client.flow.WaitingRequest;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes a {@link MemberClient}'s requests to one gateway through an {@link OrderBacklog}. Only the I/O thread may call. */
final class GatewayBacklog {
    private record Position(String account, String contract, Side side) {}

    private record Close(long requestId, long quantity) {}

    /** The latest possible close of each position that has passed a full window. */
    private final Map<Position, Close> closesByPosition = new HashMap<>();

    private final TimeSlice slice = new TimeSlice();
    private final ClientCore core;
    private final OrderBacklog backlog;
    private final int gateway;
    private final int capacity;
    private final Consumer<GatewayBacklog> activationListener;
    private boolean isActive;
    private @Nullable IOException closeError;

    // They are shared, because a stack trace for each order of a flood would delay the I/O thread.
    private final RequestNotSentException overloadError;
    private final RequestNotSentException capacityError;

    /** New orders may take {@code capacity} slots. The queue of {@code core} needs as many again for the other requests. {@code activationListener} is told when {@link #poll} must be called again. */
    GatewayBacklog(
            ClientCore core,
            int gateway,
            int capacity,
            long requestTimeoutNs,
            Consumer<GatewayBacklog> activationListener) {
        this.activationListener = activationListener;
        this.core = core;
        this.gateway = gateway;
        this.capacity = capacity;
        backlog = core.createBacklog(gateway, requestTimeoutNs);
        String name = core.getLayout().getGroupName(gateway);
        overloadError = new RequestNotSentException(name + " is overloaded or unavailable", null);
        capacityError = new RequestNotSentException("the queue is full for " + name, null);
    }

    void addNewOrder(PendingRequests<?>.Request request, WaitingRequest.Route route, Order order) {
        if (!checkRoom(request, capacity)) {
            return;
        }
        if (backlog.canSend(route.engineGroup(), route.shardGroup())) {
            request.sendTo(core);
        } else {
            backlog.addOrder(createEntry(request, route, order.orderId(), () -> tryPassAsClose(order)));
            sendDueRequests();
        }
    }

    /**
     * Adds a replace of an order whose terms are known. A reduction passes the backlog, but no earlier request of its own order. A
     * waiting replace is sent instead of being refused if {@code lowersQuantity} then returns true.
     */
    void addReplace(
            PendingRequests<?>.Request request,
            WaitingRequest.Route route,
            long orderId,
            boolean isReduction,
            BooleanSupplier lowersQuantity) {
        if (!checkRoom(request, 2L * capacity)) {
            return;
        }
        if (backlog.canSend(route.engineGroup(), route.shardGroup())
                || (isReduction && backlog.canPass(route.account(), orderId))) {
            request.sendTo(core);
        } else {
            backlog.addReplace(createEntry(request, route, orderId, lowersQuantity));
            sendDueRequests();
        }
    }

    /**
     * Adds a replace of an order whose terms only the gateway knows. If it has to wait, {@code reduction} passes the backlog for it: the
     * same replace with {@code reduceOnly}.
     */
    void addUnknownReplace(
            PendingRequests<OrderEvent>.Request request,
            PendingRequests<OrderEvent>.Request reduction,
            WaitingRequest.Route route,
            long orderId) {
        if (backlog.canSend(route.engineGroup(), route.shardGroup()) || !backlog.canPass(route.account(), orderId)) {
            addReplace(request, route, orderId, /* isReduction= */ false, /* lowersQuantity= */ () -> false);
        } else if (checkRoom(request, 2L * capacity)) {
            var replace = new UnknownReplace(request, reduction, route, orderId);
            backlog.addReplace(replace);
            sendDueRequests();
            replace.sendReduction();
        }
    }

    void addCancel(PendingRequests<?>.Request request, WaitingRequest.Route route, long orderId) {
        if (checkRoom(request, 2L * capacity)) {
            if (backlog.getRequestCount() == 0) {
                request.sendTo(core);
            } else {
                backlog.addCancel(new Entry(request, route, orderId));
            }
        }
    }

    /** A mass cancel covers the earlier orders of {@code account}, so it ends their wait. */
    void addMassCancel(PendingRequests<?>.Request request, int account) {
        if (checkRoom(request, 2L * capacity)) {
            backlog.sendRequests(waitingAccount -> waitingAccount == account);
            request.sendTo(core);
        }
    }

    /** Sends the due requests in a new {@link TimeSlice}, which the following additions share. Returns whether requests remain. */
    boolean poll() {
        slice.reset();
        sendDueRequests();
        isActive = backlog.getRequestCount() > 0;
        return isActive;
    }

    /** Returns whether due requests may have been left for the next {@link #poll}. */
    boolean isPollDue() {
        return slice.isExhausted();
    }

    boolean isPaced() {
        return backlog.isPaced();
    }

    void sendAllRequests() {
        backlog.sendRequests(account -> true);
    }

    void failAll(IOException error) {
        closeError = error;
        sendAllRequests();
    }

    /** Returns an entry that is sent instead of being refused if {@code isSpared} then returns true. */
    private Entry createEntry(
            PendingRequests<?>.Request request, WaitingRequest.Route route, long orderId, BooleanSupplier isSpared) {
        return new Entry(request, route, orderId) {
            @Override
            protected boolean refuse() {
                if (!isSpared.getAsBoolean()) {
                    return super.refuse();
                }
                send();
                return false;
            }
        };
    }

    private void sendDueRequests() {
        if (!isActive) {
            isActive = true;
            slice.reset();
            activationListener.accept(this);
        }
        backlog.poll(System.nanoTime(), slice::tryContinue);
    }

    /** Fails {@code request} and returns false if {@code maxCount} requests wait here and in the core. */
    private boolean checkRoom(PendingRequests<?>.Request request, long maxCount) {
        long queuedCount = core.getNextRequestId(gateway) - core.getAppliedRequestId(gateway);
        boolean hasRoom = backlog.getRequestCount() + queuedCount < maxCount;
        if (!hasRoom) {
            request.response.completeExceptionally(capacityError);
        }
        return hasRoom;
    }

    /** As at the gateway, one close of each position passes an overload at a time. So does a smaller one, since the position may not cover the first. */
    private boolean tryPassAsClose(Order order) {
        var position = new Position(order.account(), order.contract(), order.side());
        Close earlier = closesByPosition.get(position);
        if (order.effect() == Effect.OPEN
                || (earlier != null
                        && earlier.requestId() >= core.getAppliedRequestId(gateway)
                        && earlier.quantity() <= order.quantity())) {
            return false;
        }
        closesByPosition.put(position, new Close(core.getNextRequestId(gateway), order.quantity()));
        return true;
    }

    private class Entry extends WaitingRequest {
        private final PendingRequests<?>.Request request;

        Entry(PendingRequests<?>.Request request, Route route, long orderId) {
            super(route, orderId, request.submitTimeNs);
            this.request = request;
        }

        @Override
        protected void send() {
            if (closeError != null) {
                request.response.completeExceptionally(closeError);
            } else {
                request.sendTo(core);
            }
        }

        @Override
        protected boolean refuse() {
            request.response.completeExceptionally(overloadError);
            return true;
        }
    }

    /** A replace that is left out unless the gateway has refused it as a reduction, because otherwise both could apply. */
    private final class UnknownReplace extends Entry {
        private final PendingRequests<OrderEvent>.Request reduction;
        private final CompletableFuture<OrderEvent> response;
        private final CompletableFuture<?> outcome;
        private boolean isReductionSent;
        private boolean isFinished;

        UnknownReplace(
                PendingRequests<OrderEvent>.Request request,
                PendingRequests<OrderEvent>.Request reduction,
                Route route,
                long orderId) {
            super(request, route, orderId);
            this.reduction = reduction;
            response = request.response;
            outcome = reduction.response.whenComplete((event, error) -> {
                if (event != null) {
                    response.complete(event);
                } else if (error instanceof OutcomeUnknownException) {
                    response.completeExceptionally(error);
                }
            });
        }

        /** Sends the reduction, unless the replace has left the backlog. */
        void sendReduction() {
            if (!isReductionSent && !isFinished) {
                isReductionSent = true;
                reduction.sendTo(core);
            }
        }

        @Override
        protected boolean isReady() {
            return !isReductionSent || outcome.isDone();
        }

        @Override
        protected void send() {
            isFinished = true;
            if (!isReductionSent || (outcome.isDone() && !response.isDone())) {
                super.send();
            } else {
                refuse();
            }
        }

        /** The response is the reduction's if that applies. */
        @Override
        protected boolean refuse() {
            sendReduction();
            var unused = outcome.whenComplete((event, error) -> response.completeExceptionally(overloadError));
            return false;
        }
    }
}
