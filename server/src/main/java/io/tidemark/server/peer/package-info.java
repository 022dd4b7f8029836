/** Mutually authenticated TCP connections between the nodes of a cluster. */
package io.tidemark.server.peer;
