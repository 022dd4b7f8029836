/** Everything that knows the earlier releases: their frozen state machines, and the query results that their clients can read. */
package io.tidemark.upgrade;
