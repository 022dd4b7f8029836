package io.tidemark.client.decode;

import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToIntFunction;

/** Decodes the enums that a node sends. A value of a later release becomes {@code NULL_VAL}, where SBE's decoder would throw. */
public final class WireEnums<E extends Enum<E>> {
    public static final WireEnums<EventType> EVENT_TYPES = new WireEnums<>(EventType.NULL_VAL, EventType::value);
    public static final WireEnums<Side> SIDES = new WireEnums<>(Side.NULL_VAL, Side::value);
    public static final WireEnums<Effect> EFFECTS = new WireEnums<>(Effect.NULL_VAL, Effect::value);
    public static final WireEnums<TimeInForce> TIMES_IN_FORCE =
            new WireEnums<>(TimeInForce.NULL_VAL, TimeInForce::value);
    public static final WireEnums<Reason> REASONS = new WireEnums<>(Reason.NULL_VAL, Reason::value);
    public static final WireEnums<ErrorCode> ERROR_CODES = new WireEnums<>(ErrorCode.NULL_VAL, ErrorCode::value);
    public static final WireEnums<AdminStatus> ADMIN_STATUSES =
            new WireEnums<>(AdminStatus.NULL_VAL, AdminStatus::value);

    private final List<E> constantsByValue;

    private WireEnums(E nullConstant, ToIntFunction<E> encoder) {
        constantsByValue = new ArrayList<>(Collections.nCopies(1 << Byte.SIZE, nullConstant));
        for (E constant : nullConstant.getDeclaringClass().getEnumConstants()) {
            constantsByValue.set(encoder.applyAsInt(constant), constant);
        }
    }

    /** {@code rawValue} is an unsigned byte. */
    public E decodeValue(short rawValue) {
        return constantsByValue.get(rawValue);
    }
}
