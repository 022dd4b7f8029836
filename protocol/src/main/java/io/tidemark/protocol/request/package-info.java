/** Applies each client's numbered requests once, and keeps their recent results. */
package io.tidemark.protocol.request;
