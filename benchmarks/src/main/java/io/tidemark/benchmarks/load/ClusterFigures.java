package io.tidemark.benchmarks.load;

import java.time.Duration;

/**
 * What the nodes did during a tape.
 *
 * @param coreCount the mean CPU use of the nodes that ran from its start to its end
 * @param driverCoreCount the mean CPU use of this process, which played the tape
 * @param stolenCoreCount the mean CPU time that the hypervisor withheld from this machine meanwhile
 * @param stageTimes of the leaders, as {@link StageTimes#formatLine} gives them
 * @param maxResidentBytes the largest peak RSS of a node
 * @param changedLeaderCount the groups that ended in another term than they started in
 * @param longestCorrection the longest of the correction passes that were sampled, one a second at each shard
 * @param channelBacklogBytes the unacknowledged messages between groups when the tape ended
 */
public record ClusterFigures(
        double coreCount,
        double driverCoreCount,
        double stolenCoreCount,
        String stageTimes,
        long maxResidentBytes,
        long changedLeaderCount,
        Duration longestCorrection,
        long channelBacklogBytes) {}
