/** Everything that knows release 0.1.0: its frozen state machines, and the query results that its clients can read. */
package io.tidemark.upgrade;
