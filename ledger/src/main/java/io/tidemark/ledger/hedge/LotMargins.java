package io.tidemark.ledger.hedge;

import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.reference.model.PortfolioTerms;
import java.util.Arrays;

/** The lot margins at one set of marks, and the offsets that apply to them. Immutable. */
public final class LotMargins {
    final PortfolioTerms terms;

    /** Equal versions have the same spreads and calendar charges. */
    final int hedgeVersion;

    final long[] centsByContract;
    final long maxCents;

    /** Has these marks. It serves the accounts whose amounts are too large for the caches. */
    final PortfolioCalculator calculator;

    /** The caller must not change the marks of {@code calculator} afterwards. */
    public LotMargins(PortfolioTerms terms, int hedgeVersion, PortfolioCalculator calculator) {
        this.terms = terms;
        this.hedgeVersion = hedgeVersion;
        this.calculator = calculator;
        centsByContract = new long[terms.products.length];
        Arrays.setAll(centsByContract, calculator::getLotMargin);
        maxCents = Arrays.stream(centsByContract).max().orElse(0);
    }
}
