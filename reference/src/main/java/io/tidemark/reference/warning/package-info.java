/** The warnings about funds and limits, as shards and gateways keep them. */
package io.tidemark.reference.warning;
