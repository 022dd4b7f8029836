package io.tidemark.protocol.admin;

import io.tidemark.protocol.admin.FixedPoint.Cents;

/** What a settlement would move into a member's cash: {@code closingCash = cash + profit}. */
public record SettlementEffect(
        String member,
        @Cents long cash,
        @Cents long profit,
        @Cents long closingCash) {}
