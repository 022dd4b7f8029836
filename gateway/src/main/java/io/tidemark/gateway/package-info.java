/** The gateway state machine. */
package io.tidemark.gateway;
