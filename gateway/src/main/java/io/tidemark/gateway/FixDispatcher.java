package io.tidemark.gateway;

import io.tidemark.fix.FixAcceptor;
import io.tidemark.fix.state.FixAction;
import io.tidemark.gateway.cancel.CancelOnDisconnect;
import io.tidemark.gateway.cancel.MassCancels;
import io.tidemark.protocol.base.UserIds;

/** Executes the actions of the FIX acceptor between its calls, so that no account event reaches it during one. */
final class FixDispatcher {
    private final FixAcceptor acceptor;
    private final RequestDispatcher requests;
    private final MassCancels massCancels;
    private final CancelOnDisconnect cancelOnDisconnect;

    FixDispatcher(
            FixAcceptor acceptor,
            RequestDispatcher requests,
            MassCancels massCancels,
            CancelOnDisconnect cancelOnDisconnect) {
        this.acceptor = acceptor;
        this.requests = requests;
        this.massCancels = massCancels;
        this.cancelOnDisconnect = cancelOnDisconnect;
    }

    void dispatchActions() {
        for (FixAction action = acceptor.pollAction(); action != null; action = acceptor.pollAction()) {
            if (action instanceof FixAction.ApplyRequest request) {
                requests.dispatchRequest(
                        request.getClientId(), request.getRequestId(), request.userId, request.getBuffer(), 0);
            } else if (action instanceof FixAction.CancelOrders cancel) {
                acceptor.onMassCancelResult(
                        cancel.requestId(),
                        massCancels.cancelOrders(
                                cancel.clientId(),
                                cancel.requestId(),
                                cancel.userId(),
                                UserIds.getMember(cancel.userId()),
                                cancel.account(),
                                cancel.contract(),
                                cancel.side()));
            } else if (action instanceof FixAction.ConnectClient connect) {
                cancelOnDisconnect.onConnected(connect.clientId(), connect.hasOrders());
            } else {
                cancelOnDisconnect.onDisconnected(((FixAction.DisconnectClient) action).clientId());
            }
        }
    }
}
