/** The holder's side of the escrow protocol: slices and claims on them. */
package io.tidemark.escrow.holder;
