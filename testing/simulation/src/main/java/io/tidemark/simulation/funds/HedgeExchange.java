package io.tidemark.simulation.funds;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.simulation.funds.MarginModel.ModelContract;
import io.tidemark.simulation.funds.MarginModel.ModelSpread;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A random exchange in which the member {@code M} holds hedges across engines and has little spare equity. The last account belongs
 * to a counterparty on a gateway of its own, which never lacks funds.
 */
record HedgeExchange(MarginModel margin, List<ModelAccount> accounts, long equityCents) {
    /** One hundredth, in the units of the wire. It is also the tick. */
    static final long PRICE_UNIT = 10_000_000;

    /** Every quantity is a multiple of this, so that a wrong accept exceeds a permitted step. */
    static final int LOT_UNIT = 100;

    static final int MEMBER = 0;
    static final int MEMBER_GATEWAY_COUNT = 2;

    private static final int CONTRACT_COUNT = 4;

    static HedgeExchange drawExchange(RandomGenerator random) {
        int engineCount = random.nextInt(2, 4);
        int firstEngine = random.nextInt(engineCount);
        List<ModelContract> contracts = new ArrayList<>();
        long[] marks = new long[CONTRACT_COUNT];
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            int product = contract == CONTRACT_COUNT - 1 || (contract > 0 && random.nextInt(4) == 0) ? 1 : 0;
            contracts.add(
                    new ModelContract(product, (firstEngine + contract) % engineCount, random.nextInt(5) == 0 ? 2 : 1));
            marks[contract] = random.nextBoolean() ? 100_00 : 100L * random.nextInt(60, 140);
        }
        var spread = new ModelSpread(List.of(random.nextInt(1, 3), random.nextInt(1, 3)), random.nextInt(50, 96));
        var margin = new MarginModel(contracts, spread, random.nextBoolean() ? 0 : 5_00, marks);

        List<ModelAccount> accounts = new ArrayList<>();
        long equityCents = 1_00 + (long) random.nextInt(3) * LOT_UNIT * 100_00;
        for (int index = random.nextInt(2, 4); index > 0; index--) {
            var account = new ModelAccount(accounts.size() % MEMBER_GATEWAY_COUNT, CONTRACT_COUNT);
            for (int hedge = random.nextInt(accounts.isEmpty() ? 1 : 0, 3); hedge > 0; hedge--) {
                long lots = (long) random.nextInt(1, 30) * LOT_UNIT;
                account.longLots[random.nextInt(CONTRACT_COUNT)] += lots;
                account.shortLots[random.nextInt(CONTRACT_COUNT)] += lots;
            }
            equityCents += margin.computeRequirement(account.longLots, account.shortLots);
            accounts.add(account);
        }
        return new HedgeExchange(margin, accounts, equityCents);
    }

    /** Returns the daily limit on one side of {@code price}. */
    static long computeLimit(long price, boolean isUpper) {
        return price + (isUpper ? 1 : -1) * (price / 10);
    }

    int getCounterpartyAccount() {
        return accounts.size();
    }

    Exchange createOpeningBooks() {
        ReferenceDataBuilder builder = ReferenceData.builder();
        for (int product = 0; product < MarginModel.PRODUCT_COUNT; product++) {
            builder.addProduct(
                    "P" + product,
                    formatHundredths(margin.marginPercents[product]),
                    formatHundredths(margin.calendarChargeCents),
                    100_000_000,
                    100_000_000);
        }
        List<Integer> ratios = margin.spread.ratios();
        builder.addSpread("P0", ratios.get(0), "P1", ratios.get(1), formatHundredths(margin.spread.creditPercent()));
        for (int index = 0; index < CONTRACT_COUNT; index++) {
            ModelContract contract = margin.contracts.get(index);
            long price = margin.marks[index];
            builder.addContract(
                    "C" + index,
                    "P" + contract.product(),
                    contract.engine(),
                    String.valueOf(MarginModel.MULTIPLIER),
                    "0.01",
                    formatHundredths(price),
                    formatHundredths(computeLimit(price, /* isUpper= */ false)),
                    formatHundredths(computeLimit(price, /* isUpper= */ true)),
                    "0",
                    contract.weight());
        }
        builder.addMember("M", formatHundredths(equityCents)).addMember("COUNTERPARTY", "100000000000");
        for (int account = 0; account < accounts.size(); account++) {
            builder.addAccount("A" + account, "M", accounts.get(account).gateway, "");
        }
        ReferenceData referenceData = builder.addAccount("OTHER", "COUNTERPARTY", MEMBER_GATEWAY_COUNT, "")
                .build();

        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            long netLots = 0;
            for (int index = 0; index < accounts.size(); index++) {
                ModelAccount account = accounts.get(index);
                positions.add(index, contract, account.longLots[contract], account.shortLots[contract]);
                netLots += account.longLots[contract] - account.shortLots[contract];
            }
            positions.add(getCounterpartyAccount(), contract, Math.max(0, -netLots), Math.max(0, netLots));
        }
        return new Exchange(referenceData, positions.build());
    }

    private static String formatHundredths(long hundredths) {
        return BigDecimal.valueOf(hundredths, 2).toPlainString();
    }
}
