/** Reference data, money and the margin formulas. */
package io.tidemark.margin;
