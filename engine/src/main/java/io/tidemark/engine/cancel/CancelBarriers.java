package io.tidemark.engine.cancel;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CancelNoticeEncoder;
import io.tidemark.protocol.wire.RetractOrdersEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The scopes that the engine has cancelled without one gateway, whose channel may still hold orders of them. Each lasts until
 * the gateway has acknowledged a notice that was sent after the latest cancel. One notice of a scope is outstanding at a time,
 * which bounds the backlog for a lost gateway.
 */
final class CancelBarriers {
    private final int gateway;
    private final MessageWriter writer;

    /** Each with whether it was cancelled again after its notice was sent. */
    private final Map<CancelScope, Boolean> scopes = new LinkedHashMap<>();

    /** What the next notice of each scope retracts: by client id, the end of its request ids. */
    private final Map<CancelScope, Map<Long, Long>> unsentRetractions = new LinkedHashMap<>();

    /** By gateway, whether it has a scope. The barriers of all gateways share it, so that a new order reads no map. */
    private final boolean[] hasScopes;

    CancelBarriers(int gateway, boolean[] hasScopes, MessageWriter writer) {
        this.hasScopes = hasScopes;
        this.gateway = gateway;
        this.writer = writer;
    }

    boolean containsScope(CancelScope scope) {
        return scopes.containsKey(scope);
    }

    /** {@link #addScope} must follow. */
    void addRetraction(CancelScope scope, long clientId, long endRequestId) {
        Map<Long, Long> retractions = unsentRetractions.computeIfAbsent(scope, unused -> new LinkedHashMap<>());
        retractions.merge(clientId, endRequestId, Math::max);
        if (retractions.size() > CancelRequest.Retraction.MAX_CLIENT_COUNT) {
            retractions.remove(retractions.keySet().iterator().next());
        }
    }

    void addScope(CancelScope scope) {
        boolean isOutstanding = containsScope(scope);
        scopes.put(scope, isOutstanding);
        hasScopes[gateway] = true;
        if (!isOutstanding) {
            Objects.requireNonNullElse(unsentRetractions.remove(scope), Map.<Long, Long>of())
                    .forEach((clientId, endRequestId) -> writer.send(
                            gateway,
                            writer.begin(new RetractOrdersEncoder())
                                    .clientId(clientId)
                                    .endRequestId(endRequestId)
                                    .member(scope.member())
                                    .account(scope.account())
                                    .gateway(gateway)));
            writer.send(
                    gateway,
                    writer.begin(new CancelNoticeEncoder())
                            .member(scope.member())
                            .account(scope.account()));
        }
    }

    void onAcknowledged(CancelScope scope) {
        if (Boolean.TRUE.equals(scopes.remove(scope))) {
            addScope(scope);
        }
        hasScopes[gateway] = !scopes.isEmpty();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, scopes.entrySet(), entry -> {
            output.writeInt(entry.getKey().member());
            output.writeInt(entry.getKey().account());
            output.writeBoolean(entry.getValue());
        });
        Snapshots.writeEach(output, unsentRetractions.entrySet(), entry -> {
            output.writeInt(entry.getKey().member());
            output.writeInt(entry.getKey().account());
            Snapshots.writeEach(
                    output,
                    entry.getValue().entrySet(),
                    client -> Snapshots.writeLongs(output, client.getKey(), client.getValue()));
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(
                input, () -> scopes.put(new CancelScope(input.readInt(), input.readInt()), input.readBoolean()));
        hasScopes[gateway] = !scopes.isEmpty();
        Snapshots.readEach(input, () -> {
            var scope = new CancelScope(input.readInt(), input.readInt());
            Snapshots.readEach(input, () -> addRetraction(scope, input.readLong(), input.readLong()));
        });
    }
}
