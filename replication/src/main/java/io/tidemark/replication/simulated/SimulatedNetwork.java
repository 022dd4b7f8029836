package io.tidemark.replication.simulated;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * TCP-like connections between simulated nodes. A partition holds messages back until it ends, as retransmission does;
 * only a broken connection loses them.
 */
public final class SimulatedNetwork {
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final @Nullable SimulatedEndpoint[] endpoints;
    private final boolean[][] blocked;
    private final long[][] linkDelaysNs;
    private long delayNs = 50_000;
    private long jitterNs = 10_000;

    public SimulatedNetwork(Scheduler scheduler, RandomGenerator random, int nodeCount) {
        this.scheduler = scheduler;
        this.random = random;
        endpoints = new SimulatedEndpoint[nodeCount];
        blocked = new boolean[nodeCount][nodeCount];
        linkDelaysNs = new long[nodeCount][nodeCount];
    }

    /** Sets the one-way latency of later messages to {@code delayNs} plus a random part of {@code jitterNs}. */
    public void setLatency(long delayNs, long jitterNs) {
        this.delayNs = delayNs;
        this.jitterNs = jitterNs;
    }

    /** Adds {@code sendDelayNs} to the latency of the later messages that {@code node} sends. */
    public void setSendDelay(int node, long sendDelayNs) {
        Arrays.fill(linkDelaysNs[node], sendDelayNs);
    }

    /** Like {@link #setSendDelay}, for one destination. */
    public void setLinkDelay(int sourceNode, int destinationNode, long delayNs) {
        linkDelaysNs[sourceNode][destinationNode] = delayNs;
    }

    long getLinkDelayNs(int sourceNode, int destinationNode) {
        return linkDelaysNs[sourceNode][destinationNode];
    }

    public long drawLatencyNs() {
        return delayNs + random.nextLong(jitterNs + 1);
    }

    /** Stops the traffic in one direction until {@link #healPartitions}. */
    public void blockLink(int sourceNode, int destinationNode) {
        blocked[sourceNode][destinationNode] = true;
    }

    public void isolateNode(int node) {
        for (int otherNode = 0; otherNode < blocked.length; otherNode++) {
            blockLink(node, otherNode);
            blockLink(otherNode, node);
        }
    }

    public void healPartitions() {
        for (int node = 0; node < blocked.length; node++) {
            Arrays.fill(blocked[node], false);
            SimulatedEndpoint endpoint = endpoints[node];
            if (endpoint != null) {
                endpoint.resumeDelivery();
            }
        }
    }

    /** Resets the connection between two nodes, if there is one, and loses the messages in flight. */
    public void breakConnection(int node, int otherNode) {
        SimulatedEndpoint endpoint = endpoints[node];
        if (endpoint != null) {
            endpoint.closeConnection(otherNode);
        }
    }

    /** Attaches a new process. Its host resets the connections that a power loss left open. */
    SimulatedEndpoint attachEndpoint(int node, Runnable wakeUp) {
        SimulatedEndpoint previous = endpoints[node];
        if (previous != null) {
            previous.closeConnections();
        }
        var endpoint = new SimulatedEndpoint(this, node, endpoints.length, wakeUp);
        endpoints[node] = endpoint;
        return endpoint;
    }

    @Nullable
    SimulatedEndpoint getEndpoint(int node) {
        return endpoints[node];
    }

    boolean isBlocked(int sourceNode, int destinationNode) {
        return blocked[sourceNode][destinationNode];
    }

    Scheduler getScheduler() {
        return scheduler;
    }
}
