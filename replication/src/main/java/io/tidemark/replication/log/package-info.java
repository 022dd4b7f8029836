/** The replicated log of one group of three replicas: its contract, its configuration and an offline reader. */
package io.tidemark.replication.log;
