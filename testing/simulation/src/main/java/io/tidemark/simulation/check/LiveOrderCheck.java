package io.tidemark.simulation.check;

import io.tidemark.engine.Engine;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.lots.OrderLots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.limits.LimitLevels;
import io.tidemark.reference.limits.LimitTable;
import io.tidemark.reference.model.Contract;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.CommitListener;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Checks that the orders at the engines fit the position limits, account limits and order sizes, while no command that changes one is in progress. */
public final class LiveOrderCheck implements CommitListener {
    private record AccountSide(int account, int product, boolean isLong) {}

    private final SimulatedExchange exchange;
    private final List<Call> limitChanges = new ArrayList<>();

    public LiveOrderCheck(SimulatedExchange exchange) {
        this.exchange = exchange;
    }

    public void onRequest(Call call) {
        if (call.getRequest() instanceof SimulatedRequest.OperatorCommand request
                && (request.command() instanceof Command.SetPositionLimit
                        || request.command() instanceof Command.SetMaxOrderQuantity
                        || request.command() instanceof Command.SetGroup
                        || request.command() instanceof Command.SetAccountLimits)) {
            limitChanges.add(call);
        }
    }

    @Override
    public void onCommit(int group, DirectBuffer buffer, int offset, int length) {
        if (exchange.getLayout().getRole(group) != Role.ENGINE
                || limitChanges.isEmpty()
                || !limitChanges.stream().allMatch(Call::isAnswered)) {
            return;
        }
        ReferenceData data = exchange.getReferenceData();
        Map<Long, Long> lotsByResource = new HashMap<>();
        Map<AccountSide, Long> lotsByAccountSide = new HashMap<>();
        for (int engine = 0; engine < exchange.getLayout().engineCount(); engine++) {
            Engine state = exchange.getEngine(engine);
            state.listOrderLots().stream().filter(OrderLots::isAccepted).forEach(order -> {
                Reason kind = state.getOrderKind(order.gateway(), order.orderKey());
                verifyOrder(order, kind, data, lotsByResource);
                if (kind == Reason.NONE && order.versions().get(0).isOpening()) {
                    verifyAccountLimits(order, data, lotsByAccountSide);
                }
            });
        }
        lotsByResource.forEach((resource, lots) -> Invariant.check(
                lots <= OpeningAllocation.getPositionLimit(data, resource),
                "the live orders fit the " + ResourceIds.describeResource(resource)));
    }

    private void verifyAccountLimits(OrderLots order, ReferenceData data, Map<AccountSide, Long> lotsBySide) {
        LimitLevels levels = exchange.getLedger(0).getAccountLimits().getLevels(order.account());
        Contract contract = data.getContract(order.contract());
        long openQuantity = (long) order.versions().get(0).quantity() - order.filledQuantity();
        long lots = lotsBySide.merge(
                new AccountSide(order.account(), contract.product(), order.isBuy()),
                openQuantity * contract.weight(),
                Long::sum);
        for (LimitTable limits : List.of(levels.ofExchange(), levels.ofMember())) {
            Invariant.check(
                    limits.checkOpening(contract.product()) == Reason.NONE
                            && openQuantity <= limits.getLimit(AccountLimit.Kind.MAX_ORDER_QUANTITY, contract.product())
                            && lots
                                    <= limits.getLimit(
                                            order.isBuy() ? AccountLimit.Kind.MAX_LONG : AccountLimit.Kind.MAX_SHORT,
                                            contract.product()),
                    "a live order fits the limits of its account",
                    order.orderKey(),
                    order.account());
        }
    }

    /** No order size applies to a trade off the book, and no limit to a bust. */
    private static void verifyOrder(OrderLots order, Reason kind, ReferenceData data, Map<Long, Long> lotsByResource) {
        Contract contract = data.getContract(order.contract());
        OrderLots.Version version = order.versions().get(0);
        long openQuantity = (long) version.quantity() - order.filledQuantity();
        Invariant.check(
                DeskOrderIds.isOffBook(kind)
                        || openQuantity <= data.getProduct(contract.product()).maxOrderQuantity(),
                "a live order fits the maximum order size",
                order.orderKey());
        long lots = version.isOpening() && kind != Reason.TRADE_BUSTED ? openQuantity * contract.weight() : 0;
        int member = data.getAccountMember(order.account());
        int group = data.getAccountGroup(order.account());
        lotsByResource.merge(ResourceIds.getMemberLimit(member, contract.product(), order.isBuy()), lots, Long::sum);
        if (group != ReferenceData.NO_GROUP) {
            lotsByResource.merge(ResourceIds.getGroupLimit(group, contract.product(), order.isBuy()), lots, Long::sum);
        }
    }
}
