/** The SBE schemas, reason codes and framing. */
package io.tidemark.protocol;
