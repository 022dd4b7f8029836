/** Daily settlement, and the negative balances that it leaves. */
package io.tidemark.ledger.settlement;
