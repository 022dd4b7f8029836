/** Cancels: single, mass, on disconnect and on a margin deficit. */
package io.tidemark.gateway.cancel;
