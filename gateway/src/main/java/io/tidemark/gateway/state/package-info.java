/** The gateway's tables of members, accounts, positions, orders and requests. */
package io.tidemark.gateway.state;
