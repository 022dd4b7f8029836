package io.tidemark.model.move;

import io.tidemark.model.check.Check;
import io.tidemark.model.check.Property;
import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Channel;
import io.tidemark.model.search.Model;
import io.tidemark.model.search.Variable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One account that moves from gateway 0 to gateway 1 and back, while it trades on one engine. Shard 0 decides, and another shard has the
 * positions. Gateway 0 can be fenced at any time, and returns at any later time.
 */
public final class MoveModel {
    static final int SEQUENCE_AFTER_LOSS = 100;

    private static final int MOVE_COUNT = 2;

    private enum Step {
        IDLE,
        PREPARATION,
        ORDERS,
        FILLS,
        SHARD
    }

    private final Model model = new Model();
    private final Predicate<MoveRule> hasRule;
    private final List<GatewayModel> gateways;

    private final Channel<Message> authorityToEngine = model.createChannel();
    private final Channel<Message> authorityToShard = model.createChannel();
    private final Channel<Message> engineToShard = model.createChannel();
    private final Channel<Message> shardToAuthority = model.createChannel();

    // Shard 0.
    private final Cell<Step> step = model.createCell(Step.IDLE);
    private final Variable moveNumber = model.createVariable(0);
    private final Cell<Optional<Message>> handover = model.createCell(Optional.empty());
    private final Variable isLost = model.createVariable(0);

    // The member's shard.
    private final Variable shardGateway = model.createVariable(0);
    private final Variable reportedPosition = model.createVariable(0);
    private final Variable confirmedPosition = model.createVariable(0);

    // The engine.
    private final Cell<List<Message>> restingOrders = model.createCell(List.of());
    private final Cell<List<Integer>> tradedIds = model.createCell(List.of());
    private final Variable lastOrderId = model.createVariable(0);
    private final Variable isFenced = model.createVariable(0);

    // The client.
    private final Variable nextSequence = model.createVariable(1);
    private final Variable departureBits = model.createVariable(0);
    private final Variable hasSequenceError = model.createVariable(0);

    private MoveModel(@Nullable MoveRule removedRule, int orderCount) {
        hasRule = rule -> rule != removedRule;
        Variable remainingOrderCount = model.createVariable(orderCount);
        gateways = List.of(
                new GatewayModel(model, 0, hasRule, remainingOrderCount),
                new GatewayModel(model, 1, hasRule, remainingOrderCount));
        addAuthority();
        addEngine();
        model.addReceiver("the shard", authorityToShard, this::onShardMessage);
        model.addReceiver("the shard", engineToShard, this::onShardMessage);
        for (GatewayModel gateway : gateways) {
            model.addReceiver("the shard", gateway.toShard, this::onShardMessage);
            model.addReceiver("shard 0", gateway.toAuthority, this::onAuthorityMessage);
            model.addAction(
                    "the client reads gateway " + gateways.indexOf(gateway),
                    () -> canReadEvent(gateway),
                    () -> readEvent(gateway));
        }
        model.addAssertion(
                Property.POSITION_MOVES_WHOLE, () -> gateways.stream().allMatch(this::hasWholePosition));
        model.addAssertion(
                Property.ORDER_ID_TRADES_ONCE,
                () -> Set.copyOf(tradedIds.get()).size() == tradedIds.get().size());
        model.addAssertion(
                Property.CONFIRMED_POSITION_IS_CURRENT,
                () -> !model.areChannelsEmpty()
                        || isLost.get() == 1
                        || confirmedPosition.get() == tradedIds.get().size());
        model.addAssertion(Property.EVENTS_IN_ORDER, () -> hasSequenceError.get() == 0);
        model.addAssertion(
                Property.PROGRESS, () -> !model.areChannelsEmpty() || step.get() == Step.IDLE || canSkipSource());
    }

    public static List<Check> createChecks() {
        Stream<Check> correctChecks = Stream.of(
                new Check("move/2-orders", /* isQuick= */ true, () -> new MoveModel(null, 2).model, null),
                new Check("move/4-orders", /* isQuick= */ false, () -> new MoveModel(null, 4).model, null));
        return Stream.concat(
                        correctChecks,
                        Stream.of(MoveRule.values())
                                .map(rule -> new Check(
                                        Check.formatName("move/without-", rule),
                                        /* isQuick= */ true,
                                        () -> new MoveModel(rule, 2).model,
                                        rule.violatedProperty)))
                .toList();
    }

