/** Decides, distributes and applies operator changes. */
package io.tidemark.ledger.change;
