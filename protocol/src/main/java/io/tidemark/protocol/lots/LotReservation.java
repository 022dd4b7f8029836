package io.tidemark.protocol.lots;

/** Lots of the position limits that an engine holds for one order that it has not received yet. */
public record LotReservation(
        int gateway, long requestId, int epoch, int account, int contract, boolean isBuy, int quantity) {}
