/** Slices, pools and the allocation policy. */
package io.tidemark.escrow;
