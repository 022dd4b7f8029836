/** Translates between FIX order messages and the gateway's requests and events. */
package io.tidemark.fix.orders;
