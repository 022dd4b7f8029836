/** Position limits and their reports. */
package io.tidemark.ledger.limits;
