package io.tidemark.client.flow;

import io.tidemark.client.flow.WaitingRequest.OrderKey;
import io.tidemark.protocol.flow.StallTimer;
import io.tidemark.protocol.flow.WaitLimit;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The new orders and replaces that wait for one gateway's window. They have no request id yet, so a cancel can pass them, and a refusal
 * costs the cluster nothing. Each member's requests keep their order, and the members of a connection take turns.
 */
public final class OrderBacklog {
    private enum Decision {
        WAIT,
        SEND,
        REFUSE,
        FOLLOW_REFUSED_ORDER
    }

    private static final class MemberQueue {
        final Queue<WaitingRequest> requests = new ArrayDeque<>();
        final WaitLimit waitLimit = new WaitLimit();
        final CatchUpPacer pacer = new CatchUpPacer();
        long lastSubmitTimeNs;
    }

    private final GrantedWindow window;
    private final int burstCount;
    private final long timeoutNs;
    private final Int2ObjectHashMap<MemberQueue> queuesByMember = new Int2ObjectHashMap<>();

    /** The queues that are not empty, in the order of their turns. */
    private final Queue<MemberQueue> turns = new ArrayDeque<>();

    // The latest waiting request of each kind with a key.
    private final Map<OrderKey, WaitingRequest> waitingOrders = new HashMap<>();
    private final Map<OrderKey, WaitingRequest> waitingReplaces = new HashMap<>();

    private final StallTimer stallTimer = new StallTimer();
    private long observedEndRequestId;
    private int requestCount;
    private boolean exceedsBurst;
    private boolean isPaced;

    /**
     * @param burstCount a backlog that stays below this many requests starts no overload of the gateway, however slow that is
     * @param timeoutNs a request that has waited this long is refused in any case
     */
    public OrderBacklog(GrantedWindow window, int burstCount, long timeoutNs) {
        this.window = window;
        this.burstCount = burstCount;
        this.timeoutNs = timeoutNs;
    }

    /** Returns the number of waiting requests, with the cancels that follow their orders. */
    public int getRequestCount() {
        return requestCount;
    }

    /** Returns whether the latest {@link #poll} has left a request that only waits for its time, so that the next should follow soon. */
    public boolean isPaced() {
        return isPaced;
    }

    /** Returns whether a new order or a replace may be sent at once, instead of being added. */
    public boolean canSend(int engineGroup, int shardGroup) {
        return requestCount == 0 && window.hasRoom() && window.areGroupsOpen(engineGroup, shardGroup);
    }

    /** Returns whether a reduction of the order may pass the backlog: it passes no earlier request of that order. */
    public boolean canPass(int account, long orderId) {
        var key = new OrderKey(account, orderId);
        return !waitingOrders.containsKey(key) && !waitingReplaces.containsKey(key);
    }

    public void addOrder(WaitingRequest order) {
        waitingOrders.put(order.key, order);
        addRequest(order);
    }

    public void addReplace(WaitingRequest replace) {
        replace.isReplace = true;
        replace.order = waitingOrders.get(replace.key);
        waitingReplaces.put(replace.key, replace);
        addRequest(replace);
    }

    /** Sends {@code cancel} at once, or directly behind its order if that waits. */
    public void addCancel(WaitingRequest cancel) {
        WaitingRequest order = waitingOrders.get(cancel.key);
        if (order == null) {
            cancel.send();
        } else {
            order.addCancel(cancel);
            requestCount++;
        }
    }

    /** Sends what the window permits and refuses what has waited too long, while {@code canContinue} returns true. */
    public void poll(long nowNs, BooleanSupplier canContinue) {
        if (window.getEndRequestId() != observedEndRequestId) {
            observedEndRequestId = window.getEndRequestId();
            stallTimer.stopTimer(nowNs);
        }
        isPaced = false;
        exceedsBurst |= requestCount >= burstCount;
        for (int idleCount = 0; idleCount < turns.size() && canContinue.getAsBoolean(); ) {
            MemberQueue queue = turns.remove();
            idleCount = takeTurn(queue, nowNs, canContinue) ? 0 : idleCount + 1;
            if (!queue.requests.isEmpty()) {
                turns.add(queue);
            }
        }
        if (requestCount == 0) {
            stallTimer.clearStalls();
            exceedsBurst = false;
        } else if (!window.hasRoom()) {
            stallTimer.startTimer(nowNs);
        }
    }

