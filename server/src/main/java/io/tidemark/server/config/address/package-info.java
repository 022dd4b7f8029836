/** The current addresses of the cluster's replicas. */
package io.tidemark.server.config.address;
