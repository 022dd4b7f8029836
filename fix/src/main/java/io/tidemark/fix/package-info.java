/** The FIX 4.4 acceptor, which is part of the gateway's replicated state. */
package io.tidemark.fix;
