package io.tidemark.verifier.state;

import io.tidemark.verifier.input.ExchangeFiles.Contract;
import io.tidemark.verifier.input.ExchangeFiles.Position;
import io.tidemark.verifier.input.ExchangeFiles.Product;
import io.tidemark.verifier.input.ExchangeFiles.Spread;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The portfolio requirement of one account, written from the four steps in {@code docs/formats.md}. */
public final class PortfolioMargin {
    private static final class ProductExposure {
        long signedScan;
        long longDelta;
        long shortDelta;
        long usedDelta;

        long getDelta() {
            return longDelta - shortDelta;
        }

        long getRemainingDelta() {
            return Math.abs(getDelta()) - usedDelta;
        }

        long takeCredit(BigDecimal creditRate, long delta) {
            usedDelta += delta;
            return creditRate
                    .multiply(BigDecimal.valueOf(delta))
                    .multiply(BigDecimal.valueOf(signedScan).abs())
                    .divide(BigDecimal.valueOf(getDelta()).abs(), 0, RoundingMode.FLOOR)
                    .longValueExact();
        }
    }

    private record NetPosition(long lots, long lotMargin) {}

    private final Map<Contract, NetPosition> netPositions = new HashMap<>();
    private long grossMargin;

    public void addPosition(Position position, long lots, BigDecimal mark) {
        long lotMargin = position.contract().computeLotMargin(mark);
        grossMargin = Math.addExact(grossMargin, Math.multiplyExact(lots, lotMargin));
        netPositions.merge(
                position.contract(),
                new NetPosition(position.isLong() ? lots : -lots, lotMargin),
                (first, second) -> new NetPosition(first.lots() + second.lots(), lotMargin));
    }

    public long computeRequirement(List<Spread> spreads) {
        Map<Product, ProductExposure> exposures = new HashMap<>();
        netPositions.forEach((contract, net) -> {
            ProductExposure exposure = exposures.computeIfAbsent(contract.product(), product -> new ProductExposure());
            exposure.signedScan += net.lots() * net.lotMargin();
            exposure.longDelta += Math.max(0, net.lots()) * contract.weight();
            exposure.shortDelta += Math.max(0, -net.lots()) * contract.weight();
        });
        long requirement = 0;
        for (Map.Entry<Product, ProductExposure> entry : exposures.entrySet()) {
            ProductExposure exposure = entry.getValue();
            requirement += Math.abs(exposure.signedScan)
                    + Math.multiplyExact(
                            entry.getKey().calendarCharge(), Math.min(exposure.longDelta, exposure.shortDelta));
        }
        for (Spread spread : spreads) {
            ProductExposure legA = exposures.get(spread.productA());
            ProductExposure legB = exposures.get(spread.productB());
            if (legA != null && legB != null && Long.signum(legA.getDelta()) * Long.signum(legB.getDelta()) < 0) {
                long count = Math.min(
                        legA.getRemainingDelta() / spread.ratioA(), legB.getRemainingDelta() / spread.ratioB());
                requirement -= legA.takeCredit(spread.creditRate(), count * spread.ratioA())
                        + legB.takeCredit(spread.creditRate(), count * spread.ratioB());
            }
        }
        return Math.min(requirement, grossMargin);
    }
}
