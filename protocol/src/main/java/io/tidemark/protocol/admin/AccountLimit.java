package io.tidemark.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.FixedPoint.Cents;
import io.tidemark.protocol.base.InvalidInputException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The limits of an account. The exchange and the account's member each have their own, and the stricter value binds. */
public final class AccountLimit {
    /** Of one command. Shard 0 applies it in one log entry, which must take far less than the election timeout. */
    public static final int MAX_UPDATE_COUNT = 2_000;

    /** The ordinals are stored. */
    public enum Kind {
        /** In cents: the account's margin requirement, plus what its orders freeze. */
        CREDIT,
        MAX_ORDER_QUANTITY,
        /** In cents. */
        MAX_ORDER_VALUE,
        /** In weighted lots of one product: those held, plus those of live opening orders. */
        MAX_LONG,
        MAX_SHORT,
        /** As a number, it is 0 if the account may only close, and otherwise 1. */
        CLOSE_ONLY,
        /** Replaces the self-match id of the account's new orders. The exchange's takes precedence over the member's. */
        SELF_MATCH_ID,
        /** The only products in which the account may open. It is no number. */
        PRODUCTS;

        /** Returns whether a product can have a value of its own. */
        public boolean isPerProduct() {
            return this != CREDIT && this != SELF_MATCH_ID && this != PRODUCTS;
        }

        /** Returns the number of decimals in the text of a value. */
        public int getScale() {
            return this == CREDIT || this == MAX_ORDER_VALUE ? Money.SCALE : 0;
        }
    }

    /** A value that is null is not set. */
    @JsonInclude(Include.NON_NULL)
    public record Values(
            @Cents @Nullable Long credit,
            @Nullable Long maxOrderQuantity,
            @Cents @Nullable Long maxOrderValue,
            @Nullable Long maxLong,
            @Nullable Long maxShort,
            @Nullable Boolean closeOnly,
            @Nullable Long selfMatchId,
            @Nullable List<String> products) {
        public static final Values NONE = create(kind -> null, null);

        public static Values create(Function<Kind, @Nullable Long> numbers, @Nullable List<String> products) {
            Long opening = numbers.apply(Kind.CLOSE_ONLY);
            return new Values(
                    numbers.apply(Kind.CREDIT),
                    numbers.apply(Kind.MAX_ORDER_QUANTITY),
                    numbers.apply(Kind.MAX_ORDER_VALUE),
                    numbers.apply(Kind.MAX_LONG),
                    numbers.apply(Kind.MAX_SHORT),
                    opening == null ? null : opening == 0,
                    numbers.apply(Kind.SELF_MATCH_ID),
                    products);
        }

        public Values withLimit(Kind changedKind, long value) {
            return create(kind -> kind == changedKind ? Long.valueOf(value) : findNumber(kind), products);
        }

        public Values withCloseOnly(boolean isCloseOnly) {
            return withLimit(Kind.CLOSE_ONLY, isCloseOnly ? 0 : 1);
        }

        public Values withProducts(List<String> allowedProducts) {
            return create(this::findNumber, allowedProducts);
        }

        public @Nullable Long findNumber(Kind kind) {
            return switch (kind) {
                case CREDIT -> credit;
                case MAX_ORDER_QUANTITY -> maxOrderQuantity;
                case MAX_ORDER_VALUE -> maxOrderValue;
                case MAX_LONG -> maxLong;
                case MAX_SHORT -> maxShort;
                case CLOSE_ONLY -> closeOnly == null ? null : Long.valueOf(closeOnly ? 0 : 1);
                case SELF_MATCH_ID -> selfMatchId;
                case PRODUCTS -> null;
            };
        }
    }

    /**
     * Sets some limits of {@code account}, removes others, and keeps the rest.
     *
     * @param product null for the default, which applies to each product without a value of its own. It has no effect on a kind
     *     that is not {@linkplain Kind#isPerProduct per product}
     */
    @JsonInclude(Include.NON_NULL)
    public record Update(
            String account,
            @Nullable String product,
            @Nullable Values set,
            @Nullable List<Kind> remove) {
        public Update(String account, @Nullable String product, Values set) {
            this(account, product, set, null);
        }
    }

    /** {@code owner} is the member for its own limits, and null for the exchange's. */
    public record Row(
            String account,
            String member,
            @Nullable String owner,
            @Nullable String product,
            Values limits) {}

    private AccountLimit() {}

    /** {@code updates} is null if the JSON omits it, which {@link AdminJson#read} reports. */
    static void checkUpdateCount(@Nullable List<Update> updates) {
        if (updates != null && updates.size() > MAX_UPDATE_COUNT) {
            throw new InvalidInputException(
                    "updates has " + updates.size() + " rows, and the maximum is " + MAX_UPDATE_COUNT);
        }
    }
}
