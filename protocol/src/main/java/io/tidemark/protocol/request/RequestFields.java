package io.tidemark.protocol.request;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.MassCancelDecoder;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.SelfMatchAction;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;

/** Checks the enum fields of a client's request, whose decoder throws on an unknown value. */
public final class RequestFields {
    private RequestFields() {}

    public static boolean hasValidEnums(NewOrderDecoder order) {
        return order.sideRaw() <= Side.SELL.value()
                && order.effectRaw() <= Effect.AUTO.value()
                && order.timeInForceRaw() <= TimeInForce.IOC.value()
                && (order.selfMatchId() > 0
                        ? order.selfMatchActionRaw() <= SelfMatchAction.CANCEL_INCOMING.value()
                        : order.selfMatchId() == 0 || order.selfMatchId() == NewOrderDecoder.selfMatchIdNullValue());
    }

    public static boolean hasValidEnums(MassCancelDecoder request) {
        return request.sideRaw() <= Side.SELL.value() || request.sideRaw() == Side.NULL_VAL.value();
    }
}
