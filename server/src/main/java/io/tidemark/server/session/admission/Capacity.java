package io.tidemark.server.session.admission;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.OrderCapacityDecoder;
import io.tidemark.protocol.wire.OrderCapacityEncoder;

/** What a replica's memory allows. The percentages are those of a gateway's full limits on FIX ids and on older FIX fills. */
public record Capacity(int maxOrderCount, int fixIdPercent, int fixFillPercent) {
    public static final Capacity UNLIMITED = new Capacity(Integer.MAX_VALUE, 100, 100);

    public static Capacity decodeMessage(OrderCapacityDecoder message) {
        return new Capacity(message.maxOrderCount(), message.fixIdPercent(), message.fixFillPercent());
    }

    public byte[] encodeMessage() {
        return Messages.encode(
                new OrderCapacityEncoder(),
                message -> message.maxOrderCount(maxOrderCount)
                        .fixIdPercent(fixIdPercent)
                        .fixFillPercent(fixFillPercent));
    }

    public Capacity computeMinimum(Capacity other) {
        return new Capacity(
                Math.min(maxOrderCount, other.maxOrderCount),
                Math.min(fixIdPercent, other.fixIdPercent),
                Math.min(fixFillPercent, other.fixFillPercent));
    }
}
