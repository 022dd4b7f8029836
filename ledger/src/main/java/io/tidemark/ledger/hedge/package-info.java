/** Computes the accounts' hedge credits, and repeats only the part that a change of the positions or of the marks affects. */
package io.tidemark.ledger.hedge;
