/** Revalues members' positions when the marks change. */
package io.tidemark.ledger.valuation;
