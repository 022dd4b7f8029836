/** The replicated half of FIX 4.4 order entry: sessions, sequence numbers, ClOrdIDs and reports. */
package io.tidemark.gateway.fix;
