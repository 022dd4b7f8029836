package io.tidemark.recovery.checkpoint;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;

/**
 * One side of a trade that a checkpoint lacks.
 *
 * @param correction {@code NONE} unless a command of the desk has caused the trade
 */
public record LostFill(
        long tradeId,
        String account,
        String contract,
        Side side,
        Effect effect,
        long quantity,
        long price,
        Reason correction) {}
