/** The orders, fills and resource usage that a history implies. */
package io.tidemark.verifier.state;
