package io.tidemark.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.admin.FixedPoint.Cents;
import io.tidemark.protocol.admin.FixedPoint.Price;
import io.tidemark.protocol.admin.FixedPoint.Rate;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The current reference data that every member may see. A product's or a contract's index is its list position.
 *
 * @param tradingDay starts at 1 and increases with each settlement
 */
public record ExchangeInfo(
        int tradingDay, List<ProductInfo> products, List<ContractInfo> contracts, boolean marketHalted) {
    public record ProductInfo(
            String product,
            @Rate long marginRate,
            @Cents long calendarCharge,
            long memberLimit,
            long groupLimit,
            long maxOrderQuantity,
            boolean halted) {
        public BigDecimal decimalMarginRate() {
            return FixedPoint.convertRate(marginRate);
        }

        public BigDecimal decimalCalendarCharge() {
            return FixedPoint.convertCents(calendarCharge);
        }
    }

    public record ContractInfo(
            String contract,
            String product,
            int engine,
            @Price long multiplier,
            @Price long tickSize,
            @Price long settlementPrice,
            @Price long lowerLimit,
            @Price long upperLimit,
            @Cents long minMargin,
            int weight,
            @Price long mark,
            ContractStatus status) {
        public BigDecimal decimalMultiplier() {
            return FixedPoint.convertPrice(multiplier);
        }

        public BigDecimal decimalTickSize() {
            return FixedPoint.convertPrice(tickSize);
        }

        public BigDecimal decimalSettlementPrice() {
            return FixedPoint.convertPrice(settlementPrice);
        }

        public BigDecimal decimalLowerLimit() {
            return FixedPoint.convertPrice(lowerLimit);
        }

        public BigDecimal decimalUpperLimit() {
            return FixedPoint.convertPrice(upperLimit);
        }

        public BigDecimal decimalMinMargin() {
            return FixedPoint.convertCents(minMargin);
        }

        public BigDecimal decimalMark() {
            return FixedPoint.convertPrice(mark);
        }
    }

    /** {@code group} is empty for an account that belongs to no group. */
    public record AccountInfo(
            String account, int accountIndex, String member, int memberIndex, int gateway, String group) {}

    /**
     * The contract that a product's marks follow.
     *
     * @param designated whether an operator has chosen the lead
     * @param idle whether the product's other contracts keep trading while the lead has no trade and no two-sided quote
     */
    public record LeadInfo(
            String product,
            String lead,
            boolean designated,
            boolean idle,
            long markVolume,
            MarkSource markSource,
            boolean staleFeed) {}

    /** A row of {@code spreads.csv}. The spread with {@code priority} 1 applies first. */
    public record SpreadInfo(
            int priority,
            String productA,
            int ratioA,
            String productB,
            int ratioB,
            @Rate long creditRate) {
        public BigDecimal decimalCreditRate() {
            return FixedPoint.convertRate(creditRate);
        }
    }

    /** {@code owner} is the member whose own kill switch this is, or null for the exchange's. */
    public record KillSwitchInfo(
            Scope scope,
            String id,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String owner) {}

    public record MemberLocation(int shard, List<Integer> gateways) {}

    /** Of a product or of a member. A value that is null is not set. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record ProtectionInfo(
            @Nullable String product,
            @Nullable Long priceBandTicks,
            @Cents @Nullable Long maxOrderValue,
            @Nullable String member,
            @Nullable Long requestsPerSecond) {}
}
