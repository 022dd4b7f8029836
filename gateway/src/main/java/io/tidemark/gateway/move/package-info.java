/** A gateway's part in moving accounts to and from other gateways. */
package io.tidemark.gateway.move;
