package io.tidemark.control;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.ConfirmMarksEncoder;
import io.tidemark.protocol.wire.OperatorMarkEncoder;
import io.tidemark.protocol.wire.PriceBoundEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Plans operators' marks and confirmations. They go to the owner, which changes the prices, and straight to each contract's engine, which
 * confirms its fills: through the owner, a confirmation could arrive late and cover fills that followed the command. It changes no state.
 */
final class MarkPlanner {
    private static final int ALL_PRODUCTS = -1;
    private static final int ANY_DAY = -1;

    private final GroupLayout layout;

    MarkPlanner(GroupLayout layout) {
        this.layout = layout;
    }

    ChangePlan planMark(Command.SetMark command, boolean isWholeProduct, ReferenceData data) {
        int marked = requireValidMark(command, data);
        int product = data.getContract(marked).product();
        byte[] message = Messages.encode(
                new OperatorMarkEncoder(),
                mark -> mark.price(command.price())
                        .contract(marked)
                        .closedDay(ANY_DAY)
                        .wholeProduct(Messages.toFlag(isWholeProduct)));
        ChangePlan plan = createPlan(
                message,
                index -> isWholeProduct ? data.getContract(index).product() == product : index == marked,
                data);
        // A group with stale price sets assumes the day's bounds, which this mark widens.
        if (!data.getContract(marked).isWithinDailyLimits(command.price())) {
            layout.listGroups(Role.LEDGER).forEach(plan.stages().get(0)::set);
            layout.listGroups(Role.GATEWAY).forEach(plan.stages().get(2)::set);
        }
        return plan;
    }

    ChangePlan planBound(int contract, long price, ReferenceData data) {
        byte[] message = Messages.encode(
                new PriceBoundEncoder(), bound -> bound.price(price).contract(contract));
        List<BitSet> stages = List.of(new BitSet(), new BitSet(), new BitSet());
        layout.listGroups(Role.LEDGER).forEach(stages.get(0)::set);
        layout.listGroups(Role.GATEWAY).forEach(stages.get(2)::set);
        stages.get(2).set(layout.getEngineGroup(data.getContract(contract).engine()));
        return new ChangePlan(ChangePlan.Kind.PRICE_BOUND, List.of(message), stages);
    }

    ChangePlan planConfirmation(Command.ConfirmMarks command, ReferenceData data) {
        int product = command.product() == null ? ALL_PRODUCTS : data.requireProduct(command.product());
        byte[] message = Messages.encode(new ConfirmMarksEncoder(), confirmation -> confirmation.product(product));
        return createPlan(
                message,
                index -> product == ALL_PRODUCTS || data.getContract(index).product() == product,
                data);
    }

    private static int requireValidMark(Command.SetMark command, ReferenceData referenceData) {
        int index = referenceData.requireUnexpiredContract(command.contract());
        Contract contract = referenceData.getContract(index);
        if (!contract.isValidMark(command.price())) {
            throw new InvalidInputException("price " + Prices.format(command.price())
                    + " must be a multiple of tick_size " + Prices.format(contract.tickSize()) + " and at most "
                    + Bounds.MAX_MARK_FACTOR + " times the daily limit");
        }
        if (command.allowOutsideLimits() == null) {
            SettlementPrices.checkWithinLimits("price", contract, command.price());
        }
        return index;
    }

    /** An engine defers the mark of a contract that it does not know yet. The later stages wait for that contract's listing. */
    private ChangePlan createPlan(byte[] message, IntPredicate contractFilter, ReferenceData data) {
        BitSet engines = new BitSet();
        for (int index = 0; index < data.getContractCount(); index++) {
            if (contractFilter.test(index) && !data.isExpired(index)) {
                Contract contract = data.getContract(index);
                engines.set(layout.getEngineGroup(contract.engine()));
                engines.set(layout.getEngineGroup(data.getOwnerEngine(contract.product())));
            }
        }
        return new ChangePlan(ChangePlan.Kind.MARK, List.of(message), List.of(engines, new BitSet(), new BitSet()));
    }
}
