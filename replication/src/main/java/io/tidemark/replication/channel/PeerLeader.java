package io.tidemark.replication.channel;

/** The node from which another group's highest term was received. */
record PeerLeader(int node, long term) {}
