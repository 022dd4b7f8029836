package io.tidemark.gateway;

import io.tidemark.gateway.check.ParkedRequests;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.protocol.wire.DeskOrderDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.settings.ExchangeSettings;

/** Enters the orders that an engine requests for the desk's corrections. No overload sheds them. */
final class DeskOrderDispatcher {
    private final ExchangeSettings settings;
    private final AccountStates accounts;
    private final Contracts contracts;
    private final EngineChannels engines;
    private final ParkedRequests parkedRequests;

    DeskOrderDispatcher(
            ExchangeSettings settings,
            AccountStates accounts,
            Contracts contracts,
            EngineChannels engines,
            ParkedRequests parkedRequests) {
        this.settings = settings;
        this.accounts = accounts;
        this.contracts = contracts;
        this.engines = engines;
        this.parkedRequests = parkedRequests;
    }

    /** An addition reaches the engines before the gateways. */
    void dispatchOrder(int engineGroup, DeskOrderDecoder order) {
        AccountState account = accounts.findAccount(order.account());
        if (account == null || !contracts.isKnown(order.contract())) {
            engines.sendRefusal(
                    engineGroup, order.orderId(), account == null ? Reason.UNKNOWN_ACCOUNT : Reason.UNKNOWN_CONTRACT);
            return;
        }
        if (account.isReleased || settings.getReferenceData().isRegrouping(account.index)) {
            // Only a correction that has timed out can coincide with that.
            engines.sendRefusal(
                    engineGroup, order.orderId(), account.isReleased ? Reason.ACCOUNT_MOVED : Reason.ACCOUNT_REGROUPED);
            return;
        }
        var request = new Request();
        request.readDeskOrder(order);
        parkedRequests.decideOrPark(request, account);
    }
}
