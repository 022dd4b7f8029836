/** The rules that derive marks from trades and books. */
package io.tidemark.marks;
