/** Leases, the claim of funds and lots for a request, and the channels to the engines. */
package io.tidemark.gateway.credit;
