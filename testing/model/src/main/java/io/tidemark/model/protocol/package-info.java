/** The protocol between a gateway, engines and ledger shards, under every possible allocation policy. */
package io.tidemark.model.protocol;
