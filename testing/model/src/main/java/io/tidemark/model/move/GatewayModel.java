package io.tidemark.model.move;

import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Channel;
import io.tidemark.model.search.Model;
import io.tidemark.model.search.Variable;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One gateway's part of the account. It has at most one live order, of one lot. */
final class GatewayModel {
    final Channel<Message> fromAuthority;
    final Channel<Message> fromEngine;
    final Channel<Message> toEngine;
    final Channel<Message> toShard;
    final Channel<Message> toAuthority;
    final Cell<List<Message>> events;
    final Variable position;
    final Variable epoch;
    final Variable isReleased;

    private final int index;
    private final Predicate<MoveRule> hasRule;
    private final Variable isAbsent;
    private final Variable isEpochConfirmed;
    private final Variable hasOrder;
    private final Variable lastOrderId;
    private final Variable lastSequence;
    private final Variable arrivingLots;

    /** The number of the move whose request has no response, or 0. */
    private final Variable releasingMove;

    GatewayModel(Model model, int index, Predicate<MoveRule> hasRule, Variable remainingOrderCount) {
        this.index = index;
        this.hasRule = hasRule;
        fromAuthority = model.createChannel();
        fromEngine = model.createChannel();
        toEngine = model.createChannel();
        toShard = model.createChannel();
        toAuthority = model.createChannel();
        events = model.createCell(List.of());
        position = model.createVariable(0);
        epoch = model.createVariable(0);
        isReleased = model.createVariable(index);
        isAbsent = model.createVariable(index);
        isEpochConfirmed = model.createVariable(1);
        hasOrder = model.createVariable(0);
        lastOrderId = model.createVariable(0);
        lastSequence = model.createVariable(0);
        arrivingLots = model.createVariable(0);
        releasingMove = model.createVariable(0);
        String name = "gateway " + index;
        model.addReceiver(name, fromAuthority, this::onMessage);
        model.addReceiver(name, fromEngine, this::onMessage);
        model.addAction(
                name + " accepts the lowest order id that it allows",
                () -> remainingOrderCount.get() > 0
                        && isReleased.get() == 0
                        && isEpochConfirmed.get() == 1
                        && hasOrder.get() == 0,
                () -> {
                    remainingOrderCount.add(-1);
                    hasOrder.set(1);
                    lastOrderId.add(1);
                    toEngine.send(new Message(Message.Type.PLACE, index, epoch.get(), lastOrderId.get()));
                });
    }

    /** Any shard can tell the gateway of its fence. */
    void startEpoch() {
        epoch.add(1);
        isEpochConfirmed.set(0);
        confirmPosition();
    }

    private void onMessage(Message message) {
        switch (message.type()) {
            case LEASE -> isEpochConfirmed.set(1);
            case FILLED -> {
                hasOrder.set(0);
                position.add(1);
                lastSequence.add(1);
                emitEvent(Message.create(Message.Type.EVENT, lastSequence.get()));
                confirmPosition();
            }
            case REMOVED -> hasOrder.set(0);
            case RELEASE -> {
                isReleased.set(1);
                releasingMove.set(message.gateway());
                if (hasOrder.get() == 1) {
                    toEngine.send(Message.create(Message.Type.CANCEL));
                }
            }
            case POSITION -> arrivingLots.set(message.value());
            case SWITCH -> onSwitch(message);
            default -> throw new IllegalArgumentException("a gateway receives " + message);
        }
        if (releasingMove.get() > 0 && (hasOrder.get() == 0 || !hasRule.test(MoveRule.AWAIT_LAST_ORDER))) {
            respondToRelease();
        }
    }

    private void respondToRelease() {
        if (isAbsent.get() == 1) {
            toShard.send(new Message(Message.Type.READY, releasingMove.get(), 0, 0));
        } else {
            emitEvent(Message.create(Message.Type.DEPARTURE));
            toAuthority.send(
                    new Message(Message.Type.RELEASED, releasingMove.get(), lastSequence.get(), lastOrderId.get()));
        }
        releasingMove.set(0);
    }

    private void onSwitch(Message message) {
        isAbsent.set(message.gateway() == index ? 0 : 1);
        isReleased.set(isAbsent.get());
        if (message.gateway() == index) {
            position.set(arrivingLots.get());
            arrivingLots.set(0);
            lastSequence.set(message.value());
            lastOrderId.set(message.orderId());
            boolean isLost = message.value() == MoveModel.SEQUENCE_AFTER_LOSS && message.gateway() == 1;
            emitEvent(Message.create(isLost ? Message.Type.ARRIVAL_AFTER_LOSS : Message.Type.ARRIVAL, message.value()));
        }
    }

    private void confirmPosition() {
        if (isAbsent.get() == 0 || hasOrder.get() == 1) {
            toShard.send(new Message(Message.Type.CONFIRMATION, index, position.get(), 0));
        }
    }

    private void emitEvent(Message event) {
        events.set(Stream.concat(events.get().stream(), Stream.of(event)).toList());
    }
}
