package io.tidemark.verifier.input;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** The exchange directory of {@code docs/formats.md}. Money is in cents. */
public final class ExchangeFiles {
    public static final BigDecimal MAX_MARK_FACTOR = BigDecimal.valueOf(4);

    public record Product(String name, BigDecimal marginRate, long calendarCharge, long memberLimit, long groupLimit) {}

    public record Contract(
            String name,
            Product product,
            long engine,
            BigDecimal multiplier,
            BigDecimal tickSize,
            BigDecimal lowerLimit,
            BigDecimal upperLimit,
            BigDecimal settlementPrice,
            BigDecimal marketOrderPrice,
            long minMargin,
            long weight) {
        public BigDecimal computeLotValue(BigDecimal price) {
            return price.multiply(multiplier).setScale(2, RoundingMode.HALF_UP);
        }

        public boolean isValidMark(BigDecimal price) {
            return price.remainder(tickSize).signum() == 0
                    && price.abs().compareTo(marketOrderPrice.multiply(MAX_MARK_FACTOR)) <= 0;
        }

        public long computeLotMargin(BigDecimal price) {
            BigDecimal cents = price.abs()
                    .multiply(multiplier)
                    .multiply(product.marginRate())
                    .movePointRight(2);
            return Math.max(minMargin, cents.setScale(0, RoundingMode.CEILING).longValueExact());
        }
    }

    public record Account(String name, String member, String group) {}

    public record Spread(Product productA, long ratioA, Product productB, long ratioB, BigDecimal creditRate) {}

    /** One side of an account's position in one contract. */
    public record Position(Account account, Contract contract, boolean isLong) {}

    private record LimitKey(String scope, String owner, String product) {}

    public final Map<String, Contract> contracts = new LinkedHashMap<>();
    public final Map<String, Long> equities = new HashMap<>();
    public final Map<String, Account> accounts = new HashMap<>();
    public final Map<Position, Long> carriedLots = new HashMap<>();
    public final List<Spread> spreads = new ArrayList<>();
    /** One account of each group. */
    private final Map<String, Account> accountsByGroup = new HashMap<>();

    private final Map<String, Product> products = new HashMap<>();
    private final Map<LimitKey, Long> limits = new HashMap<>();

    public ExchangeFiles(Path directory) throws IOException {
        CsvRow.readFile(directory.resolve("products.csv"), this::addProduct);
        CsvRow.readFile(directory.resolve("contracts.csv"), this::addContract);
        CsvRow.readFile(
                directory.resolve("members.csv"), row -> equities.put(row.getText("member"), row.getCents("equity")));
        CsvRow.readFile(directory.resolve("accounts.csv"), this::addAccount);
        readOptionalFile(directory.resolve("positions.csv"), this::addPosition);
        readOptionalFile(directory.resolve("limits.csv"), this::addLimit);
        readOptionalFile(directory.resolve("spreads.csv"), this::addSpread);
    }

    /** {@code scope} is {@code member} or {@code group}. */
    public long getLimit(String scope, String owner, Product product) {
        long defaultLimit = scope.equals("member") ? product.memberLimit() : product.groupLimit();
        return limits.getOrDefault(new LimitKey(scope, owner, product.name()), defaultLimit);
    }

    public long getEquity(String member) {
        return equities.getOrDefault(member, 0L);
    }

    private static void readOptionalFile(Path file, Consumer<CsvRow> consumer) throws IOException {
        if (Files.exists(file)) {
            CsvRow.readFile(file, consumer);
        }
    }

    private void addProduct(CsvRow row) {
        String name = row.getText("product");
        products.put(
                name,
                new Product(
                        name,
                        row.getDecimal("margin_rate"),
                        row.getCents("calendar_charge"),
                        row.getLong("member_limit"),
                        row.getLong("group_limit")));
    }

    private void addContract(CsvRow row) {
        String name = row.getText("contract");
        contracts.put(
                name,
                new Contract(
                        name,
                        row.resolveName("product", products),
                        row.getLong("engine"),
                        row.getDecimal("multiplier"),
                        row.getDecimal("tick_size"),
                        row.getDecimal("lower_limit"),
                        row.getDecimal("upper_limit"),
                        row.getDecimal("settlement_price"),
                        row.getDecimal("lower_limit")
                                .abs()
                                .max(row.getDecimal("upper_limit").abs()),
                        row.getCents("min_margin"),
                        row.getLong("weight")));
    }

    private void addAccount(CsvRow row) {
        String name = row.getText("account");
        row.resolveName("member", equities);
        var account = new Account(name, row.getText("member"), row.getText("group"));
        accounts.put(name, account);
        accountsByGroup.put(account.group(), account);
    }

    private void addPosition(CsvRow row) {
        for (String side : List.of("long", "short")) {
            if (row.getLong(side) > 0) {
                var position = new Position(
                        row.resolveName("account", accounts),
                        row.resolveName("contract", contracts),
                        side.equals("long"));
                carriedLots.put(position, row.getLong(side));
            }
        }
    }

    private void addLimit(CsvRow row) {
        String scope = row.getText("scope").toLowerCase(Locale.ROOT);
        switch (scope) {
            case "member" -> row.resolveName("id", equities);
            case "group" -> row.resolveName("id", accountsByGroup);
            default -> throw new IllegalArgumentException("scope '" + scope + "' must be member or group");
        }
        limits.put(
                new LimitKey(
                        scope,
                        row.getText("id"),
                        row.resolveName("product", products).name()),
                row.getLong("limit"));
    }

    private void addSpread(CsvRow row) {
        spreads.add(new Spread(
                row.resolveName("product_a", products),
                row.getLong("ratio_a"),
                row.resolveName("product_b", products),
                row.getLong("ratio_b"),
                row.getDecimal("credit_rate")));
    }
}
