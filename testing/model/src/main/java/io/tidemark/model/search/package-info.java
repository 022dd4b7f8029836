/** An explicit-state model checker: guarded actions over variables and FIFO channels, searched breadth first. */
package io.tidemark.model.search;
