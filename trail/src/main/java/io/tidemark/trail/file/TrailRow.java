package io.tidemark.trail.file;

import io.tidemark.client.core.Directory;
import io.tidemark.client.decode.WireEnums;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.warning.LimitExcess;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.csv.CsvWriter;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One event in the trail. The components are the columns of its files, and null stands for an empty field. */
public record TrailRow(
        long timeUs,
        int gateway,
        String member,
        String account,
        long orderId,
        long sequence,
        @Nullable String user,
        @Nullable String type,
        @Nullable String contract,
        @Nullable String side,
        @Nullable String effect,
        @Nullable String timeInForce,
        long quantity,
        @Nullable String price,
        String amount,
        @Nullable Long tradeId,
        @Nullable String reason) {
    static final List<String> COLUMNS = List.of(
            "time_us",
            "gateway",
            "member",
            "account",
            "order_id",
            "sequence",
            "user",
            "type",
            "contract",
            "side",
            "effect",
            "time_in_force",
            "quantity",
            "price",
            "amount",
            "trade_id",
            "reason");

    private static final Map<EventType, String> TYPE_CODES = mapCodes(EventType.class);
    private static final Map<Side, String> SIDE_CODES = mapCodes(Side.class);
    private static final Map<Effect, String> EFFECT_CODES = mapCodes(Effect.class);
    private static final Map<TimeInForce, String> TIME_IN_FORCE_CODES = mapCodes(TimeInForce.class);
    private static final Map<Reason, String> REASON_CODES = mapCodes(Reason.class);

    static void writeEvent(
            AccountEventDecoder event,
            int gateway,
            Directory.Account account,
            String user,
            String contract,
            CsvWriter writer)
            throws IOException {
        EventType type = WireEnums.EVENT_TYPES.decodeValue(event.eventTypeRaw());
        writer.addLong(event.timeUs())
                .addLong(gateway)
                .addText(account.member().name())
                .addText(account.name())
                .addLong(event.orderId())
                .addLong(event.sequence())
                .addText(user)
                .addText(TYPE_CODES.getOrDefault(type, ""))
                .addText(contract)
                .addText(SIDE_CODES.getOrDefault(WireEnums.SIDES.decodeValue(event.sideRaw()), ""))
                .addText(EFFECT_CODES.getOrDefault(WireEnums.EFFECTS.decodeValue(event.effectRaw()), ""))
                .addText(TIME_IN_FORCE_CODES.getOrDefault(
                        WireEnums.TIMES_IN_FORCE.decodeValue(event.timeInForceRaw()), ""))
                .addLong(event.quantity());
        if (event.price() == Messages.NO_PRICE) {
            writer.addEmpty(1);
        } else {
            // A reader that infers the type from the first rows must not take the column for integers.
            writer.addDecimal(event.price(), Prices.SCALE, /* minDecimalCount= */ 1);
        }
        Reason reason = WireEnums.REASONS.decodeValue(event.reasonRaw());
        int scale = LimitExcess.getAmountScale(type, reason);
        writer.addDecimal(event.amount(), scale, /* minDecimalCount= */ scale);
        if (type == EventType.FILLED) {
            writer.addLong(event.tradeId());
        } else {
            writer.addEmpty(1);
        }
        writer.addText(REASON_CODES.getOrDefault(reason, "")).endRow();
    }

    /** No field is quoted, since {@link CsvWriter} refuses text that would need it. */
    static TrailRow parseLine(String line) {
        String[] fields = line.split(",", -1);
        return new TrailRow(
                Long.parseLong(fields[0]),
                Integer.parseInt(fields[1]),
                fields[2],
                fields[3],
                Long.parseLong(fields[4]),
                Long.parseLong(fields[5]),
                mapEmptyToNull(fields[6]),
                mapEmptyToNull(fields[7]),
                mapEmptyToNull(fields[8]),
                mapEmptyToNull(fields[9]),
                mapEmptyToNull(fields[10]),
                mapEmptyToNull(fields[11]),
                Long.parseLong(fields[12]),
                mapEmptyToNull(fields[13]),
                fields[14],
                fields[15].isEmpty() ? null : Long.valueOf(fields[15]),
                mapEmptyToNull(fields[16]));
    }

    private static @Nullable String mapEmptyToNull(String field) {
        return field.isEmpty() ? null : field;
    }

    private static <E extends Enum<E>> Map<E, String> mapCodes(Class<E> type) {
        Map<E, String> codes = new EnumMap<>(type);
        Stream.of(type.getEnumConstants()).forEach(value -> codes.put(value, Codes.getCode(value)));
        return codes;
    }
}
