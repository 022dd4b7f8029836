/** The gateway's tables of members, accounts, positions and orders. */
package io.tidemark.gateway.state;
