package io.tidemark.gateway;

import static io.tidemark.protocol.request.RequestFields.hasValidEnums;

import io.tidemark.gateway.cancel.Cancellations;
import io.tidemark.gateway.cancel.MassCancels;
import io.tidemark.gateway.check.LoadShedder;
import io.tidemark.gateway.check.ParkedRequests;
import io.tidemark.gateway.check.RateLimits;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.gateway.order.RetractedOrders;
import io.tidemark.gateway.prefetch.Prefetcher;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.request.RequestDeduplicator;
import io.tidemark.protocol.user.AccountSet;
import io.tidemark.protocol.wire.CancelOrderDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MassCancelDecoder;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReplaceOrderDecoder;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.reference.settings.ExchangeSettings;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Decodes the requests of clients and passes each on once, however often it is sent. */
final class RequestDispatcher {
    private final ExchangeSettings settings;
    private final AccountStates accounts;
    private final OrderTable orders;
    private final LoadShedder shedder;
    private final RateLimits rateLimits;
    private final ParkedRequests parkedRequests;
    private final Cancellations cancellations;
    private final MassCancels massCancels;
    private final GatewayListener listener;
    private final RequestDeduplicator deduplicator;
    private final Prefetcher prefetcher;
    private final RequestDeduplicator.RequestHandler batchHandler = this::dispatchFromBatch;
    private final RetractedOrders retractedOrders;
    private final RequestBatchDecoder batch = new RequestBatchDecoder();
    private final NewOrderDecoder newOrder = new NewOrderDecoder();
    private final CancelOrderDecoder cancel = new CancelOrderDecoder();
    private final ReplaceOrderDecoder replace = new ReplaceOrderDecoder();
    private final MassCancelDecoder massCancel = new MassCancelDecoder();

    /** Reused until it is parked. */
    private Request request = new Request();

    private long batchClientId;
    private int batchUserId;

    /** The accounts to which the sender of the current batch is limited, or null. Its requests may have waited since its leader's check. */
    private @Nullable AccountSet senderAccounts;

    RequestDispatcher(
            CoreComponents core,
            PathComponents path,
            CancelComponents cancels,
            Prefetcher prefetcher,
            GatewayListener listener) {
        deduplicator = core.deduplicator;
        settings = core.settings;
        accounts = core.accounts;
        orders = core.orders;
        shedder = path.shedder;
        rateLimits = path.rateLimits;
        parkedRequests = path.parkedRequests;
        retractedOrders = path.retractedOrders;
        cancellations = cancels.cancellations;
        massCancels = cancels.massCancels;
        this.prefetcher = prefetcher;
        this.listener = listener;
    }

    void dispatchBatch(DirectBuffer buffer, int offset, int length) {
        batchClientId = Messages.wrapDecoder(batch, buffer, offset).clientId();
        batchUserId = batch.member();
        senderAccounts = settings.getUsers().findAccounts(batchUserId);
        deduplicator.applyBatch(buffer, offset, length, batchHandler);
        senderAccounts = null;
    }

    void dispatchRequest(long clientId, long requestId, int userId, DirectBuffer buffer, int offset) {
        request.userNumber = UserIds.getNumber(userId);
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case NewOrderDecoder.TEMPLATE_ID -> {
                if (hasValidEnums(Messages.wrapDecoder(newOrder, buffer, offset))) {
                    request.readNewOrder(newOrder);
                    submitRequest(clientId, requestId, newOrder.account());
                } else {
                    reportResult(clientId, requestId, Reason.INVALID_FIELD);
                }
            }
            case ReplaceOrderDecoder.TEMPLATE_ID -> {
                request.readReplace(Messages.wrapDecoder(replace, buffer, offset));
                if (replace.reduceOnlyRaw() == Flag.TRUE.value() && !isReduction(replace.account())) {
                    reportResult(clientId, requestId, Reason.INVALID_QUANTITY);
                } else {
                    submitRequest(clientId, requestId, replace.account());
                }
            }
            case CancelOrderDecoder.TEMPLATE_ID -> {
                AccountState account = resolveAccount(
                        Messages.wrapDecoder(cancel, buffer, offset).account(), clientId, requestId);
                if (account != null
                        && account.isReleased
                        && orders.findOrder(account.index, cancel.orderId()) == null) {
                    reportResult(clientId, requestId, Reason.ACCOUNT_MOVED);
                } else if (account != null) {
                    cancellations.cancelOrder(account, cancel.orderId(), requestId, UserIds.getNumber(userId));
                }
            }
            case MassCancelDecoder.TEMPLATE_ID -> {
                if (Messages.wrapDecoder(massCancel, buffer, offset).member() != SessionProtocol.SKIPPED_OWNER) {
                    Reason reason = massCancels.cancelOrders(
                            clientId,
                            requestId,
                            userId,
                            massCancel.member(),
                            massCancel.account(),
                            massCancel.contract(),
                            massCancel.side());
                    if (reason != null) {
                        reportResult(clientId, requestId, reason);
                    }
                } else {
                    reportResult(
                            clientId,
                            requestId,
                            hasValidEnums(massCancel) ? Reason.UNKNOWN_MEMBER : Reason.INVALID_FIELD);
                }
            }
            default -> throw Invariant.createViolation("a gateway cannot handle request template " + templateId);
        }
    }

    /** The request for an unknown account is left to {@link #resolveAccount}. A parked replace of the order may change its terms. */
    private boolean isReduction(int accountIndex) {
        AccountState account = findAccount(accountIndex);
        return account == null
                || (shedder.isReduction(request, account)
                        && (account.queue == null || !account.queue.hasRequests(request.orderId)));
    }

    private void reportResult(long clientId, long requestId, Reason reason) {
        deduplicator.recordResult(clientId, requestId, reason);
        listener.onRequestResult(clientId, requestId, reason);
    }

    private void dispatchFromBatch(long requestId, DirectBuffer buffer, int offset) {
        prefetcher.beforeInput();
        dispatchRequest(batchClientId, requestId, batchUserId, buffer, offset);
    }

    private void submitRequest(long clientId, long requestId, int accountIndex) {
        AccountState account = resolveAccount(accountIndex, clientId, requestId);
        request.clientId = clientId;
        request.requestId = requestId;
        if (account != null && !request.isReplace && retractedOrders.checkOrder(account, clientId, requestId)) {
            // The result of the mass cancel that replaces the order in the client's retransmissions.
            reportResult(clientId, requestId, Reason.UNKNOWN_CONTRACT);
        } else if (account != null
                && account.isReleased
                && (!request.isReplace || orders.findOrder(accountIndex, request.orderId) == null)) {
            reportResult(clientId, requestId, Reason.ACCOUNT_MOVED);
        } else if (account != null
                && !shedder.tryShedRequest(request, account)
                && !rateLimits.tryRejectRequest(request, account)
                && !parkedRequests.decideOrPark(request, account)) {
            request = new Request();
        }
    }

    /** An account that the sender lacks counts as unknown. */
    private @Nullable AccountState findAccount(int accountIndex) {
        AccountState account = accounts.findAccount(accountIndex);
        return account == null || senderAccounts == null || senderAccounts.containsAccount(accountIndex)
                ? account
                : null;
    }

    /** Returns the account, or null after answering the request. */
    private @Nullable AccountState resolveAccount(int accountIndex, long clientId, long requestId) {
        AccountState account = findAccount(accountIndex);
        if (account == null) {
            reportResult(clientId, requestId, Reason.UNKNOWN_ACCOUNT);
        }
        return account;
    }
}
