package io.tidemark.simulation.funds;

import static io.tidemark.simulation.funds.HedgeExchange.PRICE_UNIT;
import static io.tidemark.simulation.funds.HedgeExchange.RATE_PERCENT;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.simulation.SimulatedRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** An operator who changes the marks and the margin terms, and settles days. */
final class HedgeOperator {
    private final PendingCalls calls;
    private final FundsModel model;
    private final int paddingCount;
    private final RandomGenerator random;
    private final long[] settlementPrices;
    private final BitSet expiredContracts = new BitSet();
    private boolean isCommandPending;

    HedgeOperator(PendingCalls calls, FundsModel model, int paddingCount, RandomGenerator random) {
        this.calls = calls;
        this.model = model;
        this.paddingCount = paddingCount;
        this.random = random;
        settlementPrices = model.margin.marks.clone();
    }

    /** Moves a product or one contract, usually within its daily limits. */
    void moveMark() {
        int contract = drawContract();
        long settlementPrice = settlementPrices[contract];
        boolean isWithinLimits = random.nextInt(8) > 0;
        long price = settlementPrice * random.nextInt(isWithinLimits ? 91 : 75, isWithinLimits ? 110 : 126) / 100;
        calls.sendRequest(
                isWithinLimits && random.nextBoolean()
                        ? createCommand(new Command.SetProductMark("C" + contract, price * PRICE_UNIT))
                        : new SimulatedRequest.SetMark(contract, price * PRICE_UNIT),
                reason -> {});
    }

    void moveAccount(int account, int gateway) {
        calls.sendRequest(createCommand(new Command.MoveAccount("A" + account, gateway)), reason -> {});
    }

    void changeMarginRate() {
        int product = random.nextInt(MarginModel.PRODUCT_COUNT);
        int percent = random.nextInt(5, 16);
        sendCommand(
                new Command.SetMarginRate("P" + product, percent * RATE_PERCENT),
                () -> model.margin.marginPercents[product] = percent);
    }

    /** Adds, changes or removes the spread, or changes a calendar charge. */
    void changeHedgeTerms() {
        MarginModel margin = model.margin;
        if (random.nextInt(3) == 0) {
            int product = random.nextInt(MarginModel.PRODUCT_COUNT);
            long cents = 5_00L * random.nextInt(4);
            sendCommand(
                    new Command.SetCalendarCharge("P" + product, cents),
                    () -> margin.calendarChargeCents[product] = cents);
            return;
        }
        var legs = new Command.SpreadLegs("P0", margin.spreadRatios.get(0), "P1", margin.spreadRatios.get(1));
        int percent = margin.spreadCreditPercent > 0 && random.nextBoolean() ? 0 : random.nextInt(30, 96);
        Command command;
        if (margin.spreadCreditPercent == 0) {
            var spread = new Command.NewSpread("P0", legs.ratioA(), "P1", legs.ratioB(), percent * RATE_PERCENT);
            command = new Command.AddListings(List.of(), List.of(), List.of(spread));
        } else {
            command =
                    percent == 0 ? new Command.RemoveSpread(legs) : new Command.SetSpread(legs, percent * RATE_PERCENT);
        }
        sendCommand(command, () -> margin.spreadCreditPercent = percent);
    }

    /** Settles at the marks, and usually lets one contract expire while more than two are left. */
    void settleDay() {
        long[] prices = model.margin.marks.clone();
        boolean hasExpiry = prices.length - expiredContracts.cardinality() > 2 && random.nextInt(4) > 0;
        int expiringContract = hasExpiry ? drawContract() : -1;
        List<Command.ContractPrices> rows = new ArrayList<>();
        List<Command.Expiry> expiries = new ArrayList<>();
        for (int contract = 0; contract < prices.length; contract++) {
            long price = prices[contract];
            if (contract == expiringContract) {
                expiries.add(new Command.Expiry("C" + contract, price * PRICE_UNIT));
            } else if (!expiredContracts.get(contract)) {
                rows.add(createPrices(contract, price));
            }
        }
        for (int contract = prices.length; contract < prices.length + paddingCount; contract++) {
            rows.add(createPrices(contract, HedgeExchange.PADDING_PRICE));
        }
        sendCommand(new Command.Settle(null, rows, /* allowOutsideLimits= */ true, null, expiries), () -> {
            System.arraycopy(prices, 0, settlementPrices, 0, prices.length);
            if (expiringContract >= 0) {
                expiredContracts.set(expiringContract);
                model.expireContract(expiringContract, prices[expiringContract]);
            }
        });
    }

    /** Returns a contract that has not expired. */
    int drawContract() {
        int contract;
        do {
            contract = random.nextInt(settlementPrices.length);
        } while (expiredContracts.get(contract));
        return contract;
    }

    SimulatedRequest createCommand(Command command) {
        return new SimulatedRequest.OperatorCommand("change-" + calls.createId(), command);
    }

    private static Command.ContractPrices createPrices(int contract, long price) {
        return new Command.ContractPrices(
                "C" + contract,
                price * PRICE_UNIT,
                HedgeExchange.computeLimit(price, /* isUpper= */ false) * PRICE_UNIT,
                HedgeExchange.computeLimit(price, /* isUpper= */ true) * PRICE_UNIT);
    }

    private void sendCommand(Command command, Runnable modelChange) {
        if (isCommandPending) {
            return;
        }
        isCommandPending = true;
        model.beginCommand();
        calls.sendRequest(createCommand(command), reason -> {
            if (reason == Reason.NONE) {
                modelChange.run();
            }
            isCommandPending = false;
            model.endCommand();
        });
    }
}
