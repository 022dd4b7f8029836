package io.tidemark.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.protocol.admin.FixedPoint.Cents;
import io.tidemark.protocol.admin.FixedPoint.Price;
import io.tidemark.protocol.admin.FixedPoint.Rate;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to the running exchange. Only operators may send one, unless it is {@link MemberScoped}. An optional flag is null unless it is true, and JSON omits it then, so that
 * equal commands have equal JSON in every release.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Command {
    /** The most accounts or prices of one command. */
    int MAX_ROW_COUNT = 100_000;

    /** {@code price} must be within the contract's daily limits, unless {@code allowOutsideLimits} is true. */
    record SetMark(
            String contract,
            @Price long price,
            @JsonInclude(Include.NON_NULL) @Nullable Boolean allowOutsideLimits) implements Command {
        public SetMark {
            allowOutsideLimits = normalizeFlag(allowOutsideLimits);
        }

        public SetMark(String contract, long price) {
            this(contract, price, null);
        }
    }

    /** Like {@link SetMark}, and moves the marks of the product's other contracts in proportion, in one step. */
    record SetProductMark(String contract, @Price long price) implements Command {}

    /** Designates {@code contract} as the lead of its product, until it expires. Moves no mark. */
    record SetLead(String contract) implements Command {}

    /** Sets the full-size lots that trades or quotes need to move the product's marks. */
    record SetMarkVolume(String product, long lots) implements Command {}

    record SetMarkSource(String product, MarkSource source) implements Command {}

    /**
     * Confirms the published marks for withdrawals, as an operator's mark does, without moving them.
     *
     * @param product null for all products
     */
    record ConfirmMarks(@Nullable String product) implements Command {}

    record SetMarginRate(String product, @Rate long marginRate) implements Command {}

    /**
     * Completes once every holder of the limit has answered a recall.
     *
     * @param id a member or a group, or null for the product's default in {@code scope}
     * @param limit weighted lots per side
     */
    record SetPositionLimit(Scope scope, @Nullable String id, String product, long limit) implements Command {}

    record SetMaxOrderQuantity(String product, long quantity) implements Command {}

    /**
     * While halted, nothing trades, and new orders and replaces are rejected. Resting orders stay, and can be cancelled.
     *
     * @param product null for the whole market, whose halt is independent of those of the products
     */
    record SetHalt(@Nullable String product, boolean halted) implements Command {}

    /** Replaces today's price limits of all of the listed contracts, or of none. */
    record SetPriceLimits(List<PriceLimits> limits) implements Command {
        public SetPriceLimits {
            checkRowCount("limits", limits);
        }
    }

    /** Adds all of the rows, or none. A contract or a spread may name a product of the same command. */
    record AddListings(List<NewProduct> products, List<NewContract> contracts, List<NewSpread> spreads)
            implements Command {
        public AddListings {
            checkRowCount("products", products);
            checkRowCount("contracts", contracts);
            checkRowCount("spreads", spreads);
        }
    }

    /** A change of the hedge credit. It completes once each live order is funded under it, or has ended. */
    sealed interface HedgeCommand extends Command {}

    /** Sets the credit rate of an existing spread, which keeps its priority. */
    record SetSpread(SpreadLegs legs, @Rate long creditRate) implements HedgeCommand {}

    record RemoveSpread(SpreadLegs legs) implements HedgeCommand {}

    record SetCalendarCharge(String product, @Cents long calendarCharge) implements HedgeCommand {}

    /** Identifies a spread. The order of the two legs does not matter. */
    record SpreadLegs(String productA, int ratioA, String productB, int ratioB) {}

    /** A change of positions. It first cancels the closes that reserve the lots which it closes, and passes a kill switch. */
    sealed interface PositionCommand extends Command {}

    /**
     * Sends an immediate-or-cancel close to the book. It is rejected if no lot trades.
     *
     * @param side {@code SELL} reduces the long position, and {@code BUY} the short one
     * @param price null for a market order
     */
    record Liquidate(
            String account,
            String contract,
            Side side,
            long quantity,
            @JsonInclude(Include.NON_NULL) @Price @Nullable Long price)
            implements PositionCommand {}

    /** Books a trade off the book. Each side needs the funds and the lots that an order at {@code price} would. */
    record EnterTrade(String contract, long quantity, @Price long price, TradeSide buyer, TradeSide seller)
            implements PositionCommand {}

    /**
     * Closes lots of one account and opens them in another, like an {@link EnterTrade}.
     *
     * @param price null for the mark
     */
    record TransferPosition(
            String fromAccount,
            String toAccount,
            String contract,
            boolean longSide,
            long quantity,
            @JsonInclude(Include.NON_NULL) @Price @Nullable Long price)
            implements PositionCommand {}

    /** Reverses a trade of the current trading day at its price, whatever the funds and limits. {@code RiskDesk.findTrade} reads it from the archive. */
    record BustTrade(
            long tradeId,
            int tradingDay,
            String contract,
            long quantity,
            @Price long price,
            TradeSide buyer,
            TradeSide seller)
            implements PositionCommand {}

    /** {@code AUTO} closes if the account holds the whole quantity on the other side, and otherwise opens. */
    record TradeSide(String account, Effect effect) {}

    /**
     * Moves an account and its held lots to another group, whatever that group's limits. Its live orders are cancelled, and new ones
     * rejected until the command completes.
     *
     * @param group as in {@link NewAccount}
     */
    record SetGroup(String account, @Nullable String group) implements Command {}

    /**
     * Moves accounts to another gateway. Their live orders are cancelled. From a lost gateway, it waits for the fence. It is
     * refused during a settlement, and refuses one.
     */
    sealed interface MoveCommand extends Command {
        int gateway();
    }

    record MoveAccount(String account, int gateway) implements MoveCommand {}

    /** Moves all accounts of {@code sourceGateway}. */
    record MoveAllAccounts(int sourceGateway, int gateway) implements MoveCommand {}

    /** Adds a member without funds. {@code tokenHash} is the SHA-256 of its token in lower-case hexadecimal. */
    record AddMember(String member, String tokenHash) implements Command {}

    /** Replaces a member's token for later logons. */
    record SetMemberToken(String member, String tokenHash) implements Command, MemberScoped {}

    /**
     * Adds a user to {@code member}, or to the exchange if that is null.
     *
     * @param accounts limits a trader or a viewer. Null stands for all of the member's accounts, later ones too
     */
    record AddUser(
            @Nullable String member,
            String user,
            AccessRole role,
            @Nullable List<String> accounts,
            String tokenHash) implements Command, MemberScoped {}

    /** Changes what is not null. {@code accounts} replaces the user's list, and {@code allAccounts} removes it. */
    record ChangeUser(
            @Nullable String member,
            String user,
            @Nullable AccessRole role,
            @Nullable List<String> accounts,
            @JsonInclude(Include.NON_NULL) @Nullable Boolean allAccounts)
            implements Command, MemberScoped {
        public ChangeUser {
            allAccounts = normalizeFlag(allAccounts);
        }
    }

    record SetUserToken(@Nullable String member, String user, String tokenHash) implements Command, MemberScoped {}

    /** Revokes the user's token. Its orders stay, unless their session cancels on disconnect. */
    record RemoveUser(@Nullable String member, String user) implements Command, MemberScoped {}

    /**
     * Only shard 0's leader sends this. It revokes {@code revokedHashes}, and adds {@code users} if {@code fileRevision} exceeds that of all
     * earlier imports.
     */
    record ImportUsers(int fileRevision, List<FileUser> users, List<String> revokedHashes) implements Command {}

    /** An entry of the credentials file: an operator, a read-only user or a member. */
    record FileUser(String name, AccessRole role, String tokenHash) {}

    /** Adds all of {@code accounts}, or none. */
    record AddAccounts(List<NewAccount> accounts) implements Command {
        public AddAccounts {
            checkRowCount("accounts", accounts);
        }
    }

    /** While engaged, the party's new orders and replaces are rejected, and its live orders are cancelled. */
    record SetKillSwitch(Scope scope, String id, boolean engaged) implements Command {}

    /** The member's own kill switch of {@code account}, or of all its accounts if that is null. It is independent of the exchange's. */
    record SetMemberKillSwitch(String member, @Nullable String account, boolean engaged)
            implements Command, MemberScoped {}

    /**
     * Applies all of {@code updates} or none: to the own limits of {@code member}, or to the exchange's if that is null. It completes once
     * no live order exceeds the new limits.
     */
    record SetAccountLimits(@Nullable String member, List<AccountLimit.Update> updates)
            implements Command, MemberScoped {
        public SetAccountLimits {
            AccountLimit.checkUpdateCount(updates);
        }
    }

    /** Binds later orders and replaces. A value that is null removes the protection. */
    sealed interface ProtectionCommand extends Command {}

    /** No order buys more than {@code ticks} above its contract's mark, or sells that far below. */
    record SetPriceBand(
            String product,
            @JsonInclude(Include.NON_NULL) @Nullable Long ticks) implements ProtectionCommand {}

    record SetMaxOrderValue(
            String product,
            @JsonInclude(Include.NON_NULL) @Cents @Nullable Long value) implements ProtectionCommand {}

    /** Limits the member's new orders and replaces at each gateway. */
    record SetRateLimit(
            String member,
            @JsonInclude(Include.NON_NULL) @Nullable Long requestsPerSecond) implements ProtectionCommand {}

    /** While exempt, and until the next settlement at most, the member's closes need no funds. */
    record SetCloseExemption(String member, boolean exempt) implements Command {}

    /** Lets the member withdraw its settlement gains so far, although some member's cash is negative. */
    record ReleaseGains(String member) implements Command {}

    /**
     * Ends the trading day and starts the next. A contract that {@code prices} omits settles at its mark, and its daily
     * limits move by as much as its settlement price.
     *
     * @param tradingDay unless null, the command is rejected on any other day, so that two operators settle it once
     * @param allowOutsideLimits accepts a settlement price outside the limits of the day that ends
     * @param allowMissingPrices accepts that {@code prices} omits a contract with open positions
     * @param expiries the contracts that expire, which {@code prices} omits. It is null instead of empty
     */
    record Settle(
            @Nullable Integer tradingDay,
            List<ContractPrices> prices,
            @JsonInclude(Include.NON_NULL) @Nullable Boolean allowOutsideLimits,
            @JsonInclude(Include.NON_NULL) @Nullable Boolean allowMissingPrices,
            @JsonInclude(Include.NON_NULL) @Nullable List<Expiry> expiries)
            implements Command {
        public Settle {
            checkRowCount("expiries", expiries);
            expiries = expiries == null || expiries.isEmpty() ? null : expiries;
            checkRowCount("prices", prices);
            allowOutsideLimits = normalizeFlag(allowOutsideLimits);
            allowMissingPrices = normalizeFlag(allowMissingPrices);
        }

        public Settle(
                @Nullable Integer tradingDay,
                List<ContractPrices> prices,
                @Nullable Boolean allowOutsideLimits,
                @Nullable Boolean allowMissingPrices) {
            this(tradingDay, prices, allowOutsideLimits, allowMissingPrices, null);
        }

        public Settle(@Nullable Integer tradingDay, List<ContractPrices> prices) {
            this(tradingDay, prices, null, null);
        }

        /** Settles whichever day is current. */
        public Settle(List<ContractPrices> prices) {
            this(null, prices);
        }

        /** Returns a command that settles every contract of the current day at its mark. */
        public static Settle createAtMarks() {
            return new Settle(null, List.of(), null, true);
        }
    }

    /** {@code group} is null or empty for none. A new group name creates the group, unless it differs from another only in letter case. */
    record NewAccount(
            String account,
            String member,
            int gateway,
            @Nullable String group) {}

    /** A contract's settlement price, the next day's price limits and, unless null, its new minimum margin. */
    record ContractPrices(
            String contract,
            @Price long settlementPrice,
            @Price long lowerLimit,
            @Price long upperLimit,
            @JsonInclude(Include.NON_NULL) @Cents @Nullable Long minMargin) {
        public ContractPrices(String contract, long settlementPrice, long lowerLimit, long upperLimit) {
            this(contract, settlementPrice, lowerLimit, upperLimit, null);
        }
    }

    /** The positions in {@code contract} close at {@code finalPrice}, which may lie between ticks. */
    record Expiry(String contract, @Price long finalPrice) {}

    /** A row of {@code products.csv}. */
    record NewProduct(
            String product,
            @Rate long marginRate,
            @Cents long calendarCharge,
            long memberLimit,
            long groupLimit,
            @JsonInclude(Include.NON_NULL) @Nullable Long maxOrderQuantity,
            @JsonInclude(Include.NON_NULL) @Nullable String lead,
            @JsonInclude(Include.NON_NULL) @Nullable Long markVolume) {
        /** Creates a product with the default lead and mark volume. */
        public NewProduct(
                String product,
                long marginRate,
                long calendarCharge,
                long memberLimit,
                long groupLimit,
                @Nullable Long maxOrderQuantity) {
            this(product, marginRate, calendarCharge, memberLimit, groupLimit, maxOrderQuantity, null, null);
        }
    }

    /** A row of {@code contracts.csv}. {@code settlementPrice} stands for the price at the last settlement. */
    record NewContract(
            String contract,
            String product,
            int engine,
            @Price long multiplier,
            @Price long tickSize,
            @Price long settlementPrice,
            @Price long lowerLimit,
            @Price long upperLimit,
            @Cents long minMargin,
            int weight) {}

    /** A row of {@code spreads.csv}, with a lower priority than the existing ones. */
    record NewSpread(
            String productA,
            int ratioA,
            String productB,
            int ratioB,
            @Rate long creditRate) {}

    record PriceLimits(
            String contract, @Price long lowerLimit, @Price long upperLimit) {}

    private static @Nullable Boolean normalizeFlag(@Nullable Boolean flag) {
        return Boolean.TRUE.equals(flag) ? flag : null;
    }

    /** {@code rows} is null if the JSON omits it, which {@link AdminJson#read} reports. */
    private static void checkRowCount(String field, @Nullable List<?> rows) {
        if (rows != null && rows.size() > MAX_ROW_COUNT) {
            throw new InvalidInputException(
                    field + " has " + rows.size() + " rows, and the maximum is " + MAX_ROW_COUNT);
        }
    }
}
