/** Outbound messages, stored for resends. */
package io.tidemark.fix.store;
