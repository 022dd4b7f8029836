/** The network and disk of a replica, as interfaces that a simulation can replace. */
package io.tidemark.replication.io;
