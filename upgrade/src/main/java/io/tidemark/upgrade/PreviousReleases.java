package io.tidemark.upgrade;

import io.tidemark.frozen.v040.engine.Engine;
import io.tidemark.frozen.v040.engine.EngineImporter;
import io.tidemark.frozen.v040.gateway.Gateway;
import io.tidemark.frozen.v040.gateway.GatewayImporter;
import io.tidemark.frozen.v040.ledger.Ledger;
import io.tidemark.frozen.v040.ledger.LedgerImporter;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Creates the state machines of each {@link FrozenRelease} for one cluster. Thread-safe. */
public final class PreviousReleases {
    /** Receives an encoded {@code AccountEvent} of an earlier schema version. The buffer is valid only during the call. */
    @FunctionalInterface
    public interface EventSink {
        void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length);

        /** Receives the time of the entry that the gateway applies next. */
        default void setWallTimeUs(long wallTimeUs) {}
    }

    private final Path exchangeFile;
    private final GroupLayout layout;
    private final long parkTimeoutNs;
    private final Map<FrozenRelease, WeakReference<Object>> cachedExchanges = new EnumMap<>(FrozenRelease.class);

    public PreviousReleases(Path exchangeFile, GroupLayout layout, long parkTimeoutNs) {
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
        return new PredecessorFactory() {
            @Override
            public StateMachine createPredecessor(int version, Outbox outbox) {
                return createStateMachine(FrozenRelease.findRelease(version).orElseThrow(), group, outbox, events);
            }

            @Override
            public void writeCurrentSnapshot(StateMachine predecessor, DataOutput output) throws IOException {
                Object frozen = InterfaceAdapter.getTarget(predecessor);
                switch (layout.getRole(group)) {
                    case GATEWAY -> GatewayImporter.writeSnapshot((Gateway) frozen, output);
                    case ENGINE -> EngineImporter.writeSnapshot((Engine) frozen, output);
                    case LEDGER -> LedgerImporter.writeSnapshot((Ledger) frozen, output);
                }
            }
        };
    }

    private StateMachine createStateMachine(FrozenRelease release, int group, Outbox outbox, EventSink events) {
        String className = switch (layout.getRole(group)) {
            case GATEWAY -> "gateway.Gateway";
            case ENGINE -> "engine.Engine";
            case LEDGER -> "ledger.Ledger";
        };
        Object exchange = loadExchange(release);
        Object frozenLayout = release.createInstance(
                "protocol.GroupLayout", layout.gatewayCount(), layout.engineCount(), layout.shardCount());
        Object policy = release.createPolicy(parkTimeoutNs);
        Object stateMachine = release.createInstance(
                className,
                layout.getIndexInRole(group),
                frozenLayout,
                exchange,
                release.createInstance("escrow.OpeningAllocation", exchange, frozenLayout, policy),
                policy,
                InterfaceAdapter.createProxy(release.loadClass("replication.Outbox"), outbox, Outbox.class),
                InterfaceAdapter.createProxy(release.loadClass(className + "Listener"), events, EventSink.class));
        return InterfaceAdapter.createProxy(
                StateMachine.class,
                stateMachine,
                release.loadClass("replication.StateMachine"),
                (method, arguments) -> {
                    if (method.getName().equals("beginEntry")) {
                        events.setWallTimeUs((Long) arguments[1]);
                    }
                });
    }

    private synchronized Object loadExchange(FrozenRelease release) {
        WeakReference<Object> cached = cachedExchanges.get(release);
        Object exchange = cached == null ? null : cached.get();
        if (exchange == null) {
            exchange = release.callStaticMethod("margin.Exchange", "readBinaryFile", Path.class, exchangeFile);
            cachedExchanges.put(release, new WeakReference<>(exchange));
        }
        return exchange;
    }
}
