/** A node's HTTP listener: authentication, limits and routing, and the monitoring endpoints. */
package io.tidemark.server.http;
