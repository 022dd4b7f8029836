/** Checks and figures that need only the exchange files and a client history. */
package io.tidemark.audit.history;
