/** Applies the engines' fills and keeps each member's pool within its available funds. */
package io.tidemark.ledger.funds;
