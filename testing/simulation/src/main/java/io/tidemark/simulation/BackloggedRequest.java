package io.tidemark.simulation;

import io.tidemark.client.flow.GrantedWindow;
import io.tidemark.client.flow.OrderBacklog;
import io.tidemark.client.flow.WaitingRequest;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.ReferenceData;

/** A simulated client's request in the client library's backlog. */
public final class BackloggedRequest extends WaitingRequest {
    private final Runnable sender;
    private final Runnable refusalHandler;

    private BackloggedRequest(Route route, long orderId, long nowNs, Runnable sender, Runnable refusalHandler) {
        super(route, orderId, nowNs);
        this.sender = sender;
        this.refusalHandler = refusalHandler;
    }

    /** Adds {@code request} to {@code backlog}, which runs either {@code sender} or {@code refusalHandler}. */
    public static void addRequest(
            OrderBacklog backlog,
            SimulatedRequest.OrderRequest request,
            ReferenceData referenceData,
            GroupLayout layout,
            long nowNs,
            Runnable sender,
            Runnable refusalHandler) {
        int member = referenceData.getAccountMember(request.account());
        int engineGroup = request instanceof SimulatedRequest.NewOrder order
                ? layout.getEngineGroup(
                        referenceData.getContract(order.contract()).engine())
                : GrantedWindow.UNKNOWN_GROUP;
        var route =
                new Route(member, request.account(), engineGroup, layout.getShardGroup(layout.getOwnerShard(member)));
        var waitingRequest = new BackloggedRequest(route, request.orderId(), nowNs, sender, refusalHandler);
        if (request instanceof SimulatedRequest.NewOrder) {
            backlog.addOrder(waitingRequest);
        } else if (request instanceof SimulatedRequest.Replace) {
            backlog.addReplace(waitingRequest);
        } else {
            backlog.addCancel(waitingRequest);
        }
    }

    @Override
    protected void send() {
        sender.run();
    }

    @Override
    protected boolean refuse() {
        refusalHandler.run();
        return true;
    }
}
