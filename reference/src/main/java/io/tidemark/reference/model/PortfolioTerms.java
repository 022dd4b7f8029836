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
    }

    /**
     * Writes the spreads between the first {@code productCount} of {@code heldProducts} to {@code result} in priority order, and returns
     * their number. {@code indexesByProduct} is negative for every other product.
     */
    public int findSpreads(int[] heldProducts, int productCount, int[] indexesByProduct, int[] result) {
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
