package io.tidemark.model.escrow;

import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.model.check.Property;
import io.tidemark.model.escrow.Environment.FencePhase;
import io.tidemark.model.escrow.HolderAdapter.Abandon;
import io.tidemark.model.escrow.HolderAdapter.AdvanceEpoch;
import io.tidemark.model.escrow.HolderAdapter.Claim;
import io.tidemark.model.escrow.HolderAdapter.ExpireDenial;
import io.tidemark.model.escrow.HolderAdapter.Input;
import io.tidemark.model.escrow.HolderAdapter.Receive;
import io.tidemark.model.escrow.HolderAdapter.Release;
import io.tidemark.model.escrow.HolderAdapter.Reserve;
import io.tidemark.model.escrow.HolderAdapter.State;
import io.tidemark.model.escrow.HolderAdapter.Step;
import io.tidemark.model.escrow.HolderAdapter.Unreserve;
import io.tidemark.model.escrow.LenderAdapter.ChangeTargets;
import io.tidemark.model.escrow.LenderAdapter.Settle;
import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Channel;
import io.tidemark.model.search.Model;
import io.tidemark.model.search.Variable;
import io.tidemark.protocol.wire.AllocationDecoder;
import java.util.ArrayList;
import java.util.List;

/** A gateway or an engine, reduced to its orders' calls to the production holder. */
final class HolderModel {
    private static final int MAX_LIVE_ORDERS = 2;
    private static final int NO_RECALL_REQUIRED = -1;

    final Channel<WireMessage> toLedger;
    final Channel<WireMessage> fromLedger;
    private final Environment environment;
    private final int group;
    private final String name;
    private final HolderAdapter adapter;
    private final Cell<State> state;
    private final List<Cell<Order>> orders = new ArrayList<>();
    private final Variable heldLots;
    private final Variable reservedLots;

    /** For each epoch that had credit when a withdrawal began, how many earlier messages it has yet to receive. */
    private final List<Variable> messagesBeforeRecall;

    private record Order(int amount, int epoch, boolean isParked) {
        static final Order NONE = new Order(0, 0, false);
    }

    HolderModel(Environment environment, int group) {
        this.environment = environment;
        this.group = group;
        Model model = environment.model;
        name = Setup.LAYOUT.getGroupName(group);
        adapter = new HolderAdapter(environment.setup, group, 2 * environment.configuration.capacity());
        state = model.createCell(adapter.createInitialState());
        toLedger = model.createChannel();
        fromLedger = model.createChannel();
        heldLots = model.createVariable(group == 0 ? Setup.CARRIED_LOTS : 0);
        messagesBeforeRecall =
                List.of(model.createVariable(NO_RECALL_REQUIRED), model.createVariable(NO_RECALL_REQUIRED));
        for (int claimId = 0; claimId < MAX_LIVE_ORDERS; claimId++) {
            addOrder(claimId);
        }
        environment.addEvent(
                EscrowEvent.CLOSE,
                name + " closes a lot",
                () -> heldLots.get() > 0 && isLive(getState().epoch()),
                this::closeLot);
        reservedLots = model.createVariable(0);
        if (group >= Setup.LAYOUT.gatewayCount()) {
            environment.configuration.amounts().forEach(this::addReservation);
        }
        model.addAction(name + " releases its reservations", () -> getReservedLots() > 0, () -> {
            applyInput(new Unreserve(getReservedLots()));
            reservedLots.set(0);
        });
        model.addReceiver(name, fromLedger, this::onMessage);
        model.addAction(name + " enters epoch 1", this::isUnawareOfFence, () -> applyInput(new AdvanceEpoch(1)));
    }

    private void addOrder(int claimId) {
        Cell<Order> order = environment.model.createCell(Order.NONE);
        orders.add(order);
        environment.addEvent(
                EscrowEvent.CANCEL,
                name + " cancels order " + claimId,
                () -> order.get().amount > 0,
                () -> cancelOrder(claimId));
        environment.addEvent(
                EscrowEvent.FILL,
                name + " fills order " + claimId,
                () -> getFrozen(order.get()) > 0,
                () -> fillOrder(order));
    }

    private void addReservation(int lots) {
        environment.addEvent(
                EscrowEvent.RESERVE,
                name + " reserves " + lots,
                () -> lots <= getIdle() && !getState().isAwaitingCredit(),
                () -> {
                    reservedLots.add(lots);
                    applyInput(new Reserve(lots));
                });
    }

    int getReservedLots() {
        return reservedLots.get();
    }

    State getState() {
        return state.get();
    }

    int getUnreportedLots() {
        return environment.getUnreportedLots(group);
    }

