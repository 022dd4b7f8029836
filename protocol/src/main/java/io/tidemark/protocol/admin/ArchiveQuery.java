package io.tidemark.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.FixedPoint.Cents;
import io.tidemark.protocol.admin.FixedPoint.Price;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A query of a member's archived rows of type {@code T}, to the member's shard. See docs/archive.md. */
public sealed interface ArchiveQuery<T> extends AdminRequest<ArchivePage<T>> {
    Selection selection();

    @Override
    default boolean isServedBy(Role role) {
        return role == Role.LEDGER;
    }

    @Override
    default ArchivePage<T> readResult(GroupView view) {
        throw new UnsupportedOperationException("the archive is on a node's disk, not in a GroupView");
    }

    /**
     * The page to read.
     *
     * @param account null for all of the member's accounts
     * @param cursor the {@code nextCursor} of the previous page, or null for the first
     */
    record Selection(
            String member,
            int tradingDay,
            @Nullable String account,
            @Nullable String cursor) {
        private static final Pattern CURSOR_FORMAT = Pattern.compile("[0-9]{1,9}-[0-9]{1,9}");

        public Selection {
            if (cursor != null && !CURSOR_FORMAT.matcher(cursor).matches()) {
                throw new InvalidInputException(
                        "cursor: " + Decimals.quote(cursor) + " is not the next_cursor of a page");
            }
        }
    }

    /**
     * One side of a trade. {@code timeUs} is the engine's Unix time of the match.
     *
     * @param correction the kind of the desk's command that caused it, or null. The reversal of a bust has the id of the busted trade
     */
    record Fill(
            long timeUs,
            long tradeId,
            String account,
            String contract,
            Side side,
            Effect effect,
            long quantity,
            @Price long price,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Reason correction) {
        public BigDecimal decimalPrice() {
            return FixedPoint.convertPrice(price);
        }
    }

    /** A transfer that has moved money. {@code timeUs} is the shard's Unix time. */
    record Transfer(
            long timeUs,
            long transferId,
            TransferType type,
            @Cents long amount) {
        public BigDecimal decimalAmount() {
            return FixedPoint.convertCents(amount);
        }
    }

    /** An account's profit of a day. The statement's profit is the sum over the member's accounts. */
    record AccountProfit(String account, @Cents long profit) {
        public BigDecimal decimalProfit() {
            return FixedPoint.convertCents(profit);
        }
    }

    /** An account's lots at a settlement. */
    record SettledPosition(
            String account,
            String contract,
            long longLots,
            long shortLots,
            @Price long settlementPrice) {
        public BigDecimal decimalSettlementPrice() {
            return FixedPoint.convertPrice(settlementPrice);
        }
    }

    /** Lists fills in the order in which the shard applied them. */
    record ListFills(Selection selection) implements ArchiveQuery<Fill> {}

    record ListTransfers(Selection selection) implements ArchiveQuery<Transfer> {
        public ListTransfers {
            if (selection != null && selection.account() != null) {
                throw new InvalidInputException("account: a transfer belongs to a member, not to an account");
            }
        }
    }

    /** Lists the accounts that ended a settled day with a profit, a loss or a position. */
    record ListAccountProfits(Selection selection) implements ArchiveQuery<AccountProfit> {}

    record ListSettledPositions(Selection selection) implements ArchiveQuery<SettledPosition> {}
}
