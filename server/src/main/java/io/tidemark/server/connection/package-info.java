/** A client's connection to any replica: logon, the directory, heartbeats and queries. It has no sockets, and passes requests to a {@link io.tidemark.server.session.Session}. */
package io.tidemark.server.connection;
