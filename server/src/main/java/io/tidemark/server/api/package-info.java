/** The risk desk's HTTP API and web console. A node serves them as a client of the cluster, with the caller's token. */
package io.tidemark.server.api;
