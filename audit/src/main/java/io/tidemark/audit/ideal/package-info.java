/** A single-process model of the exchange, which decides whether a reject was false. */
package io.tidemark.audit.ideal;
