/** One node process: sockets, sessions, FIX, HTTP, metrics and console. */
package io.tidemark.server;