    private void addAuthority() {
        model.addAction(
                "the operator moves the account",
                () -> step.get() == Step.IDLE && moveNumber.get() < MOVE_COUNT,
                () -> {
                    moveNumber.add(1);
                    step.set(Step.PREPARATION);
                    if (hasRule.test(MoveRule.RELEASE_AT_TARGET)) {
                        requestRelease(getTarget());
                    } else {
                        blockSource();
                    }
                });
        model.addAction("shard 0 does without the lost source", this::canSkipSource, this::sendProbe);
        model.addReceiver("shard 0", shardToAuthority, this::onAuthorityMessage);
        model.addAction(
                "gateway 0 learns of its fence",
                () -> isFenced.get() == 1 && gateways.get(0).epoch.get() == 0,
                () -> gateways.get(0).startEpoch());
        model.addAction(
                "shard 0 grants gateway 0 a lease",
                () -> isLost.get() == 1 && gateways.get(0).epoch.get() == 1,
                () -> {
                    isLost.set(0);
                    gateways.get(0).fromAuthority.send(Message.create(Message.Type.LEASE));
                });
    }

    private boolean canSkipSource() {
        return step.get() == Step.ORDERS && getTarget() == 1 && isLost.get() == 1;
    }

    private void onAuthorityMessage(Message message) {
        boolean isCurrent = message.gateway() == moveNumber.get();
        switch (message.type()) {
            case READY -> {
                if (isCurrent && step.get() == Step.PREPARATION) {
                    blockSource();
                }
            }
            case RELEASED -> {
                if (isCurrent && (step.get() == Step.ORDERS || step.get() == Step.FILLS)) {
                    handover.set(Optional.of(message));
                }
                if (isCurrent && step.get() == Step.ORDERS) {
                    sendProbe();
                }
            }
            case PROBE -> switchAtShard(message.orderId());
            case POSITION -> {
                gateways.get(getTarget()).fromAuthority.send(message);
                Message state = handover.get().orElseThrow();
                var change = new Message(Message.Type.SWITCH, getTarget(), state.value(), state.orderId());
                gateways.forEach(gateway -> gateway.fromAuthority.send(change));
                handover.set(Optional.empty());
                step.set(Step.IDLE);
            }
            default -> throw new IllegalArgumentException("shard 0 receives " + message);
        }
    }

    private void blockSource() {
        step.set(Step.ORDERS);
        if (!canSkipSource() || hasRule.test(MoveRule.BLOCK_LOST_SOURCE)) {
            requestRelease(1 - getTarget());
        }
    }

    private void requestRelease(int gateway) {
        gateways.get(gateway).fromAuthority.send(new Message(Message.Type.RELEASE, moveNumber.get(), 0, 0));
    }

    private void sendProbe() {
        step.set(Step.FILLS);
        if (hasRule.test(MoveRule.PROBE_FOR_FILLS)) {
            authorityToEngine.send(Message.create(Message.Type.PROBE));
        } else {
            switchAtShard(lastOrderId.get());
        }
    }

    private void switchAtShard(int engineOrderId) {
        if (handover.get().isEmpty()) {
            int orderId = hasRule.test(MoveRule.ASK_ENGINE_FOR_ORDER_ID) ? engineOrderId : 0;
            handover.set(Optional.of(new Message(Message.Type.RELEASED, 0, SEQUENCE_AFTER_LOSS, orderId)));
        }
        step.set(Step.SHARD);
        authorityToShard.send(new Message(Message.Type.SWITCH, getTarget(), 0, 0));
    }

    private int getTarget() {
        return moveNumber.get() % 2;
    }

    private void onShardMessage(Message message) {
        switch (message.type()) {
            case FILLED -> reportedPosition.add(1);
            case CONFIRMATION -> {
                if (message.gateway() == shardGateway.get() || !hasRule.test(MoveRule.IGNORE_FOREIGN_CONFIRMATION)) {
                    confirmedPosition.set(message.value());
                }
            }
            case SWITCH -> {
                shardGateway.set(message.gateway());
                confirmedPosition.set(reportedPosition.get());
                shardToAuthority.send(Message.create(Message.Type.POSITION, reportedPosition.get()));
            }
            default -> shardToAuthority.send(message);
        }
    }

