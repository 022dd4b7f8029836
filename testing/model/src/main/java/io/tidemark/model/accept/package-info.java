/** The model of the ways to accept an order that has missed its slice of a limit. */
package io.tidemark.model.accept;
