/** The replicated log of one group of three replicas: its contract and its configuration. */
package io.tidemark.replication.log;
