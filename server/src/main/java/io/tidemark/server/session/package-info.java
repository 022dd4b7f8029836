/** The node's side of the client protocol. It has no sockets: frames come in and go out through narrow interfaces. */
package io.tidemark.server.session;
