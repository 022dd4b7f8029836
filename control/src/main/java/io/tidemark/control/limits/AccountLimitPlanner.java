package io.tidemark.control.limits;

import io.tidemark.control.user.UserPlanner;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.limits.AccountLimitStore;
import io.tidemark.reference.limits.LimitLevels;
import io.tidemark.reference.limits.LimitTable;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.settings.ExchangeSettings;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Validates a {@code SetAccountLimits}, and computes the resulting limits. It changes no state. */
public final class AccountLimitPlanner {
    /** The products with a value of their own, at one level. It keeps an account's limits within a channel message. */
    static final int MAX_PRODUCTS_PER_ACCOUNT = 250;

    /** The same for all accounts of a member at its own level, so that a risk user cannot fill the heap of shard 0. */
    static final int MAX_PRODUCTS_PER_MEMBER = 100_000;

    private record Setting(Kind kind, int product) {}

    private final ReferenceData data;
    private final AccountLimitStore store;
    private final @Nullable String member;
    private final SortedMap<Integer, Map<Integer, LimitLevels>> levelsByGateway = new TreeMap<>();
    private int addedProductCount;

    /** Throws an {@link InvalidInputException} that names a bad field and its account. */
    public AccountLimitPlanner(ExchangeSettings settings, Command.SetAccountLimits command) {
        data = settings.getReferenceData();
        store = settings.getAccountLimits();
        member = command.member();
        if (command.updates().isEmpty()) {
            throw new InvalidInputException("updates must not be empty");
        }
        command.updates().stream()
                .collect(Collectors.groupingBy(AccountLimit.Update::account, LinkedHashMap::new, Collectors.toList()))
                .forEach(this::planAccount);
        if (member != null && addedProductCount > 0) {
            checkProductCount(data.requireMember(member));
        }
    }

    public List<byte[]> encodeMessages() {
        return levelsByGateway.entrySet().stream()
                .flatMap(entry -> AccountLimitStore.encodeUpdates(entry.getKey(), entry.getValue()).stream())
                .toList();
    }

    public int countAccounts() {
        return levelsByGateway.values().stream().mapToInt(Map::size).sum();
    }

    /** Returns the gateways of the accounts. */
    public BitSet getGateways() {
        var gateways = new BitSet();
        levelsByGateway.keySet().forEach(gateways::set);
        return gateways;
    }

    private void planAccount(String name, List<AccountLimit.Update> updates) {
        int account = member == null ? data.requireAccount(name) : UserPlanner.requireOwnAccount(data, member, name);
        LimitLevels levels = store.getLevels(account);
        LimitTable previous = levels.getLevel(/* isOfMember= */ member != null);
        LimitTable.Builder builder = previous.toBuilder();
        Map<Setting, Object> assignedValues = new HashMap<>();
        LimitTable limits;
        try {
            updates.forEach(update -> applyUpdate(update, builder, assignedValues));
            limits = builder.build();
            Bounds.checkRange(
                    "the number of products with limits", limits.getProductCount(), 0, MAX_PRODUCTS_PER_ACCOUNT);
        } catch (InvalidInputException error) {
            throw new InvalidInputException("account " + Decimals.quote(name) + ": " + error.getMessage(), error);
        }
        addedProductCount += limits.getProductCount() - previous.getProductCount();
        levelsByGateway
                .computeIfAbsent(data.getAccountGateway(account), gateway -> new LinkedHashMap<>())
                .put(account, levels.withLevel(/* isOfMember= */ member != null, limits));
    }

    private void applyUpdate(
            AccountLimit.Update update, LimitTable.Builder builder, Map<Setting, Object> assignedValues) {
        AccountLimit.Values values = Objects.requireNonNullElse(update.set(), AccountLimit.Values.NONE);
        List<Kind> removedKinds = Objects.requireNonNullElse(update.remove(), List.of());
        if (values.equals(AccountLimit.Values.NONE) && removedKinds.isEmpty()) {
            throw new InvalidInputException("no limit is set or removed");
        }
        int product = update.product() == null ? LimitTable.ALL_PRODUCTS : data.requireProduct(update.product());
        for (Kind kind : LimitTable.COLUMNS) {
            Long value = values.findNumber(kind);
            var setting = new Setting(kind, kind.isPerProduct() ? product : LimitTable.ALL_PRODUCTS);
            if (value != null) {
                checkRange(kind, value);
                recordValue(assignedValues, setting, value);
                boolean isDefault = kind == Kind.CLOSE_ONLY && value == 1 && product == LimitTable.ALL_PRODUCTS;
                builder.setLimit(kind, setting.product(), isDefault ? LimitTable.NO_LIMIT : value);
            }
            if (removedKinds.contains(kind)) {
                recordValue(assignedValues, setting, LimitTable.NO_LIMIT);
                builder.setLimit(kind, setting.product(), LimitTable.NO_LIMIT);
            }
        }
        var productList = new Setting(Kind.PRODUCTS, LimitTable.ALL_PRODUCTS);
        if (values.products() != null) {
            var products = new BitSet();
            values.products().forEach(name -> products.set(data.requireProduct(name)));
            recordValue(assignedValues, productList, products);
            builder.setAllowedProducts(products);
        }
        if (removedKinds.contains(Kind.PRODUCTS)) {
            recordValue(assignedValues, productList, LimitTable.NO_LIMIT);
            builder.setAllowedProducts(null);
        }
    }

    private static void checkRange(Kind kind, long value) {
        if (kind == Kind.SELF_MATCH_ID) {
            Bounds.checkRange(Codes.getCode(kind), value, 1, Integer.MAX_VALUE);
        } else {
            Bounds.checkRange(
                    Codes.getCode(kind),
                    value,
                    0,
                    kind.getScale() > 0 ? Money.MAX_CENTS : Bounds.MAX_POSITION_LIMIT,
                    kind.getScale());
        }
    }

    private void recordValue(Map<Setting, Object> assignedValues, Setting setting, Object value) {
        Object earlierValue = assignedValues.put(setting, value);
        if (earlierValue != null && !earlierValue.equals(value)) {
            throw new InvalidInputException(Codes.getCode(setting.kind())
                    + (setting.product() == LimitTable.ALL_PRODUCTS
                            ? ""
                            : " in " + data.getProduct(setting.product()).name())
                    + " is given two different values");
        }
    }

    private void checkProductCount(int memberIndex) {
        int count = addedProductCount
                + store.streamAccounts(0)
                        .filter(account -> data.getAccountMember(account) == memberIndex)
                        .map(account -> store.getLevels(account).ofMember().getProductCount())
                        .sum();
        Bounds.checkRange("the member's number of limits for single products", count, 0, MAX_PRODUCTS_PER_MEMBER);
    }
}
