/** Who a token belongs to, and what that user may send and read. */
package io.tidemark.server.access;
