package io.tidemark.verifier;

import io.tidemark.verifier.input.CsvRow;
import io.tidemark.verifier.input.ExchangeFiles;
import io.tidemark.verifier.input.ExchangeFiles.Contract;
import io.tidemark.verifier.input.SettingHistory;
import io.tidemark.verifier.report.Findings;
import io.tidemark.verifier.report.Promise;
import io.tidemark.verifier.state.Fill;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** The listings, halts, price limits and expiries of a history, and the checks of its trades and rejections against them. */
final class ContractChanges {
    private record Limits(BigDecimal lower, BigDecimal upper) {
        boolean includesPrice(BigDecimal price) {
            return price.compareTo(lower) >= 0 && price.compareTo(upper) <= 0;
        }
    }

    private record Interval(long sentUs, long completedUs) {}

    /** The name of the whole market among those of the products. */
    private static final String MARKET = "";

    private final ExchangeFiles exchange;
    private final long clockSkewUs;
    private final Map<String, SettingHistory<Boolean>> halts = new HashMap<>();
    private final Map<Contract, SettingHistory<Limits>> limits = new HashMap<>();
    private final Map<Contract, CsvRow> listings = new HashMap<>();
    private final Map<Contract, CsvRow> expiries = new HashMap<>();
    private final Map<Interval, Set<Contract>> pricedContractsBySettlement = new HashMap<>();

    ContractChanges(ExchangeFiles exchange, long clockSkewUs) {
        this.exchange = exchange;
        this.clockSkewUs = clockSkewUs;
    }

    void addChange(CsvRow row) {
        switch (row.getText("action")) {
            case "halt", "resume" ->
                getHalts(row.getText("name"))
                        .addChange(getSentUs(row), getCompletedUs(row), row.hasText("action", "halt"));
            case "price_limits", "settle" ->
                getLimits(row.resolveName("name", exchange.contracts))
                        .addChange(
                                getSentUs(row),
                                getCompletedUs(row),
                                new Limits(row.getDecimal("lower_limit"), row.getDecimal("upper_limit")));
            case "list" -> listings.put(row.resolveName("name", exchange.contracts), row);
            case "expire" -> expiries.put(row.resolveName("name", exchange.contracts), row);
            default -> throw new IllegalArgumentException("action '" + row.getText("action") + "' is unknown");
        }
        if (row.hasText("action", "settle") || row.hasText("action", "expire")) {
            pricedContractsBySettlement
                    .computeIfAbsent(new Interval(getSentUs(row), getCompletedUs(row)), interval -> new HashSet<>())
                    .add(row.resolveName("name", exchange.contracts));
        }
    }

    /** Returns the earliest time at which an expiry can have closed the contract's positions. */
    OptionalLong findExpiryUs(Contract contract) {
        CsvRow expiry = expiries.get(contract);
        return expiry == null ? OptionalLong.empty() : OptionalLong.of(getSentUs(expiry));
    }

    /** Returns whether a gateway can have started a trading day between {@code startUs} and {@code endUs}. */
    boolean mayHaveSettled(long startUs, long endUs) {
        return pricedContractsBySettlement.keySet().stream()
                .anyMatch(settlement -> settlement.sentUs() <= endUs && startUs <= settlement.completedUs());
    }

    /** Returns the least price at which a market order can have frozen. */
    BigDecimal getMinMarketOrderPrice(Contract contract) {
        return getLimits(contract)
                .streamValues()
                .map(value -> value.lower().abs().max(value.upper().abs()))
                .reduce(contract.marketOrderPrice(), BigDecimal::min);
    }

    /** The trade happened between {@code earliestUs} and the arrival of the fill. */
    void checkFill(Fill fill, long earliestUs, Findings findings) {
        Contract contract = fill.position().contract();
        long latestUs = fill.receivedUs();
        CsvRow listing = listings.get(contract);
        CsvRow expiry = expiries.get(contract);
        boolean mayHaveBeenOpen = (listing == null || getSentUs(listing) <= latestUs)
                && (expiry == null || earliestUs <= getCompletedUs(expiry))
                && getHalts(MARKET).allowsValue(earliestUs, latestUs, isHalted -> !isHalted)
                && getHalts(contract.product().name()).allowsValue(earliestUs, latestUs, isHalted -> !isHalted);
        findings.checkRule(
                Promise.MATCHING,
                mayHaveBeenOpen,
                "a contract trades only while it is listed, not halted and not expired",
                fill);
        findings.checkRule(
                Promise.MATCHING,
                getLimits(contract).allowsValue(earliestUs, latestUs, value -> value.includesPrice(fill.price())),
                "a trade is within the price limits",
                fill);
    }

    /** Checks a rejection of the new order {@code request}. */
    void checkRejection(CsvRow event, CsvRow request, Findings findings) {
        Contract contract = exchange.contracts.get(request.getText("contract"));
        if (contract == null) {
            return;
        }
        long sentUs = request.getLong("time_us");
        long receivedUs = event.getLong("time_us");
        if (event.hasText("reason", "halted")) {
            boolean mayHaveBeenHalted = getHalts(MARKET).allowsValue(sentUs, receivedUs, isHalted -> isHalted)
                    || getHalts(contract.product().name()).allowsValue(sentUs, receivedUs, isHalted -> isHalted)
                    || mayLackSettlementPrice(contract, sentUs, receivedUs);
            findings.checkRule(Promise.MATCHING, mayHaveBeenHalted, "only a halt gives the reason halted", event);
        } else if (event.hasText("reason", "unknown_contract")) {
            CsvRow listing = listings.get(contract);
            findings.checkRule(
                    Promise.MATCHING,
                    listing != null && sentUs <= getCompletedUs(listing),
                    "a listed contract is known",
                    event);
        }
    }

    /** A settlement halts the contracts for which it has no price. */
    private boolean mayLackSettlementPrice(Contract contract, long startUs, long endUs) {
        return pricedContractsBySettlement.entrySet().stream()
                .anyMatch(settlement -> settlement.getKey().sentUs() <= endUs
                        && startUs <= settlement.getKey().completedUs()
                        && !settlement.getValue().contains(contract));
    }

    private long getSentUs(CsvRow change) {
        return change.getLong("sent_us") - clockSkewUs;
    }

    private long getCompletedUs(CsvRow change) {
        return change.getLong("completed_us") + clockSkewUs;
    }

    private SettingHistory<Boolean> getHalts(String product) {
        return halts.computeIfAbsent(product, name -> new SettingHistory<>(false));
    }

    private SettingHistory<Limits> getLimits(Contract contract) {
        return limits.computeIfAbsent(
                contract, key -> new SettingHistory<>(new Limits(key.lowerLimit(), key.upperLimit())));
    }
}
