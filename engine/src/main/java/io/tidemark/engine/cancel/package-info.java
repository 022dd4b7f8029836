/** Bulk cancels, and cancels that arrive before their order. */
package io.tidemark.engine.cancel;
