package io.tidemark.simulation.check;

import io.tidemark.audit.promise.PositionResources;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.query.LiveOrder;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Member;
import io.tidemark.reference.warning.LimitKey;
import io.tidemark.reference.warning.WarningBoard;
import io.tidemark.reference.warning.WarningLevels;
import io.tidemark.simulation.SimulatedExchange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Compares the shards' uses and every gateway's warnings with a computation from the gateways' orders and positions. */
public final class WarningCheck {
    /** A level falls twice, each time after its delay and a sweep. */
    private static final Duration CONVERGENCE_TIME = Duration.ofSeconds(14);

    private record Use(long used, long limit) {}

    private final SimulatedExchange exchange;

    public WarningCheck(SimulatedExchange exchange) {
        this.exchange = exchange;
    }

    /** All faults and requests must have ended. Returns the number of warnings. */
    public long verifyWarnings() {
        exchange.runFor(CONVERGENCE_TIME);
        Map<LimitKey, Use> uses = computeUses();
        for (int gateway = 0; gateway < exchange.getLayout().gatewayCount(); gateway++) {
            WarningBoard board = exchange.getGateway(gateway).getWarnings().board;
            Set<LimitKey> keys = new TreeSet<>(uses.keySet());
            keys.addAll(board.viewActiveKeys());
            keys.stream()
                    .filter(key -> key.scope() != Scope.ACCOUNT)
                    .forEach(key -> verifyLevel(key, board.getLevel(key), uses.getOrDefault(key, new Use(0, 0))));
        }
        verifyReportedUses(uses);
        verifyAccountLevels();
        return IntStream.range(0, exchange.getLayout().gatewayCount())
                .boxed()
                .flatMap(gateway -> exchange.getGateway(gateway).getWarnings().board.viewActiveKeys().stream())
                .distinct()
                .count();
    }

    /** The query computes each use exactly, whereas the review starts from bounds. */
    private void verifyAccountLevels() {
        for (Member member : exchange.getReferenceData().getMembers()) {
            for (int gateway = 0; gateway < exchange.getLayout().gatewayCount(); gateway++) {
                GroupView view = exchange.getGateway(gateway).getView();
                List<LimitUse> rows = new UsageQuery.ListUsage(member.name(), null, null, Page.Cursor.START)
                        .readResult(view)
                        .rows();
                for (LimitUse row : rows) {
                    long limit = row.limit() == null
                            ? LimitUse.NO_LIMIT
                            : row.limit().unscaledValue().longValueExact();
                    verifyLevel(
                            row, row.level(), new Use(row.used().unscaledValue().longValueExact(), limit));
                }
                List<LimitUse> warnings = new UsageQuery.ListWarnings(
                                member.name(), /* history= */ false, Page.Cursor.START)
                        .readResult(view)
                        .rows();
                Invariant.check(
                        warnings.size()
                                == rows.stream().filter(row -> row.level() > 0).count(),
                        "only limits in use have warnings, unlike " + warnings);
            }
        }
    }

    private Map<LimitKey, Use> computeUses() {
        ReferenceData data = exchange.getReferenceData();
        Map<LimitKey, Use> uses = new TreeMap<>();
        for (int member = 0; member < data.getMemberCount(); member++) {
            LedgerFunds funds = exchange.getLedgerFunds(member);
            uses.put(
                    LimitKey.createForMoney(Scope.MEMBER, member, LimitKind.FUNDS),
                    new Use(
                            funds.requirement()
                                    + exchange.getPool(ResourceIds.getFunds(member))
                                            .getBlocked()
                                    + exchange.getFrozenFunds(member),
                            funds.recordedEquity() - funds.pendingLoss()));
            if (funds.marginCall() > 0) {
                uses.put(
                        LimitKey.createForMoney(Scope.MEMBER, member, LimitKind.MARGIN_CALL),
                        new Use(funds.requirement(), funds.markedEquity()));
            }
            for (int gateway = 0; gateway < data.getGatewayCount(); gateway++) {
                for (LiveOrder order : exchange.getGateway(gateway).getView().listLiveOrders(member)) {
                    long openLots = order.effect() == Effect.OPEN ? order.quantity() - order.filledQuantity() : 0;
                    addLots(uses, order.account(), order.contract(), order.side() == Side.BUY, openLots);
                }
            }
        }
        for (int account = 0; account < data.getAccountCount(); account++) {
            PositionStore positions = exchange.getGateway(data.getAccountGateway(account))
                    .getView()
                    .getPositions();
            for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
                int contract = positions.getEntryContract(account, entry);
                addLots(uses, account, contract, /* isLong= */ true, positions.getEntryLongLots(account, entry));
                addLots(uses, account, contract, /* isLong= */ false, positions.getEntryShortLots(account, entry));
            }
        }
        return uses;
    }

    private void addLots(Map<LimitKey, Use> uses, int account, int contract, boolean isLong, long lots) {
        ReferenceData data = exchange.getReferenceData();
        if (lots > 0) {
            PositionResources.visitLimits(
                    data,
                    account,
                    contract,
                    isLong,
                    (resource, weight) -> uses.merge(
                            LimitKey.createForLots(
                                    ResourceIds.isGroupLimit(resource) ? Scope.GROUP : Scope.MEMBER,
                                    ResourceIds.getOwner(resource),
                                    ResourceIds.getProduct(resource),
                                    isLong),
                            new Use(lots * weight, OpeningAllocation.getPositionLimit(data, resource)),
                            (first, second) -> new Use(first.used() + second.used(), first.limit())));
        }
    }

    private static void verifyLevel(Object subject, int level, Use use) {
        boolean isMarginCall = subject instanceof LimitKey key && key.kind() == LimitKind.MARGIN_CALL;
        boolean isValid = isMarginCall
                ? (level > 0) == (use.used() > use.limit())
                : level >= WarningLevels.computeReachedLevel(use.used(), use.limit())
                        && level <= WarningLevels.computeRetainedLevel(use.used(), use.limit());
        Invariant.check(isValid, "the level " + level + " of " + subject + " follows from " + use);
    }

    private void verifyReportedUses(Map<LimitKey, Use> uses) {
        ReferenceData data = exchange.getReferenceData();
        var board = new WarningBoard(warning -> {});
        Set<String> expectedRows = new TreeSet<>();
        uses.forEach((key, use) -> expectedRows.add(describeRow(board.createRow(data, key, use.used(), use.limit()))));
        Set<String> rows = new TreeSet<>();
        for (Member member : data.getMembers()) {
            for (int shard = 0; shard < exchange.getLayout().shardCount(); shard++) {
                new UsageQuery.ListUsage(member.name(), null, null, Page.Cursor.START)
                        .readResult(exchange.getLedger(shard))
                        .rows()
                        .forEach(row -> rows.add(describeRow(row)));
            }
        }
        Invariant.check(rows.equals(expectedRows), "the shards list the uses " + expectedRows + ", not " + rows);
    }

    private static String describeRow(LimitUse row) {
        return row.formatName() + " " + row.used() + "/" + row.limit();
    }
}
