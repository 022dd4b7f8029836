/** The FIX session layer: logon, sequence numbers, resends and rejects. */
package io.tidemark.fix.session;
