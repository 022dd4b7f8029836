package io.tidemark.simulation.funds;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Product;
import io.tidemark.simulation.funds.MarginModel.ModelContract;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A random exchange in which the member {@code M} holds hedges across engines and has little spare equity. The last account belongs
 * to a counterparty on a gateway of its own, which never lacks funds.
 *
 * @param paddingCount the number of further contracts in which each account holds an offsetting pair, which can make it large
 * @param hasLosingCloses whether closes can be priced off the mark. No trade moves a mark then
 */
record HedgeExchange(
        MarginModel margin, List<ModelAccount> accounts, long equityCents, int paddingCount, boolean hasLosingCloses) {
    /** One hundredth, in the units of the wire. It is also the tick. */
    static final long PRICE_UNIT = 10_000_000;

    /** One percent, in the units of a rate. */
    static final long RATE_PERCENT = 100;

    /** Most quantities are multiples of this, so that a wrong accept exceeds a permitted step. */
    static final int LOT_UNIT = 100;

    /** With two shards, its shard is not the one that decides commands. */
    static final int MEMBER = 1;

    static final int MEMBER_GATEWAY_COUNT = 2;

    static final long PADDING_PRICE = 1_00;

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
        List<Integer> spreadRatios = List.of(random.nextInt(1, 3), random.nextInt(1, 3));
        var margin = new MarginModel(contracts, spreadRatios, random.nextBoolean() ? 0 : 5_00, marks);
        margin.spreadCreditPercent = random.nextInt(4) == 0 ? 0 : random.nextInt(50, 96);

        List<ModelAccount> accounts = new ArrayList<>();
        long equityCents = 1_00 + (long) random.nextInt(random.nextInt(4) == 0 ? 200 : 3) * LOT_UNIT * 100_00;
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
        int paddingCount = random.nextBoolean() ? random.nextInt(11, 18) : 0;
        return new HedgeExchange(
                margin, accounts, equityCents, paddingCount, /* hasLosingCloses= */ random.nextInt(3) == 0);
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
            builder.addProduct(new Product(
                    "P" + product,
                    margin.marginPercents[product] * RATE_PERCENT,
                    margin.calendarChargeCents[product],
                    /* memberLimit= */ 100_000_000,
                    /* groupLimit= */ 100_000_000,
                    Bounds.MAX_ORDER_QUANTITY,
                    Product.NO_LEAD,
                    hasLosingCloses ? Bounds.MAX_MARK_VOLUME : Product.DEFAULT_MARK_VOLUME));
        }
        builder.addProduct("PADDING", "0.1", "0", 1_000, 1_000);
        if (margin.spreadCreditPercent > 0) {
            List<Integer> ratios = margin.spreadRatios;
            builder.addSpread("P0", ratios.get(0), "P1", ratios.get(1), formatHundredths(margin.spreadCreditPercent));
        }
        for (int index = 0; index < CONTRACT_COUNT; index++) {
            ModelContract contract = margin.contracts.get(index);
            addContract(builder, index, "P" + contract.product(), contract, margin.marks[index]);
        }
        for (int index = CONTRACT_COUNT; index < CONTRACT_COUNT + paddingCount; index++) {
            addContract(builder, index, "PADDING", margin.contracts.get(0), PADDING_PRICE);
        }
        builder.addMember("COUNTERPARTY", "100000000000").addMember("M", formatHundredths(equityCents));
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
        for (int contract = CONTRACT_COUNT; contract < CONTRACT_COUNT + paddingCount; contract++) {
            for (int index = 0; index < accounts.size(); index++) {
                positions.add(index, contract, 1, 1);
            }
        }
        return new Exchange(referenceData, positions.build());
    }

    private static void addContract(
            ReferenceDataBuilder builder, int index, String product, ModelContract contract, long price) {
        builder.addContract(
                "C" + index,
                product,
                contract.engine(),
                String.valueOf(MarginModel.MULTIPLIER),
                "0.01",
                formatHundredths(price),
                formatHundredths(computeLimit(price, /* isUpper= */ false)),
                formatHundredths(computeLimit(price, /* isUpper= */ true)),
                "0",
                contract.weight());
    }

    private static String formatHundredths(long hundredths) {
        return BigDecimal.valueOf(hundredths, 2).toPlainString();
    }
}
