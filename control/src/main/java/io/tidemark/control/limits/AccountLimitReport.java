package io.tidemark.control.limits;

import io.tidemark.control.user.UserPlanner;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.limits.AccountLimitStore;
import io.tidemark.reference.limits.LimitTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Responds to {@code ListAccountLimits} at shard 0. It changes no state. */
public record AccountLimitReport(ReferenceData data, AccountLimitStore store) {
    /** A page ends with the account that takes it to this many rows and names of products. */
    private static final int PAGE_TARGET_SIZE = Page.MAX_ROW_COUNT;

    public Page<AccountLimit.Row> readPage(LedgerRequest.ListAccountLimits query) {
        List<AccountLimit.Row> rows = new ArrayList<>();
        int size = 0;
        for (var accounts = selectAccounts(query).iterator(); accounts.hasNext(); ) {
            int account = accounts.nextInt();
            if (size >= PAGE_TARGET_SIZE) {
                return new Page<>(rows, new Page.Cursor(account, 0));
            }
            for (AccountLimit.Row row : Stream.of(false, true)
                    .flatMap(isOfMember -> streamRows(account, isOfMember))
                    .toList()) {
                rows.add(row);
                size += 1
                        + Objects.requireNonNullElse(row.limits().products(), List.of())
                                .size();
            }
        }
        return new Page<>(rows, null);
    }

    private IntStream selectAccounts(LedgerRequest.ListAccountLimits query) {
        String member = query.member();
        if (query.account() != null) {
            return IntStream.of(
                    member == null
                            ? data.requireAccount(query.account())
                            : UserPlanner.requireOwnAccount(data, member, query.account()));
        }
        int memberIndex = member == null ? ReferenceData.NOT_FOUND : data.requireMember(member);
        return store.streamAccounts(query.start().index())
                .filter(account -> member == null || data.getAccountMember(account) == memberIndex);
    }

    private Stream<AccountLimit.Row> streamRows(int account, boolean isOfMember) {
        LimitTable limits = store.getLevels(account).getLevel(isOfMember);
        String member = data.getMember(data.getAccountMember(account)).name();
        return IntStream.concat(IntStream.of(LimitTable.ALL_PRODUCTS), limits.streamProducts())
                .mapToObj(product -> new AccountLimit.Row(
                        data.getAccountName(account),
                        member,
                        isOfMember ? member : null,
                        product == LimitTable.ALL_PRODUCTS ? null : getProductName(product),
                        readValues(limits, product)))
                .filter(row -> !row.limits().equals(AccountLimit.Values.NONE));
    }

    private AccountLimit.Values readValues(LimitTable limits, int product) {
        IntStream allowedProducts = product == LimitTable.ALL_PRODUCTS ? limits.streamAllowedProducts() : null;
        return AccountLimit.Values.create(
                kind -> limits.getOwnLimit(kind, product) == LimitTable.NO_LIMIT
                        ? null
                        : limits.getOwnLimit(kind, product),
                allowedProducts == null
                        ? null
                        : allowedProducts.mapToObj(this::getProductName).toList());
    }

    private String getProductName(int product) {
        return data.getProduct(product).name();
    }
}
