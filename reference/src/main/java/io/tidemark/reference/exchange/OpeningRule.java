package io.tidemark.reference.exchange;

/**
 * Names the rule by which a cluster derives its opening slices. No log or snapshot holds the slices of an unused resource, so a
 * cluster keeps the rule with which it was created, and a new rule needs a new constant. {@code exchange.bin} stores the name.
 */
public enum OpeningRule {
    /** Three quarters of a limit's room start at the gateways, and the rest at the ledger. */
    V0_1_0,

    /** Half of a limit's room starts at the engines, and half at the gateways. */
    V0_2_0,

    /**
     * The gateways start with 80% of the free funds instead of half, a sole gateway shares a limit with the engines too, and the
     * engines start with 60% of a group's limit.
     */
    V0_3_0;

    /** The rule of a new cluster. */
    public static final OpeningRule LATEST = V0_3_0;
}
