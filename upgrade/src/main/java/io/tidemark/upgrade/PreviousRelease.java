package io.tidemark.upgrade;

import io.tidemark.frozen.v010.engine.Engine;
import io.tidemark.frozen.v010.escrow.AllocationPolicy;
import io.tidemark.frozen.v010.escrow.DemandWeightedPolicy;
import io.tidemark.frozen.v010.escrow.OpeningAllocation;
import io.tidemark.frozen.v010.gateway.Gateway;
import io.tidemark.frozen.v010.ledger.Ledger;
import io.tidemark.frozen.v010.margin.Exchange;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.replication.Outbox;
import io.tidemark.replication.PredecessorFactory;
import io.tidemark.replication.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import org.agrona.DirectBuffer;

/**
 * Creates the state machines of release 0.1.0 for one cluster. They are that release's own classes, built by {@code
 * upgrade/freeze-release}, and are loaded only when a log entry or a snapshot of it is read. Thread-safe.
 */
public final class PreviousRelease {
    /** Receives an encoded {@code AccountEvent} of schema version 1. The buffer is valid only during the call. */
    @FunctionalInterface
    public interface EventSink {
        void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length);
    }

    private final Path exchangeFile;
    private final GroupLayout layout;
    private final long parkTimeoutNs;
    private WeakReference<Exchange> cachedExchange = new WeakReference<>(null);

    public PreviousRelease(Path exchangeFile, GroupLayout layout, long parkTimeoutNs) {
        this.exchangeFile = exchangeFile;
        this.layout = layout;
        this.parkTimeoutNs = parkTimeoutNs;
    }

    /** Returns the factory of {@code group}, whose output for clients is dropped. */
    public PredecessorFactory createFactory(int group) {
        return createFactory(group, (position, member, buffer, offset, length) -> {});
    }

    /** Returns the factory of {@code group}. If that is a gateway, its events go to {@code events}. */
    public PredecessorFactory createFactory(int group, EventSink events) {
        return outbox -> createStateMachine(group, outbox, events);
    }

    private StateMachine createStateMachine(int group, Outbox outbox, EventSink events) {
        Exchange exchange = loadExchange();
        var groups = new io.tidemark.frozen.v010.protocol.GroupLayout(
                layout.gatewayCount(), layout.engineCount(), layout.shardCount());
        AllocationPolicy policy = new DemandWeightedPolicy(parkTimeoutNs);
        var opening = new OpeningAllocation(exchange, groups, policy);
        var channels = new FrozenStateMachine.Channels(outbox);
        int index = layout.getIndexInRole(group);
        return new FrozenStateMachine(
                switch (layout.getRole(group)) {
                    case GATEWAY ->
                        new Gateway(index, groups, exchange, opening, policy, channels, events::onAccountEvent);
                    case ENGINE ->
                        new Engine(index, groups, exchange, opening, policy, channels, (client, request, reason) -> {});
                    case LEDGER ->
                        new Ledger(index, groups, exchange, opening, policy, channels, (buffer, offset, length) -> {});
                });
    }

    private synchronized Exchange loadExchange() {
        Exchange exchange = cachedExchange.get();
        if (exchange == null) {
            try {
                exchange = Exchange.readBinaryFile(exchangeFile);
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            cachedExchange = new WeakReference<>(exchange);
        }
        return exchange;
    }
}
