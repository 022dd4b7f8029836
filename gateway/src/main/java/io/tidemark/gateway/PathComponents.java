package io.tidemark.gateway;

import io.tidemark.fix.FixAcceptor;
import io.tidemark.fix.state.GatewayLookup;
import io.tidemark.gateway.cancel.EarlyRemovals;
import io.tidemark.gateway.check.AccountLimitCheck;
import io.tidemark.gateway.check.Admission;
import io.tidemark.gateway.check.DeskOrderCheck;
import io.tidemark.gateway.check.LoadShedder;
import io.tidemark.gateway.check.NewOrderCheck;
import io.tidemark.gateway.check.OrderFunding;
import io.tidemark.gateway.check.ParkedRequests;
import io.tidemark.gateway.check.ProtectionCheck;
import io.tidemark.gateway.check.RateLimits;
import io.tidemark.gateway.check.ReplaceCheck;
import io.tidemark.gateway.check.RequestValidator;
import io.tidemark.gateway.check.UnfundedCloses;
import io.tidemark.gateway.lifecycle.EventWriter;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.lifecycle.PositionExpiries;
import io.tidemark.gateway.order.RetractedOrders;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.warning.GatewayWarnings;
import io.tidemark.protocol.user.UserStore;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.warning.WarningAudience;
import io.tidemark.reference.warning.WarningBoard;
import org.jspecify.annotations.Nullable;

/** The components that take an order from its request to its last event. */
final class PathComponents {
    final FixAcceptor fixAcceptor;
    final EventWriter events;
    final OrderLifecycle lifecycle;
    final ParkedRequests parkedRequests;
    final LoadShedder shedder;
    final RateLimits rateLimits;
    final ProtectionCheck protections;
    final AccountLimitCheck limits;
    final RetractedOrders retractedOrders;
    final EarlyRemovals earlyRemovals;
    final PositionExpiries expiredPositions;

    PathComponents(int index, CoreComponents core, CloseComponents closes, GatewayListener listener) {
        fixAcceptor = new FixAcceptor(
                index,
                new FixLookup(core.settings, core.accounts, core.orders, core.warnings),
                listener::getFixConnection);
        core.warnings.setListener(fixAcceptor::onWarning);
        events = new EventWriter(
                core.clock, core.contracts, core.counters, listener, fixAcceptor, core.warnings.deniedUses);
        lifecycle = new OrderLifecycle(
                core.accounts,
                core.contracts,
                core.positions,
                core.orders,
                core.pendingRequests,
                core.holder,
                closes.reserves,
                closes.exemptCloses,
                core.engines,
                events);
        var validator =
                new RequestValidator(core.contracts, core.positions, core.orders, core.pendingRequests, core.holder);
        var unfundedCloses = new UnfundedCloses(core.clock, closes.reserves.getExits(), core.proofs, core.credit);
        var funding = new OrderFunding(core.contracts, core.proofs, core.credit, closes.reserves, unfundedCloses);
        var deskOrders = new DeskOrderCheck(
                core.contracts, core.positions, core.orders, core.credit, funding, core.engines, lifecycle);
        limits = new AccountLimitCheck(core.contracts, core.usage, core.closeRises, closes.reserves);
        protections = new ProtectionCheck(core.settings.getProtections(), core.contracts);
        var newOrders = new NewOrderCheck(
                validator,
                core.contracts,
                core.engines,
                core.credit,
                protections,
                limits,
                funding,
                lifecycle,
                deskOrders);
        var replaces = new ReplaceCheck(
                validator,
                core.contracts,
                core.orders,
                core.engines,
                core.credit,
                protections,
                limits,
                funding,
                lifecycle);
        var admission = new Admission(
                newOrders, replaces, core.orders, core.pendingRequests, core.credit, core.engines, lifecycle, events);
        parkedRequests = new ParkedRequests(core.clock, validator, admission, core.credit, core.orders);
        shedder = new LoadShedder(core.clock, index, core.layout, core.contracts, validator, admission);
        rateLimits = new RateLimits(core.clock, core.accounts, validator, admission);
        retractedOrders = new RetractedOrders();
        earlyRemovals = new EarlyRemovals(core.orders, lifecycle);
        expiredPositions = new PositionExpiries(
                core.settings, core.accounts, core.positions, core.orders, closes.reserves, events);
    }

    private record FixLookup(
            ExchangeSettings settings, AccountStates accounts, OrderTable orders, GatewayWarnings warnings)
            implements GatewayLookup {
        @Override
        public boolean takesOrders(int account) {
            AccountState state = accounts.findAccount(account);
            return state != null && !state.isReleased;
        }

        @Override
        public WarningBoard getWarnings() {
            return warnings.board;
        }

        @Override
        public WarningAudience getAudience() {
            return warnings.audience;
        }

        @Override
        public ReferenceData getReferenceData() {
            return settings.getReferenceData();
        }

        @Override
        public UserStore getUsers() {
            return settings.getUsers();
        }

        @Override
        public @Nullable OrderState findOrder(int account, long orderId) {
            return orders.findOrder(account, orderId);
        }
    }
}
