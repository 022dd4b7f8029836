/** CSV input and output: the one reader and writer of the project, and the exchange directory. */
package io.tidemark.margin.csv;
