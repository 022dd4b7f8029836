/** The sockets of FIX 4.4 order entry. The sessions are replicated state, in {@link io.tidemark.gateway.fix}. */
package io.tidemark.server.fix;
