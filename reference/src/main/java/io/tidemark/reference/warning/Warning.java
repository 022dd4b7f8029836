package io.tidemark.reference.warning;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.WarningChangeDecoder;
import io.tidemark.protocol.wire.WarningChangeEncoder;
import io.tidemark.reference.ReferenceData;
import org.agrona.DirectBuffer;

/**
 * A change of a limit's level, with the figures of that moment in cents or weighted lots. {@link LimitUse} describes the components.
 *
 * @param timeUs rises with each change of {@code key}, also if the clock goes back
 */
public record Warning(LimitKey key, long used, long limit, int level, long timeUs) {
    public LimitUse createRow(ReferenceData data) {
        return key.createRow(data, used, limit, level, timeUs);
    }

    public byte[] encodeChange() {
        return Messages.encode(
                new WarningChangeEncoder(),
                message -> message.used(used)
                        .capacity(limit)
                        .timeUs(timeUs)
                        .owner(key.owner())
                        .product(key.product())
                        .partyType(PartyType.valueOf(key.scope().name()))
                        .kind(key.kind())
                        .level((short) level));
    }

    public static Warning decodeChange(DirectBuffer buffer, int offset) {
        WarningChangeDecoder message = Messages.wrapDecoder(new WarningChangeDecoder(), buffer, offset);
        var key = new LimitKey(
                Scope.valueOf(message.partyType().name()), message.owner(), message.kind(), message.product());
        return new Warning(key, message.used(), message.capacity(), message.level(), message.timeUs());
    }
}