    /** Sends the requests of the selected accounts, whatever the window permits. */
    public void sendRequests(IntPredicate isAccountSelected) {
        for (MemberQueue queue : turns) {
            for (int count = queue.requests.size(); count > 0; count--) {
                WaitingRequest request = queue.requests.remove();
                if (isAccountSelected.test(request.route.account())) {
                    request.send();
                    finishRequest(request);
                } else {
                    queue.requests.add(request);
                }
            }
        }
        turns.removeIf(queue -> queue.requests.isEmpty());
    }

    private void addRequest(WaitingRequest request) {
        MemberQueue queue = queuesByMember.computeIfAbsent(request.route.member(), member -> new MemberQueue());
        if (queue.requests.isEmpty()) {
            turns.add(queue);
            queue.pacer.recordBlock(/* waitNs= */ 0, request.submitTimeNs);
        }
        queue.requests.add(request);
        queue.lastSubmitTimeNs = request.submitTimeNs;
        requestCount++;
    }

    /** Refuses the expired requests up to the first that can be sent, and returns whether it has sent one. */
    private boolean takeTurn(MemberQueue queue, long nowNs, BooleanSupplier canContinue) {
        Decision decision;
        do {
            WaitingRequest request = queue.requests.element();
            decision = decideRequest(queue, request, nowNs);
            switch (decision) {
                case WAIT -> {
                    return false;
                }
                case SEND -> request.send();
                case REFUSE -> request.isRefused = request.refuse();
                case FOLLOW_REFUSED_ORDER -> request.onOrderRefused();
            }
            finishRequest(queue.requests.remove());
        } while (decision != Decision.SEND && !queue.requests.isEmpty() && canContinue.getAsBoolean());
        return decision == Decision.SEND;
    }

    private Decision decideRequest(MemberQueue queue, WaitingRequest request, long nowNs) {
        if (request.order != null && request.order.isRefused) {
            return Decision.FOLLOW_REFUSED_ORDER;
        }
        long waitNs = nowNs - request.submitTimeNs;
        if (!request.isReady() || !window.areGroupsOpen(request.route.engineGroup(), request.route.shardGroup())) {
            if (!checkExpiry(queue, request, /* needsClosedGroup= */ true, nowNs)) {
                queue.pacer.recordBlock(waitNs, nowNs);
                return Decision.WAIT;
            }
            // Otherwise only the gateway can tell whether the request needs a closed group.
            if (request.route.engineGroup() != GrantedWindow.UNKNOWN_GROUP) {
                return Decision.REFUSE;
            }
        }
        if (window.hasRoom()) {
            boolean isDue = queue.pacer.isDue(waitNs, nowNs);
            isPaced |= !isDue;
            return isDue ? Decision.SEND : Decision.WAIT;
        }
        queue.pacer.recordBlock(waitNs, nowNs);
        return checkExpiry(queue, request, /* needsClosedGroup= */ false, nowNs) ? Decision.REFUSE : Decision.WAIT;
    }

    /** The wait counts until the member's latest request, so that a single burst has none. */
    private boolean checkExpiry(MemberQueue queue, WaitingRequest first, boolean needsClosedGroup, long nowNs) {
        long excessWaitNs = queue.lastSubmitTimeNs - first.submitTimeNs - stallTimer.getLongestStallNs(nowNs);
        long waitNs = nowNs - first.submitTimeNs;
        boolean isExpired = needsClosedGroup
                ? queue.waitLimit.checkClosedGroup(excessWaitNs, nowNs)
                : queue.waitLimit.checkFullWindow(waitNs, exceedsBurst ? excessWaitNs : 0, nowNs);
        return isExpired || waitNs >= timeoutNs;
    }

    private void finishRequest(WaitingRequest request) {
        (request.isReplace ? waitingReplaces : waitingOrders).remove(request.key, request);
        List<WaitingRequest> cancels = request.cancels == null ? List.of() : request.cancels;
        requestCount -= 1 + cancels.size();
        cancels.forEach(request.isRefused ? WaitingRequest::onOrderRefused : WaitingRequest::send);
    }
}
