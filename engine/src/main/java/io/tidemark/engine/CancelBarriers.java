package io.tidemark.engine;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CancelNoticeEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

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

    CancelBarriers(int gateway, MessageWriter writer) {
        this.gateway = gateway;
        this.writer = writer;
    }

    boolean isEmpty() {
        return scopes.isEmpty();
    }

    boolean containsScope(CancelScope scope) {
        return scopes.containsKey(scope);
    }

    void addScope(CancelScope scope) {
        boolean isOutstanding = containsScope(scope);
        scopes.put(scope, isOutstanding);
        if (!isOutstanding) {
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
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, scopes.entrySet(), entry -> {
            output.writeInt(entry.getKey().member());
            output.writeInt(entry.getKey().account());
            output.writeBoolean(entry.getValue());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(
                input, () -> scopes.put(new CancelScope(input.readInt(), input.readInt()), input.readBoolean()));
    }
}
