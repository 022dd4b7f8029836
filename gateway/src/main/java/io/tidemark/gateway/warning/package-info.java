/** A gateway's part in the warnings about funds and limits. */
package io.tidemark.gateway.warning;
