/** Reads an exchange's files and checks the margin of its opening positions. */
package io.tidemark.margin.opening;
