/** Exhaustive checks of the escrow protocol and of its implementation. See docs/model-check.md. */
package io.tidemark.model;
