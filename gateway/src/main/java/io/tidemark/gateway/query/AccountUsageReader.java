package io.tidemark.gateway.query;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.warning.AccountUses;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.warning.LimitKey;
import io.tidemark.reference.warning.WarningBoard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the warnings and the uses of the gateway's accounts. It changes no state. */
public record AccountUsageReader(
        ExchangeSettings settings, AccountStates accounts, AccountUses uses, WarningBoard board)
        implements UsageQuery.UsageReader {
    @Override
    public Page<LimitUse> listWarnings(UsageQuery.ListWarnings query, @Nullable IntPredicate accountFilter) {
        ReferenceData data = settings.getReferenceData();
        int member = query.member() == null ? ReferenceData.NOT_FOUND : data.requireMember(query.member());
        return board.readPage(
                query,
                data,
                key -> key.scope() == Scope.ACCOUNT
                        && (query.history() || !accounts.getAccount(key.owner()).isAbsent)
                        && (query.member() == null || data.getAccountMember(key.owner()) == member)
                        && (accountFilter == null || accountFilter.test(key.owner())));
    }

    @Override
    public Page<LimitUse> listUsage(UsageQuery.ListUsage query, @Nullable IntPredicate accountFilter) {
        ReferenceData data = settings.getReferenceData();
        int memberIndex = data.requireMember(query.member());
        IntPredicate isPermitted = accountFilter == null ? account -> true : accountFilter;
        int selected = query.account() == null
                ? ReferenceData.NOT_FOUND
                : data.requireOwnAccount(memberIndex, query.account(), isPermitted);
        int product = query.product() == null ? LimitKey.NO_PRODUCT : data.requireProduct(query.product());
        GatewayMember member = accounts.findMember(memberIndex);
        List<LimitUse> rows = new ArrayList<>();
        for (AccountState account : member == null ? List.<AccountState>of() : member.accounts) {
            if (rows.size() >= Page.MAX_ROW_COUNT) {
                return new Page<>(rows, new Page.Cursor(account.index, 0));
            }
            if (!account.isAbsent
                    && account.index >= query.start().index()
                    && (query.account() == null ? isPermitted.test(account.index) : account.index == selected)) {
                rows.addAll(listUses(account, product));
            }
        }
        return new Page<>(rows, null);
    }

    /** Returns the account's credit, and its position limits in {@code product}, or with {@link LimitKey#NO_PRODUCT} those that are in use. */
    List<LimitUse> listUses(AccountState account, int product) {
        Stream<LimitKey> positionKeys = (product == LimitKey.NO_PRODUCT
                        ? uses.findProducts(account).stream()
                        : IntStream.of(product))
                .boxed()
                .flatMap(index -> Stream.of(true, false)
                        .map(isLong -> LimitKey.createForLots(Scope.ACCOUNT, account.index, index, isLong)))
                .filter(key -> uses.getLimit(account, key) != LimitUse.NO_LIMIT
                        && (product != LimitKey.NO_PRODUCT || uses.computeUse(account, key) > 0));
        return Stream.concat(
                        Stream.of(LimitKey.createForMoney(Scope.ACCOUNT, account.index, LimitKind.CREDIT)),
                        positionKeys)
                .map(key -> board.createRow(
                        settings.getReferenceData(), key, uses.computeUse(account, key), uses.getLimit(account, key)))
                .toList();
    }
}
