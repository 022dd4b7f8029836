/** The sizes and times that holders and lenders share. */
package io.tidemark.escrow.policy;
