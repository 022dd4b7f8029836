package io.tidemark.replication.channel.packet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Timing and flow control of a node's channels. No value affects safety.
 *
 * @param minFlushIntervalNs the minimum time between two partly filled packets to one group
 * @param ackDelayNs how long an acknowledgement waits for a packet that can carry it
 * @param probeTimeoutNs how long a message stays unacknowledged before all nodes of its group are probed, and the
 *     interval between such probes
 * @param stallTimeoutNs how long a group with unacknowledged messages may acknowledge nothing before it counts as
 *     unresponsive
 * @param windowBytes the limit on unacknowledged bytes in flight to one group
 * @param minCongestedBytes a shorter backlog is no congestion, unless its acknowledgements are late
 */
public record ChannelConfig(
        long minFlushIntervalNs,
        long ackDelayNs,
        long probeTimeoutNs,
        long stallTimeoutNs,
        int windowBytes,
        int minCongestedBytes) {
    public static final ChannelConfig DEFAULT = new ChannelConfig(
            0, MILLISECONDS.toNanos(100), MILLISECONDS.toNanos(300), MILLISECONDS.toNanos(1000), 1 << 20, 64 << 10);

    /** Returns how long a route must be silent before its receiver selects a relay instead. */
    public long getRouteTimeoutNs() {
        return probeTimeoutNs / 3;
    }

    public ChannelConfig withMinFlushIntervalNs(long intervalNs) {
        return new ChannelConfig(
                intervalNs, ackDelayNs, probeTimeoutNs, stallTimeoutNs, windowBytes, minCongestedBytes);
    }

    public ChannelConfig withWindowBytes(int byteCount) {
        return new ChannelConfig(
                minFlushIntervalNs, ackDelayNs, probeTimeoutNs, stallTimeoutNs, byteCount, minCongestedBytes);
    }

    public ChannelConfig withMinCongestedBytes(int byteCount) {
        return new ChannelConfig(
                minFlushIntervalNs, ackDelayNs, probeTimeoutNs, stallTimeoutNs, windowBytes, byteCount);
    }
}
