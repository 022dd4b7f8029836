/** Read-only views of the gateway's state. */
package io.tidemark.gateway.query;
