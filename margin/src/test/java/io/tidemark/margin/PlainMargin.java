package io.tidemark.margin;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.Spread;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;

/** The margin rules transcribed from docs/formats.md with unbounded decimals. */
record PlainMargin(ReferenceData data, List<Long> marks) {
    record Position(int contract, long longLots, long shortLots) {}

    BigDecimal computeLotValue(int contract, long price) {
        return computeExactValue(contract, price).setScale(2, RoundingMode.HALF_UP);
    }

    private BigDecimal computeExactValue(int contract, long price) {
        return BigDecimal.valueOf(price, 9)
                .multiply(BigDecimal.valueOf(data.getContract(contract).multiplier(), 9));
    }

    BigDecimal computeLotMargin(int contract) {
        Contract definition = data.getContract(contract);
        BigDecimal rate =
                BigDecimal.valueOf(data.getProduct(definition.product()).marginRate(), 4);
        return computeExactValue(contract, marks.get(contract))
                .abs()
                .multiply(rate)
                .setScale(2, RoundingMode.CEILING)
                .max(BigDecimal.valueOf(definition.minMarginCents(), 2));
    }

    BigDecimal computeRequirement(List<Position> positions) {
        BigDecimal[] scans = new BigDecimal[data.getProductCount()];
        long[] longDeltas = new long[scans.length];
        long[] shortDeltas = new long[scans.length];
        Arrays.fill(scans, BigDecimal.ZERO);
        BigDecimal gross = BigDecimal.ZERO;
        for (Position position : positions) {
            Contract contract = data.getContract(position.contract());
            long net = position.longLots() - position.shortLots();
            BigDecimal lotMargin = computeLotMargin(position.contract());
            gross = gross.add(lotMargin.multiply(BigDecimal.valueOf(position.longLots() + position.shortLots())));
            scans[contract.product()] = scans[contract.product()].add(lotMargin.multiply(BigDecimal.valueOf(net)));
            (net > 0 ? longDeltas : shortDeltas)[contract.product()] += Math.abs(net) * contract.weight();
        }
        BigDecimal total = BigDecimal.ZERO;
        long[] deltas = new long[scans.length];
        for (int product = 0; product < scans.length; product++) {
            BigDecimal charge = BigDecimal.valueOf(data.getProduct(product).calendarChargeCents(), 2);
            total = total.add(scans[product].abs())
                    .add(charge.multiply(BigDecimal.valueOf(Math.min(longDeltas[product], shortDeltas[product]))));
            deltas[product] = longDeltas[product] - shortDeltas[product];
        }
        return total.subtract(computeCredits(scans, deltas)).min(gross);
    }

    private BigDecimal computeCredits(BigDecimal[] scans, long[] deltas) {
        long[] remaining = deltas.clone();
        BigDecimal credits = BigDecimal.ZERO;
        for (Spread spread : data.getSpreads()) {
            int[] products = {spread.productA(), spread.productB()};
            int[] ratios = {spread.ratioA(), spread.ratioB()};
            if (Long.signum(remaining[products[0]]) * Long.signum(remaining[products[1]]) >= 0) {
                continue;
            }
            long count = Math.min(
                    Math.abs(remaining[products[0]]) / ratios[0], Math.abs(remaining[products[1]]) / ratios[1]);
            for (int leg = 0; leg < 2; leg++) {
                int product = products[leg];
                credits = credits.add(BigDecimal.valueOf(spread.creditRate(), 4)
                        .multiply(BigDecimal.valueOf(count * ratios[leg]))
                        .multiply(scans[product].abs())
                        .divide(BigDecimal.valueOf(Math.abs(deltas[product])), 2, RoundingMode.FLOOR));
                remaining[product] -= Long.signum(remaining[product]) * count * ratios[leg];
            }
        }
        return credits;
    }
}
