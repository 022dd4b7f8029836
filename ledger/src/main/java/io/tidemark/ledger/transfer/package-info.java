/** Deposits and withdrawals. */
package io.tidemark.ledger.transfer;
