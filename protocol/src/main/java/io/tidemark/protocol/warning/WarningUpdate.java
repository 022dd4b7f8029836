package io.tidemark.protocol.warning;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.WarningUpdateDecoder;
import io.tidemark.protocol.wire.WarningUpdateEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;

/**
 * A gateway's message about warnings.
 *
 * @param isComplete whether {@code rows} replace all earlier ones of that gateway
 */
public record WarningUpdate(boolean isComplete, List<LimitUse> rows) {
    public byte[] encodeMessage() {
        return Messages.encode(new WarningUpdateEncoder(), message -> {
            WarningUpdateEncoder.LimitsEncoder limits =
                    message.complete(Messages.toFlag(isComplete)).limitsCount(rows.size());
            for (LimitUse row : rows) {
                limits.next()
                        .used(row.used().unscaledValue().longValueExact())
                        .capacity(
                                row.limit() == null
                                        ? LimitUse.NO_LIMIT
                                        : row.limit().unscaledValue().longValueExact())
                        .timeUs(row.timeUs())
                        .partyType(PartyType.valueOf(row.scope().name()))
                        .kind(row.kind())
                        .level((short) row.level())
                        .owner(row.id())
                        .product(Objects.requireNonNullElse(row.product(), ""));
            }
        });
    }

    /** Skips the rows whose kind or party type is from a later release. */
    public static WarningUpdate decodeMessage(DirectBuffer buffer, int offset) {
        WarningUpdateDecoder message = Messages.wrapDecoder(new WarningUpdateDecoder(), buffer, offset);
        boolean isComplete = message.complete() == Flag.TRUE;
        List<LimitUse> rows = new ArrayList<>();
        for (WarningUpdateDecoder.LimitsDecoder row : message.limits()) {
            String owner = row.owner();
            String product = row.product();
            if (row.kindRaw() <= LimitKind.SHORT_POSITION.value() && row.partyTypeRaw() <= PartyType.ACCOUNT.value()) {
                rows.add(LimitUse.create(
                        Scope.valueOf(row.partyType().name()),
                        owner,
                        row.kind(),
                        product.isEmpty() ? null : product,
                        row.used(),
                        row.capacity(),
                        row.level(),
                        row.timeUs()));
            }
        }
        return new WarningUpdate(isComplete, rows);
    }
}