    private void addEngine() {
        model.addReceiver(
                "the engine",
                authorityToEngine,
                probe -> engineToShard.send(new Message(Message.Type.PROBE, 0, 0, lastOrderId.get())));
        for (GatewayModel gateway : gateways) {
            int index = gateways.indexOf(gateway);
            model.addReceiver("the engine", gateway.toEngine, message -> {
                if (message.type() == Message.Type.CANCEL) {
                    endOrder(index, Message.Type.REMOVED);
                } else if (index == 0 && message.value() < isFenced.get()) {
                    gateway.fromEngine.send(Message.create(Message.Type.REMOVED));
                } else {
                    lastOrderId.set(message.orderId());
                    restingOrders.set(Stream.concat(restingOrders.get().stream(), Stream.of(message))
                            .toList());
                }
            });
            model.addAction(
                    "the order of gateway " + index + " fills",
                    () -> restingOrders.get().stream().anyMatch(order -> order.gateway() == index),
                    () -> endOrder(index, Message.Type.FILLED));
        }
        // The protocol model shows that shard 0 counts a gateway as lost only after every engine has fenced it.
        model.addAction("gateway 0 is fenced and lost", () -> isFenced.get() == 0, () -> {
            isFenced.set(1);
            isLost.set(1);
            endOrder(0, Message.Type.REMOVED);
        });
    }

    private void endOrder(int gateway, Message.Type report) {
        for (Message order : restingOrders.get()) {
            if (order.gateway() == gateway) {
                restingOrders.set(restingOrders.get().stream()
                        .filter(other -> !other.equals(order))
                        .toList());
                gateways.get(gateway).fromEngine.send(Message.create(report));
                if (report == Message.Type.FILLED) {
                    tradedIds.set(Stream.concat(tradedIds.get().stream(), Stream.of(order.orderId()))
                            .toList());
                    engineToShard.send(Message.create(report));
                }
            }
        }
    }

    /** A gateway that can take a valid order has every fill, or is about to get it. One that shard 0 has not told of a move is fenced. */
    private boolean hasWholePosition(GatewayModel gateway) {
        boolean isStale = gateways.indexOf(gateway) != shardGateway.get() || gateway.fromAuthority.size() > 0;
        long fillCount = gateway.fromEngine.getMessages().stream()
                .filter(message -> message.type() == Message.Type.FILLED)
                .count();
        return gateway.isReleased.get() == 1
                || isStale
                || gateway.position.get() + fillCount == tradedIds.get().size();
    }

    private boolean canReadEvent(GatewayModel gateway) {
        return !gateway.events.get().isEmpty()
                && (gateway.events.get().get(0).type() != Message.Type.ARRIVAL
                        || (departureBits.get() & getDepartureBit(1 - gateways.indexOf(gateway))) != 0
                        || !hasRule.test(MoveRule.AWAIT_DEPARTURE));
    }

    private void readEvent(GatewayModel gateway) {
        Message event = gateway.events.get().get(0);
        gateway.events.set(gateway.events.get().stream().skip(1).toList());
        if (event.type() == Message.Type.DEPARTURE) {
            departureBits.set(departureBits.get() | getDepartureBit(gateways.indexOf(gateway)));
        } else if (event.type() == Message.Type.ARRIVAL_AFTER_LOSS) {
            nextSequence.set(event.value() + 1);
        } else if (event.type() == Message.Type.EVENT) {
            boolean isLate = event.value() <= SEQUENCE_AFTER_LOSS && nextSequence.get() > SEQUENCE_AFTER_LOSS;
            if (!isLate || !hasRule.test(MoveRule.DROP_LATE_EVENTS)) {
                hasSequenceError.set(event.value() == nextSequence.get() ? hasSequenceError.get() : 1);
                nextSequence.set(event.value() + 1);
            }
        }
    }

    private static int getDepartureBit(int gateway) {
        return 1 << gateway;
    }
}
