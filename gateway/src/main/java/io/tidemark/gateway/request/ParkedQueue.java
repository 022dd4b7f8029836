package io.tidemark.gateway.request;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** The undecided requests of one account, in order of arrival. A cancel finds those of its order in constant time. */
public final class ParkedQueue {
    private final Set<Request> requests = new LinkedHashSet<>();

    /** A {@code HashMap} keeps colliding keys in a tree, so chosen order ids cannot slow it. */
    private final Map<Long, Deque<Request>> requestsByOrderId = new HashMap<>();

    private final Int2IntCounterMap countsByContract = new Int2IntCounterMap(0);

    /** The log time at which the ledger last answered the first request. */
    public long progressTimeNs;

    public int getLength() {
        return requests.size();
    }

    public Request getFirst() {
        return requests.iterator().next();
    }

    public List<Request> listRequests() {
        return List.copyOf(requests);
    }

    public List<Request> listRequests(long orderId) {
        Deque<Request> orderRequests = requestsByOrderId.get(orderId);
        return orderRequests == null ? List.of() : List.copyOf(orderRequests);
    }

    public @Nullable Request findFirstRequest(long orderId) {
        Deque<Request> orderRequests = requestsByOrderId.get(orderId);
        return orderRequests == null ? null : orderRequests.peekFirst();
    }

    public boolean hasRequests(long orderId) {
        return requestsByOrderId.containsKey(orderId);
    }

    public boolean hasRequestsInContract(int contract) {
        return countsByContract.get(contract) > 0;
    }

    public void add(Request request) {
        requests.add(request);
        countsByContract.incrementAndGet(request.contract);
        requestsByOrderId
                .computeIfAbsent(request.orderId, orderId -> new ArrayDeque<>(1))
                .add(request);
    }

    public void remove(Request request) {
        countsByContract.decrementAndGet(request.contract);
        requests.remove(request);
        Deque<Request> orderRequests = requireNonNull(requestsByOrderId.get(request.orderId));
        orderRequests.remove(request);
        if (orderRequests.isEmpty()) {
            requestsByOrderId.remove(request.orderId);
        }
    }
}
