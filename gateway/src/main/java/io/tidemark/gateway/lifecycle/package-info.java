/** The state transitions of an order, and the events that report them. */
package io.tidemark.gateway.lifecycle;
