package io.tidemark.gateway;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The undecided requests of one account, in order of arrival. A cancel finds those of its order in constant time. */
final class ParkedQueue {
    private final Set<Request> requests = new LinkedHashSet<>();

    /** A {@code HashMap} keeps colliding keys in a tree, so chosen order ids cannot slow it. */
    private final Map<Long, Deque<Request>> requestsByOrderId = new HashMap<>();

    /** The contracts of the requests that have joined the queue, including those that have left it. */
    final BitSet contracts = new BitSet();

    /** The log time at which the ledger last answered the first request. */
    long progressTimeNs;

    int getLength() {
        return requests.size();
    }

    Request getFirst() {
        return requests.iterator().next();
    }

    List<Request> listRequests() {
        return List.copyOf(requests);
    }

    List<Request> listRequests(long orderId) {
        Deque<Request> orderRequests = requestsByOrderId.get(orderId);
        return orderRequests == null ? List.of() : List.copyOf(orderRequests);
    }

    boolean hasRequests(long orderId) {
        return requestsByOrderId.containsKey(orderId);
    }

    void add(Request request) {
        requests.add(request);
        requestsByOrderId
                .computeIfAbsent(request.orderId, orderId -> new ArrayDeque<>(1))
                .add(request);
    }

    void remove(Request request) {
        requests.remove(request);
        Deque<Request> orderRequests = requireNonNull(requestsByOrderId.get(request.orderId));
        orderRequests.remove(request);
        if (orderRequests.isEmpty()) {
            requestsByOrderId.remove(request.orderId);
        }
    }
}
