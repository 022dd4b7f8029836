/** Edits of the topology and of the tokens. */
package io.tidemark.server.config.edit;
