package io.tidemark.audit.log;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Two gateways, an engine and a shard under a {@link ClusterChecker}, with channels that a test can corrupt. */
final class CheckedCluster {
    static final int ENGINE = 2;
    static final int LEDGER = 3;

    /** One lot at the price 100 freezes 100.00. Account {@code i} is on gateway {@code i}. */
    static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("P", "0.1", "0", 100, 100)
            .addContract("C", "P", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addAccount("A", "M", 0, "G")
            .addAccount("B", "M", 1, "G")
            .build());

    record Message(int source, int destination, UnsafeBuffer buffer) {
        int getTemplateId() {
            return Messages.getTemplateId(buffer, 0);
        }
    }

    final ClusterChecker checker =
            new ClusterChecker(EXCHANGE, new GroupLayout(2, 1, 1), AllocationPolicy.createDefault());

    /** Maps a sent message to the messages that are delivered. */
    Function<Message, List<Message>> channel = List::of;

    /** Whether holders must hold their returns and requests back. */
    boolean isLedgerChannelFull;

    private final Queue<Message> messages = new ArrayDeque<>();
    private final List<GroupChecker> groups = IntStream.rangeClosed(0, LEDGER)
            .mapToObj(group -> checker.createStateMachine(group, createOutbox(group)))
            .collect(Collectors.toCollection(ArrayList::new));
    private final long[] requestCounts = new long[2];
    private long nowNs;

    CheckedCluster() {
        groups.forEach(group -> applyEntry(group, group::onLeaderChange));
        deliverMessages();
    }

    void sendOrder(int account, Side side, long quantity) {
        long id = ++requestCounts[account];
        var batch = new ByteArrayOutputStream();
        batch.writeBytes(Messages.encode(
                new RequestBatchEncoder(), header -> header.clientId(1).firstRequestId(id)));
        batch.writeBytes(Messages.encode(
                new NewOrderEncoder(),
                order -> order.account(account)
                        .orderId(id)
                        .contract(0)
                        .side(side)
                        .effect(Effect.OPEN)
                        .quantity(quantity)
                        .price(100 * Prices.ONE)
                        .timeInForce(TimeInForce.DAY)));
        sendCommand(groups.get(account), batch.toByteArray());
    }

    void sendCommand(StateMachine target, byte[] command) {
        applyEntry(target, () -> target.onCommand(new UnsafeBuffer(command), 0, command.length));
        deliverMessages();
    }

    /** Advances the clock to the next deadline of {@code group}, and applies its timer entry. */
    void runTimer(int group) {
        nowNs = Math.max(nowNs, groups.get(group).getNextDeadlineNs());
        applyEntry(groups.get(group), () -> {});
        deliverMessages();
    }

    GroupChecker getGroup(int group) {
        return groups.get(group);
    }

    /** Simulates a bug in a state machine: it acts on a message that its checker never sees. */
    void injectHiddenMessage(int source, int destination, byte[] message) {
        GroupChecker target = groups.get(destination);
        applyEntry(
                target, () -> target.getStateMachine().onMessage(source, new UnsafeBuffer(message), 0, message.length));
        deliverMessages();
    }

    /** Replaces {@code group} with one that starts from its snapshot, as the audit of a trimmed log does. */
    void restoreFromSnapshot(int group) throws IOException {
        var snapshot = new ByteArrayOutputStream();
        groups.get(group).writeSnapshot(new DataOutputStream(snapshot));
        groups.set(group, checker.createStateMachine(group, createOutbox(group)));
        groups.get(group).readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
    }

    /** Delays all messages to {@code group}, and returns the action that delivers them and ends the delay. */
    Runnable delayMessagesTo(int group) {
        List<Message> delayedMessages = new ArrayList<>();
        channel = message -> {
            if (message.destination() != group) {
                return List.of(message);
            }
            delayedMessages.add(message);
            return List.of();
        };
        return () -> {
            channel = List::of;
            messages.addAll(delayedMessages);
            deliverMessages();
        };
    }

    private void deliverMessages() {
        while (!messages.isEmpty()) {
            for (Message message : channel.apply(messages.remove())) {
                GroupChecker target = groups.get(message.destination());
                applyEntry(
                        target,
                        () -> target.onMessage(
                                message.source(),
                                message.buffer(),
                                0,
                                message.buffer().capacity()));
            }
        }
    }

    private void applyEntry(StateMachine target, Runnable input) {
        target.beginEntry(++nowNs, 0);
        input.run();
        target.endEntry();
    }

    private Outbox createOutbox(int source) {
        return new Outbox() {
            @Override
            public void send(int group, DirectBuffer buffer, int offset, int length) {
                byte[] bytes = new byte[length];
                buffer.getBytes(offset, bytes);
                messages.add(new Message(source, group, new UnsafeBuffer(bytes)));
            }

            @Override
            public boolean isResponsive(int group) {
                return true;
            }

            @Override
            public boolean isFull(int group) {
                return group == LEDGER && isLedgerChannelFull;
            }
        };
    }
}
