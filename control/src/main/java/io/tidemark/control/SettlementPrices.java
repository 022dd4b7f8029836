package io.tidemark.control;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.ReferenceUpdate.DailyPrices;
import io.tidemark.reference.model.Contract;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** The validated prices of a {@code Settle} command, completed for every contract. */
public final class SettlementPrices {
    private final DailyPrices[] rows;
    /** The new minimum margins and the expiries. */
    private final List<ReferenceUpdate> contractUpdates = new ArrayList<>();

    private final BitSet forbiddenContracts = new BitSet();

    /** Throws an {@link InvalidInputException} that names the contract and the cause. Changes no state. */
    public SettlementPrices(
            Command.Settle command, int tradingDay, ReferenceData referenceData, IntToLongFunction marks) {
        if (command.tradingDay() != null && command.tradingDay() != tradingDay) {
            throw new InvalidInputException(
                    "trading_day is " + command.tradingDay() + ", but the current day is " + tradingDay);
        }
        rows = new DailyPrices[referenceData.getContractCount()];
        for (Command.ContractPrices row : command.prices()) {
            int index = requireFirstRow(referenceData, row.contract());
            if (command.allowOutsideLimits() == null) {
                checkWithinLimits("settlement_price", referenceData.getContract(index), row.settlementPrice());
            }
            rows[index] = new DailyPrices(row.contract(), row.settlementPrice(), row.lowerLimit(), row.upperLimit());
            if (row.minMargin() != null
                    && row.minMargin() != referenceData.getContract(index).minMarginCents()) {
                contractUpdates.add(new ReferenceUpdate.SetMinMargin(row.contract(), row.minMargin()));
            }
        }
        for (Command.Expiry expiry : Objects.requireNonNullElse(command.expiries(), List.<Command.Expiry>of())) {
            int index = requireFirstRow(referenceData, expiry.contract());
            if (command.allowOutsideLimits() == null) {
                checkWithinLimits("final_price", referenceData.getContract(index), expiry.finalPrice());
            }
            rows[index] = createFinalPrices(referenceData.getContract(index), expiry.finalPrice());
            contractUpdates.add(new ReferenceUpdate.ExpireContract(expiry.contract()));
        }
        for (int index = 0; index < rows.length; index++) {
            if (rows[index] == null) {
                rows[index] = moveToMark(referenceData.getContract(index), marks.applyAsLong(index));
                forbiddenContracts.set(index, command.allowMissingPrices() == null);
            }
        }
        List<ReferenceUpdate> updates = new ArrayList<>(contractUpdates);
        updates.add(new ReferenceUpdate.SetDailyPrices(listRows()));
        ReferenceData settled = referenceData.applyAll(updates);
        IntStream.range(0, rows.length)
                .filter(index -> !settled.isExpired(index))
                .mapToObj(settled::getContract)
                .forEach(Contract::checkMarginFloor);
    }

    private int requireFirstRow(ReferenceData referenceData, String contract) {
        int index = referenceData.requireUnexpiredContract(contract);
        if (rows[index] != null) {
            throw new InvalidInputException("duplicate contract '" + contract + "'");
        }
        return index;
    }

    /** No day follows, so the limits only have to enclose the price. */
    private static DailyPrices createFinalPrices(Contract contract, long price) {
        long remainder = Math.floorMod(price, contract.tickSize());
        return new DailyPrices(
                contract.name(),
                price,
                price - remainder,
                remainder == 0 ? price : price - remainder + contract.tickSize());
    }

    /** Refuses an operator's {@code price} outside the daily limits, which is more often a typing error than intended. */
    static void checkWithinLimits(String field, Contract contract, long price) {
        if (!contract.isWithinDailyLimits(price)) {
            throw new InvalidInputException("contract '" + contract.name() + "': " + field + " " + Prices.format(price)
                    + " is outside today's limits of " + Prices.format(contract.lowerLimit()) + " to "
                    + Prices.format(contract.upperLimit())
                    + "; if it is right, repeat with --allow-outside-limits (allow_outside_limits)");
        }
    }

    List<ReferenceUpdate> listContractUpdates() {
        return contractUpdates;
    }

    /** Returns one row per contract, in index order. */
    List<DailyPrices> listRows() {
        return List.of(rows);
    }

    /** Returns the settlement prices by contract, with {@code NO_PRICE} where the contract must have no open position. */
    public long[] toProposal() {
        long[] prices = new long[rows.length];
        Arrays.setAll(
                prices, index -> forbiddenContracts.get(index) ? Messages.NO_PRICE : rows[index].settlementPrice());
        return prices;
    }

    /** The limits move by whole ticks, because the mark or the last settlement price may lie between two. */
    private static DailyPrices moveToMark(Contract contract, long mark) {
        long tickSize = contract.tickSize();
        long markFloor = mark - Math.floorMod(mark, tickSize);
        long move = markFloor - (contract.settlementPrice() - Math.floorMod(contract.settlementPrice(), tickSize));
        long upperLimit = contract.upperLimit() + move;
        return new DailyPrices(
                contract.name(),
                mark,
                contract.lowerLimit() + move,
                upperLimit < mark ? upperLimit + tickSize : upperLimit);
    }
}
