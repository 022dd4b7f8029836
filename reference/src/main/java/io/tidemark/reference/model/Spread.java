package io.tidemark.reference.model;

import io.tidemark.protocol.base.InvalidInputException;
import java.util.List;

/**
 * A row of {@code spreads.csv}: an inter-product credit. Products are indexes.
 *
 * @param creditRate in units of 10<sup>-4</sup>
 */
public record Spread(int productA, int ratioA, int productB, int ratioB, long creditRate) {
    public Spread {
        Bounds.checkRange("ratio_a", ratioA, 1, Bounds.MAX_WEIGHT);
        Bounds.checkRange("ratio_b", ratioB, 1, Bounds.MAX_WEIGHT);
        Bounds.checkRate("credit_rate", creditRate);
        if (productA == productB) {
            throw new InvalidInputException("product_a and product_b must differ");
        }
    }

    /** Returns the products and ratios, which identify a spread, in a form that does not depend on the order of the legs. */
    public List<Integer> listLegs() {
        return productA < productB
                ? List.of(productA, ratioA, productB, ratioB)
                : List.of(productB, ratioB, productA, ratioA);
    }

    /** Returns how many of this spread the remaining deltas of its two products form. */
    public long computeCount(long deltaA, long deltaB) {
        return Long.signum(deltaA) * Long.signum(deltaB) < 0
                ? Math.min(Math.abs(deltaA) / ratioA, Math.abs(deltaB) / ratioB)
                : 0;
    }
}
