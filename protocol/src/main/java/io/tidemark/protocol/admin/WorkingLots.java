package io.tidemark.protocol.admin;

/** The weighted lots that live opening orders reserve of the position limit with the escrow id {@code resource}. */
public record WorkingLots(long resource, long lots) {}
