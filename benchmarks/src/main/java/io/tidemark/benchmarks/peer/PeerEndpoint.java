package io.tidemark.benchmarks.peer;

import io.tidemark.benchmarks.reference.Placement;

/** The UDP endpoints of one member, in the order of Aeron's {@code clusterMembers} setting. */
enum PeerEndpoint {
    INGRESS(0),
    CONSENSUS(1),
    LOG(2),
    CATCHUP(3),
    ARCHIVE(4);

    private final int portOffset;

    PeerEndpoint(int portOffset) {
        this.portOffset = portOffset;
    }

    String getAddress(Placement placement, int node) {
        return placement.getHost(node) + ":" + (placement.basePort() + node * values().length + portOffset);
    }
}
