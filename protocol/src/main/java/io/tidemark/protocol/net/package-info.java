/** Non-blocking framed connections, plain or TLS, shared by clients and nodes. */
package io.tidemark.protocol.net;
