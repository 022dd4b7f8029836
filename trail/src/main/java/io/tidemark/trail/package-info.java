/** The recorder, which copies the events of all gateways into the order trail. */
package io.tidemark.trail;