    int getHeldLots() {
        return heldLots.get();
    }

    /** Returns the idle credit that an order could still spend. */
    long getIdle() {
        return isLive(getState().epoch()) ? getState().idle() : 0;
    }

    long getFrozen() {
        long frozen = getReservedLots();
        for (Cell<Order> order : orders) {
            frozen += getFrozen(order.get());
        }
        return frozen;
    }

    private int getFrozen(Order order) {
        return !order.isParked && isLive(order.epoch) ? order.amount : 0;
    }

    boolean hasParkedOrder() {
        return orders.stream().anyMatch(order -> order.get().isParked);
    }

    boolean isUnawareOfFence() {
        return group == Environment.FENCED_GATEWAY
                && environment.fencePhase.get() != FencePhase.NONE
                && getState().epoch() == 0;
    }

    /** Returns the id for the next claim, or -1 if the holder has its maximum of live orders. */
    int findFreeClaimId() {
        for (int claimId = 0; claimId < orders.size(); claimId++) {
            if (orders.get(claimId).get().amount == 0) {
                return claimId;
            }
        }
        return -1;
    }

    void claimCredit(int amount) {
        int claimId = findFreeClaimId();
        orders.get(claimId).set(new Order(amount, getState().epoch(), true));
        applyInput(new Claim(claimId, amount));
    }

    /** Notes which epochs have credit, idle, frozen or on its way, at the start of a withdrawal. */
    void requireRecall() {
        int currentEpoch = getState().epoch();
        if (getIdle() > 0) {
            messagesBeforeRecall.get(currentEpoch).set(fromLedger.size());
        }
        for (Cell<Order> order : orders) {
            if (getFrozen(order.get()) > 0) {
                messagesBeforeRecall.get(order.get().epoch).set(fromLedger.size());
            }
        }
        for (WireMessage message : fromLedger.getMessages()) {
            if (message.createDecoder() instanceof AllocationDecoder grant && grant.amount() > 0) {
                messagesBeforeRecall.get(grant.epoch()).set(fromLedger.size());
            }
        }
    }

    /** Returns whether each epoch noted by {@link #requireRecall} has since emptied its slice or been reclaimed. */
    boolean isRecalled() {
        for (int epoch = 0; epoch < messagesBeforeRecall.size(); epoch++) {
            if (messagesBeforeRecall.get(epoch).get() != NO_RECALL_REQUIRED && isLive(epoch)) {
                return false;
            }
        }
        return true;
    }

    private boolean isLive(int epoch) {
        return !environment.isReclaimed(group, epoch);
    }

    private void onMessage(WireMessage message) {
        applyInput(new Receive(message));
        Variable earlierMessages = messagesBeforeRecall.get(getState().epoch());
        if (earlierMessages.get() == 0 && getState().idle() == 0) {
            earlierMessages.set(NO_RECALL_REQUIRED);
        }
        messagesBeforeRecall.forEach(Variable::decrementIfPositive);
    }

    private void cancelOrder(int claimId) {
        Order order = orders.get(claimId).get();
        orders.get(claimId).set(Order.NONE);
        applyInput(order.isParked ? new Abandon(claimId) : new Release(order.amount, order.epoch));
    }

    private void fillOrder(Cell<Order> order) {
        heldLots.add(order.get().amount);
        environment.openingFills.send(new Settle(group, order.get().epoch, order.get().amount));
        order.set(Order.NONE);
    }

    private void closeLot() {
        heldLots.add(-1);
        int epoch = getState().epoch();
        boolean isFunds = environment.setup.isFunds();
        Channel<LenderAdapter.Input> fills =
                heldLots.get() < getUnreportedLots() ? environment.openingFills : environment.closingFills;
        fills.send(isFunds ? new ChangeTargets(0, -1) : new Settle(group, epoch, -1));
        applyInput(isFunds ? new ExpireDenial() : new Release(1, epoch));
    }

    private void applyInput(Input input) {
        Step step = adapter.getStep(getState(), input);
        state.set(step.state());
        step.messages().forEach(message -> environment.sendMessage(toLedger, message));
        step.resultsByClaimId().forEach((claimId, result) -> onClaimResult(orders.get(claimId.intValue()), result));
    }

    private void onClaimResult(Cell<Order> order, ClaimResult result) {
        if (result == ClaimResult.GRANTED) {
            order.set(new Order(order.get().amount, order.get().epoch, false));
        } else if (result != ClaimResult.PENDING) {
            order.set(Order.NONE);
            environment.checkStep(Property.NO_FALSE_REJECT, !environment.isGrantRequired.get());
        }
    }
}
