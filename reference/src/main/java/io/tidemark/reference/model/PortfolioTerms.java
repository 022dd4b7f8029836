package io.tidemark.reference.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of the reference data that portfolio computations read, in few cache lines. Immutable, so that all replicas of a
 * process share one copy.
 */
public final class PortfolioTerms {
    /** With more spreads, a bit set for each product would be mostly empty. */
    private static final int MAX_MASKED_SPREAD_COUNT = 512;

    // By contract.
    public final int[] products;
    public final int[] weights;

    // By product.
    public final long[] calendarCharges;
    public final int[][] contractsByProduct;

    /** The indexes of all spreads of the product, in priority order. */
    public final int[][] spreadsByProduct;

    /** The indexes of the spreads whose first leg is the product. */
    final int[][] firstLegSpreads;

    /** The other legs of all spreads of the product. */
    public final int[][] linkedProducts;

    // By spread, in priority order.
    public final Spread[] spreads;
    final int[] secondLegs;

    /** By group of 64 spreads and by product: the set of those whose first leg it is, and then that of the second leg. */
    private final long[][] legMasks;

    public PortfolioTerms(List<Product> productList, List<Contract> contracts, List<Spread> spreadList) {
        products = contracts.stream().mapToInt(Contract::product).toArray();
        weights = contracts.stream().mapToInt(Contract::weight).toArray();
        calendarCharges =
                productList.stream().mapToLong(Product::calendarChargeCents).toArray();
        spreads = spreadList.toArray(Spread[]::new);
        secondLegs = spreadList.stream().mapToInt(Spread::productB).toArray();
        List<List<Integer>> spreadIndexes = createLists(productList.size());
        List<List<Integer>> links = createLists(productList.size());
        List<List<Integer>> legSpreads = createLists(productList.size());
        for (int index = 0; index < spreads.length; index++) {
            Spread spread = spreads[index];
            spreadIndexes.get(spread.productA()).add(index);
            links.get(spread.productA()).add(spread.productB());
            links.get(spread.productB()).add(spread.productA());
            legSpreads.get(spread.productA()).add(index);
            legSpreads.get(spread.productB()).add(index);
        }
        spreadsByProduct = toArrays(legSpreads);
        List<List<Integer>> contractIndexes = createLists(productList.size());
        for (int contract = 0; contract < products.length; contract++) {
            contractIndexes.get(products[contract]).add(contract);
        }
        contractsByProduct = toArrays(contractIndexes);
        firstLegSpreads = toArrays(spreadIndexes);
        linkedProducts = toArrays(links);
        int maskedCount = spreads.length <= MAX_MASKED_SPREAD_COUNT ? spreads.length : 0;
        legMasks = new long[(maskedCount + Long.SIZE - 1) / Long.SIZE][2 * productList.size()];
        for (int index = 0; index < maskedCount; index++) {
            legMasks[index / Long.SIZE][2 * spreads[index].productA()] |= 1L << index;
            legMasks[index / Long.SIZE][2 * spreads[index].productB() + 1] |= 1L << index;
        }
    }

    /**
     * Writes the spreads between the first {@code productCount} of {@code heldProducts} to {@code result} in priority order, and returns
     * their number. {@code indexesByProduct} is negative for every other product.
     */
    public int findSpreads(int[] heldProducts, int productCount, int[] indexesByProduct, int[] result) {
        if (spreads.length <= MAX_MASKED_SPREAD_COUNT) {
            return findMaskedSpreads(heldProducts, productCount, result);
        }
        int count = 0;
        for (int index = 0; index < productCount; index++) {
            for (int spread : firstLegSpreads[heldProducts[index]]) {
                if (indexesByProduct[secondLegs[spread]] >= 0) {
                    result[count++] = spread;
                }
            }
        }
        if (count > 1) {
            Arrays.sort(result, 0, count);
        }
        return count;
    }

    /** Needs no sort, and no branch for each product. */
    private int findMaskedSpreads(int[] heldProducts, int productCount, int[] result) {
        int count = 0;
        for (int group = 0; group < legMasks.length; group++) {
            long[] masks = legMasks[group];
            long withFirstLeg = 0;
            long withSecondLeg = 0;
            for (int index = 0; index < productCount; index++) {
                withFirstLeg |= masks[2 * heldProducts[index]];
                withSecondLeg |= masks[2 * heldProducts[index] + 1];
            }
            for (long bits = withFirstLeg & withSecondLeg; bits != 0; bits &= bits - 1) {
                result[count++] = group * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        return count;
    }

    private static List<List<Integer>> createLists(int count) {
        return Stream.<List<Integer>>generate(ArrayList::new).limit(count).toList();
    }

    private static int[][] toArrays(List<List<Integer>> lists) {
        int[][] arrays = new int[lists.size()][];
        Arrays.setAll(
                arrays,
                index -> lists.get(index).stream().mapToInt(Integer::intValue).toArray());
        return arrays;
    }
}
