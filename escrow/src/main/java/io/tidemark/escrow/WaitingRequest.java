package io.tidemark.escrow;

/** A {@code CreditRequest} that the ledger has not answered yet. */
record WaitingRequest(
        Loan loan, long requiredAmount, long smallestClaim, long desiredIdle, long idleAmount, long arrivalTimeNs) {}
