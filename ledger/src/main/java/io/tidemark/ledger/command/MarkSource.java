package io.tidemark.ledger.command;

import io.tidemark.margin.Anchor;
import org.jspecify.annotations.Nullable;

/** The marks as they are once every accepted command has reached its engine. Its methods change no state. */
public interface MarkSource {
    /** A contract with its anchor. */
    record AnchoredContract(int contract, Anchor anchor) {}

    long getPrice(int contract);

    /** Returns a stamp that orders a new command after all known marks of the contract's product. */
    long getNextCommandStamp(int contract);

    /** Returns the number of a new change of price limits, by which trades name the limits that applied to them. */
    int getNextLimitVersion();

    /**
     * Returns the product's unexpired contract with the largest open interest, or null if it has none. From the returned anchor, the lead trades
     * give that contract's mark.
     */
    @Nullable
    AnchoredContract findLead(int product);
}
