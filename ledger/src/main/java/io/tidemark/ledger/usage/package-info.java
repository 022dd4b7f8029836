/** What gateways and engines have reported about the use of funds and position limits. */
package io.tidemark.ledger.usage;
