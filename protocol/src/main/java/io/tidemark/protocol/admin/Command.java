package io.tidemark.protocol.admin;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.protocol.admin.FixedPoint.Price;
import io.tidemark.protocol.admin.FixedPoint.Rate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator's change to the running exchange. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Command {
    record SetMark(String contract, @Price long price) implements Command {}

    record SetMarginRate(String product, @Rate long marginRate) implements Command {}

    /**
     * Completes once every holder of the limit has answered a recall.
     *
     * @param id a member or a group, or null for the product's default in {@code scope}
     * @param limit weighted lots per side
     */
    record SetPositionLimit(Scope scope, @Nullable String id, String product, long limit) implements Command {}

    record SetMaxOrderQuantity(String product, long quantity) implements Command {}

    /** Adds a member without funds. {@code tokenHash} is the SHA-256 of its token in lower-case hexadecimal. */
    record AddMember(String member, String tokenHash) implements Command {}

    /** Replaces a member's token for later logons. */
    record SetMemberToken(String member, String tokenHash) implements Command {}

    /** Adds all of {@code accounts}, or none. */
    record AddAccounts(List<NewAccount> accounts) implements Command {}

    /** While engaged, the party's new orders and replaces are rejected, and its live orders are cancelled. */
    record SetKillSwitch(Scope scope, String id, boolean engaged) implements Command {}

    /** While exempt, and until the next settlement at most, the member's closes need no funds. */
    record SetCloseExemption(String member, boolean exempt) implements Command {}

    /**
     * Ends the trading day and starts the next. A contract that {@code prices} omits settles at its mark, and its daily
     * limits move by as much as its settlement price.
     *
     * @param tradingDay unless null, the command is rejected on any other day, so that two operators settle it once
     */
    record Settle(@Nullable Integer tradingDay, List<ContractPrices> prices) implements Command {
        /** Settles whichever day is current. */
        public Settle(List<ContractPrices> prices) {
            this(null, prices);
        }
    }

    /** {@code group} is null or empty for none. A new group name creates the group. */
    record NewAccount(
            String account,
            String member,
            int gateway,
            @Nullable String group) {}

    /** A contract's settlement price and the next day's price limits. */
    record ContractPrices(
            String contract,
            @Price long settlementPrice,
            @Price long lowerLimit,
            @Price long upperLimit) {}
}
