/** The lender's side of the escrow protocol: pools, loans and rebalancing. */
package io.tidemark.escrow.lender;
