package io.tidemark.ledger.command;

import io.tidemark.margin.Anchor;
import io.tidemark.margin.Bounds;
import io.tidemark.margin.Contract;
import io.tidemark.margin.MarkCalculator;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.ReferenceUpdate;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.CommandMarkEncoder;
import io.tidemark.protocol.wire.MarkAnchorEncoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Plans operators' marks, and the first anchors of listed contracts. It changes no state. */
final class MarkPlanner {
    private final GroupLayout layout;
    private final MarkSource marks;

    MarkPlanner(GroupLayout layout, MarkSource marks) {
        this.layout = layout;
        this.marks = marks;
    }

    ChangePlan planMark(Command.SetMark command, ReferenceData referenceData) {
        int index = requireValidMark(command, referenceData);
        return createPlan(referenceData.getContract(index), List.of(encodeMark(index, command.price())));
    }

    /** One engine anchors all contracts, so that each shard receives them in one publication. The lead is first, because the engine measures the others against it. */
    ChangePlan planProductMark(Command.SetProductMark command, ReferenceData referenceData) {
        int markedIndex = requireValidMark(new Command.SetMark(command.contract(), command.price()), referenceData);
        Contract marked = referenceData.getContract(markedIndex);
        int lead = Objects.requireNonNull(marks.findLead(marked.product())).contract();
        List<byte[]> messages = IntStream.concat(
                        IntStream.of(lead), IntStream.range(0, referenceData.getContractCount()))
                .distinct()
                .filter(index -> referenceData.getContract(index).product() == marked.product()
                        && !referenceData.isExpired(index))
                .mapToObj(index -> encodeMark(
                        index,
                        referenceData
                                .getContract(index)
                                .moveMark(marks.getPrice(index), marked, marks.getPrice(markedIndex), command.price())))
                .toList();
        return createPlan(marked, messages);
    }

    /**
     * Returns a {@code MarkAnchor} for each contract of {@code updates} whose product has one. It is the lead's anchor in the new contract's
     * prices, so the same trades count for both.
     */
    byte[][] encodeListingAnchors(List<ReferenceUpdate> updates, ReferenceData referenceData) {
        List<byte[]> messages = new ArrayList<>();
        Map<Integer, MarkSource.AnchoredContract> leadsByProduct = new HashMap<>();
        int contractCount = referenceData.getContractCount();
        for (ReferenceUpdate update : updates) {
            if (update instanceof ReferenceUpdate.AddContract addition) {
                int index = contractCount++;
                Contract listed = addition.contract();
                MarkSource.AnchoredContract lead = leadsByProduct.computeIfAbsent(listed.product(), marks::findLead);
                if (lead != null && lead.anchor().stamp() > 0) {
                    Anchor source = lead.anchor();
                    Contract leadTerms = referenceData.getContract(lead.contract());
                    LongUnaryOperator conversion = price ->
                            listed.moveMark(listed.settlementPrice(), leadTerms, leadTerms.settlementPrice(), price);
                    long price = conversion.applyAsLong(source.price());
                    long impliedPrice = conversion.applyAsLong(source.impliedPrice());
                    long priceWithBasis = conversion.applyAsLong(source.impliedPrice() + source.basis());
                    var anchor = new Anchor(
                            source.closedDay(),
                            source.stamp(),
                            source.commandStamp(),
                            price,
                            /* openInterest= */ 0,
                            impliedPrice,
                            MarkCalculator.selectMedian(impliedPrice, priceWithBasis, price) - impliedPrice,
                            /* revision= */ 0);
                    messages.add(Messages.encode(
                            new MarkAnchorEncoder(),
                            message -> anchor.encodeMessage(message, index, /* wallTimeUs= */ 0)));
                }
            }
        }
        return messages.toArray(byte[][]::new);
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

    private byte[] encodeMark(int contract, long price) {
        return Messages.encode(
                new CommandMarkEncoder(),
                mark -> mark.price(price)
                        .commandStamp(marks.getNextCommandStamp(contract))
                        .contract(contract));
    }

    /** An engine defers the mark of a contract that it does not know yet. The two empty stages wait for that contract's listing. */
    private ChangePlan createPlan(Contract marked, List<byte[]> messages) {
        BitSet engine = new BitSet();
        engine.set(layout.getEngineGroup(marked.engine()));
        return new ChangePlan(ChangePlan.Kind.MARK, messages, List.of(engine, new BitSet(), new BitSet()));
    }
}
