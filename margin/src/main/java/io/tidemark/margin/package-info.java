/** The margin formulas. */
package io.tidemark.margin;
