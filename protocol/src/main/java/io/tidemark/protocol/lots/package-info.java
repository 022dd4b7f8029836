/** The lots of position limits that an order holds, as gateways and engines exchange them. */
package io.tidemark.protocol.lots;
