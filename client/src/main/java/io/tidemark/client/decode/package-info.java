/** Turns a node's messages into the values that a client's listener gets. */
package io.tidemark.client.decode;
