package io.tidemark.audit.log.state;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.wire.Side;

/** Detects a repeated fill at one receiver. An engine's trade ids increase, and a trade has one fill per side. */
public final class FillSequence {
    private final GroupLayout layout;
    private final long[][] lastTradeIds;

    public FillSequence(GroupLayout layout) {
        this.layout = layout;
        lastTradeIds = new long[layout.getGroupCount()][2];
    }

    public void addFill(int engineGroup, long tradeId, Side side) {
        long lastTradeId = lastTradeIds[engineGroup][side.value()];
        if (tradeId <= lastTradeId) {
            throw new Violation(
                    AuditedPromise.EXACTLY_ONCE,
                    "the %s side of trade %d of %s follows that of trade %d"
                            .formatted(Codes.getCode(side), tradeId, layout.getGroupName(engineGroup), lastTradeId));
        }
        lastTradeIds[engineGroup][side.value()] = tradeId;
    }
}
