package io.tidemark.gateway.query;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.Positions;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.warning.LimitKey;
import io.tidemark.reference.warning.WarningBoard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Lists the warnings and the uses of the gateway's accounts. It changes no state. */
public record AccountUsageReader(
        ExchangeSettings settings,
        AccountStates accounts,
        Contracts contracts,
        Positions positions,
        OrderTable orders,
        WarningBoard board)
        implements UsageQuery.UsageReader {
    @Override
    public Page<LimitUse> listWarnings(UsageQuery.ListWarnings query, @Nullable IntPredicate accountFilter) {
        ReferenceData data = settings.getReferenceData();
        int member = query.member() == null ? ReferenceData.NOT_FOUND : data.requireMember(query.member());
        return board.readPage(
                query,
                data,
                key -> key.scope() == Scope.ACCOUNT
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
        GatewayMember member = accounts.findMember(memberIndex);
        List<LimitUse> rows = new ArrayList<>();
        for (AccountState account : member == null ? List.<AccountState>of() : member.accounts) {
            if (rows.size() >= Page.MAX_ROW_COUNT) {
                return new Page<>(rows, new Page.Cursor(account.index, 0));
            }
            if (account.index >= query.start().index()
                    && (query.account() == null ? isPermitted.test(account.index) : account.index == selected)) {
                long used = MarginMath.capCents(
                                contracts.getPortfolio().computeRequirement(positions.getHeldLots(), account.index))
                        + account.reserve.getTotalCents()
                        + orders.streamOrders(account)
                                .mapToLong(order -> order.frozen)
                                .sum();
                rows.add(board.createRow(
                        data,
                        LimitKey.createForMoney(Scope.ACCOUNT, account.index, LimitKind.CREDIT),
                        used,
                        LimitUse.NO_LIMIT));
            }
        }
        return new Page<>(rows, null);
    }
}
