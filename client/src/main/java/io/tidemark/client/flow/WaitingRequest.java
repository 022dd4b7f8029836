package io.tidemark.client.flow;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An order request in an {@link OrderBacklog}, which calls either {@link #send} or {@link #refuse}, once. */
public abstract class WaitingRequest {
    /** Where a request goes. {@code engineGroup} may be {@link GrantedWindow#UNKNOWN_GROUP}. */
    public record Route(int member, int account, int engineGroup, int shardGroup) {}

    record OrderKey(int account, long orderId) {}

    final Route route;
    final OrderKey key;
    final long submitTimeNs;

    /** Of a new order: the cancels that follow it directly. */
    @Nullable
    List<WaitingRequest> cancels;

    /** Of a replace: its order, if that was waiting too. */
    @Nullable
    WaitingRequest order;

    boolean isReplace;
    boolean isRefused;

    protected WaitingRequest(Route route, long orderId, long submitTimeNs) {
        this.route = route;
        this.submitTimeNs = submitTimeNs;
        key = new OrderKey(route.account(), orderId);
    }

    /** Gives the request its id. */
    protected abstract void send();

    /** Ends the wait of a request that the window does not permit. Returns false if it has sent the request all the same. */
    protected abstract boolean refuse();

    /** Ends the wait of a replace or a cancel whose order has been refused. */
    protected void onOrderRefused() {
        send();
    }

    /** Returns false while the request waits for something besides the window. At the wait's limit it leaves the backlog regardless. */
    protected boolean isReady() {
        return true;
    }

    void addCancel(WaitingRequest cancel) {
        cancels = cancels == null ? new ArrayList<>(1) : cancels;
        cancels.add(cancel);
    }
}
