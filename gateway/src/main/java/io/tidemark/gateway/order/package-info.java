/** Per-order requirements, unconfirmed requests and passes over the order table. */
package io.tidemark.gateway.order;
