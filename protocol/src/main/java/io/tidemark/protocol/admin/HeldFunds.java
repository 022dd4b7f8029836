package io.tidemark.protocol.admin;

import io.tidemark.protocol.admin.FixedPoint.Cents;

/** A member's funds at one gateway or engine. An engine reports no {@code frozen} amount. */
public record HeldFunds(
        int memberIndex, @Cents long idle, @Cents long frozen) {}
