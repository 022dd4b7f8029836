package io.tidemark.audit.history;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The sent rows of one account that have no response yet, each with an attachment of the caller. */
final class UnansweredRequests<T> {
    private final Long2ObjectHashMap<List<T>> requestsByOrderId = new Long2ObjectHashMap<>();
    private final Function<T, HistoryRow> rowAccessor;

    UnansweredRequests(Function<T, HistoryRow> rowAccessor) {
        this.rowAccessor = rowAccessor;
    }

    void add(T request) {
        requestsByOrderId
                .computeIfAbsent(rowAccessor.apply(request).orderId(), (long orderId) -> new ArrayList<>(1))
                .add(request);
    }

    Stream<T> listRequests() {
        return requestsByOrderId.values().stream().flatMap(List::stream);
    }

    /** Removes and returns a request that the received row {@code response} can answer, if there is one. */
    @Nullable
    T removeAnswered(HistoryRow response) {
        List<T> requests = getRequestType(response) == null ? null : requestsByOrderId.get(response.orderId());
        int index = requests == null ? -1 : findAnsweredIndex(requests, response);
        if (requests == null || index < 0) {
            return null;
        }
        if (requests.size() == 1) {
            requestsByOrderId.remove(response.orderId());
        }
        return requests.remove(index);
    }

    /** Prefers the oldest request, but for a rejection one whose other terms it repeats too. Returns -1 if none fits. */
    private int findAnsweredIndex(List<T> requests, HistoryRow response) {
        int oldestIndex = -1;
        for (int index = 0; index < requests.size(); index++) {
            HistoryRow request = rowAccessor.apply(requests.get(index));
            if (request.type() == getRequestType(response) && hasSameTerms(request, response)) {
                if (repeatsRejectedTerms(request, response)) {
                    return index;
                }
                oldestIndex = oldestIndex < 0 ? index : oldestIndex;
            }
        }
        return oldestIndex;
    }

    private static boolean repeatsRejectedTerms(HistoryRow request, HistoryRow response) {
        return switch (response.type()) {
            case REJECTED -> isAcceptedAsSent(request, response);
            case DEPOSIT_REJECTED, WITHDRAW_REJECTED -> response.amount() == request.amount();
            default -> true;
        };
    }

    /** Requests with one id can be answered out of order: an invalid replace overtakes one that is at the engine. */
    private static boolean hasSameTerms(HistoryRow request, HistoryRow response) {
        boolean hasSameSchedule = isAbsentOrEqual(response.scheduledUs(), request.scheduledUs());
        return switch (request.type()) {
            case NEW, REPLACE ->
                hasSameSchedule
                        && (response.type() != HistoryType.ACCEPTED || isAcceptedAsSent(request, response))
                        && isAbsentOrEqual(response.quantity(), request.quantity())
                        && isAbsentOrEqual(response.price(), request.price());
            case DEPOSIT, WITHDRAW ->
                hasSameSchedule
                        && (response.reason() != Reason.NONE || isAbsentOrEqual(response.amount(), request.amount()));
            default -> hasSameSchedule;
        };
    }

    private static boolean isAcceptedAsSent(HistoryRow request, HistoryRow acceptance) {
        boolean isIoc = request.timeInForce() == TimeInForce.IOC || request.price() == HistoryRow.ABSENT;
        return acceptance.contract().equals(request.contract())
                && acceptance.side() == request.side()
                && (request.effect() == Effect.AUTO || acceptance.effect() == request.effect())
                && (acceptance.timeInForce() == TimeInForce.IOC) == isIoc;
    }

    private static boolean isAbsentOrEqual(long responseValue, long requestValue) {
        return responseValue == HistoryRow.ABSENT || responseValue == requestValue;
    }

    private static @Nullable HistoryType getRequestType(HistoryRow response) {
        return switch (response.type()) {
            case ACCEPTED, REJECTED -> HistoryType.NEW;
            case REPLACED, REPLACE_REJECTED -> HistoryType.REPLACE;
            case CANCELLED -> response.reason() == Reason.CANCEL_REQUESTED ? HistoryType.CANCEL : null;
            case CANCEL_REJECTED -> HistoryType.CANCEL;
            case DEPOSITED, DEPOSIT_REJECTED -> HistoryType.DEPOSIT;
            case WITHDRAWN, WITHDRAW_REJECTED -> HistoryType.WITHDRAW;
            default -> null;
        };
    }
}
