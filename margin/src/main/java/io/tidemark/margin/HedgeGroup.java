package io.tidemark.margin;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.PortfolioTerms;

/**
 * Selects products of one account whose positions can offset each other: one product, and those that spreads link to it
 * through positions of opposite sides. The margin of a group does not depend on any other group. Not thread-safe.
 */
public final class HedgeGroup {
    public static final int NO_ENTRY = -1;

    private static final int LONG_SIDE = 1;
    private static final int SHORT_SIDE = 2;

    private final int[] productsByContract;

    // By product. The sides are 0 unless the account holds the product and no group has selected it yet.
    private final int[][] linkedProducts;
    private final int[] unselectedSides;
    private final int[] firstEntries;

    /** Links the account's position entries into one list for each product. */
    private final int[] nextEntries;

    private final int[] heldProducts;
    private int heldProductCount;

    // The selected group.
    private final int[] products;
    private final int[] sides;
    private int productCount;

    public HedgeGroup(PortfolioTerms terms) {
        productsByContract = terms.products;
        linkedProducts = terms.linkedProducts;
        int count = linkedProducts.length;
        unselectedSides = new int[count];
        firstEntries = new int[count];
        nextEntries = new int[productsByContract.length];
        heldProducts = new int[count];
        products = new int[count];
        sides = new int[count];
    }

    /** Returns whether the account's positions in the products of {@code contract} and {@code otherContract} form one hedge. */
    public static boolean areInOneHedge(
            ReferenceData referenceData, PositionStore held, int account, int contract, int otherContract) {
        var group = new HedgeGroup(referenceData.portfolioTerms);
        group.indexPositions(held, account);
        return group.selectGroup(contract) && group.containsContract(otherContract);
    }

    /** Starts on the positions of {@code account}. They must not change while its groups are in use. */
    public void indexPositions(PositionStore held, int account) {
        while (heldProductCount > 0) {
            unselectedSides[heldProducts[--heldProductCount]] = 0;
        }
        for (int entry = held.getEntryCount(account) - 1; entry >= 0; entry--) {
            int product = productsByContract[held.getEntryContract(account, entry)];
            if (unselectedSides[product] == 0) {
                heldProducts[heldProductCount++] = product;
                firstEntries[product] = NO_ENTRY;
            }
            nextEntries[entry] = firstEntries[product];
            firstEntries[product] = entry;
            unselectedSides[product] |= (held.getEntryLongLots(account, entry) > 0 ? LONG_SIDE : 0)
                    | (held.getEntryShortLots(account, entry) > 0 ? SHORT_SIDE : 0);
        }
    }

    /**
     * Selects the group of {@code contract}, and returns whether it holds a hedge. The group is empty if it was selected
     * before.
     */
    public boolean selectGroup(int contract) {
        productCount = 0;
        selectProduct(productsByContract[contract], LONG_SIDE | SHORT_SIDE);
        for (int index = 0; index < productCount; index++) {
            int oppositeSides = (sides[index] & LONG_SIDE) << 1 | (sides[index] & SHORT_SIDE) >> 1;
            for (int linkedProduct : linkedProducts[products[index]]) {
                selectProduct(linkedProduct, oppositeSides);
            }
        }
        return productCount > 1 || (productCount == 1 && sides[0] == (LONG_SIDE | SHORT_SIDE));
    }

    public boolean containsContract(int contract) {
        for (int index = 0; index < productCount; index++) {
            if (products[index] == productsByContract[contract]) {
                return true;
            }
        }
        return false;
    }

    public int getProductCount() {
        return productCount;
    }

    public int getProduct(int index) {
        return products[index];
    }

    /** Returns a position entry of the group's product number {@code index}. */
    public int getFirstEntry(int index) {
        return firstEntries[products[index]];
    }

    /** Returns another entry of the same product, or {@link #NO_ENTRY}. */
    public int getNextEntry(int entry) {
        return nextEntries[entry];
    }

    private void selectProduct(int product, int requiredSides) {
        if ((unselectedSides[product] & requiredSides) != 0) {
            products[productCount] = product;
            sides[productCount++] = unselectedSides[product];
            unselectedSides[product] = 0;
        }
    }
}
