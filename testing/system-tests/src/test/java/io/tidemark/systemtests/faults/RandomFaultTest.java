package io.tidemark.systemtests.faults;

import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.verifier.report.Findings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random faults, with the promises and a deposit checked after every few. The build runs one round, and {@code
 * system-tests/check-promises} as many as fit in {@code faultSeconds}. The seed fixes the faults, not the timing.
 */
class RandomFaultTest {
    private static final int FAULTS_PER_CHECK = 8;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void promisesHoldThroughRandomFaults() throws Exception {
        runRounds(FaultyCluster.findNodeCount(), FAULTS_PER_CHECK);
    }

    /** {@code check-promises} runs the test above with {@code nodes=3} instead. */
    @Test
    @DisabledIfSystemProperty(named = "faultSeconds", matches = "[0-9]+")
    void promisesHoldThroughRandomFaultsOfSharedProcesses() throws Exception {
        runRounds(3, FAULTS_PER_CHECK / 2);
    }

    private void runRounds(@Nullable Integer nodeCount, int faultsPerCheck) throws Exception {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.getLong("faultSeconds", 0));
        try (var run = new FaultRun(
                directory, Long.getLong("faultSeed", 1), /* shardCount= */ 2, /* loadFactor= */ 5, nodeCount)) {
            Findings findings;
            do {
                for (int i = 0; i < faultsPerCheck; i++) {
                    run.awaitProgress();
                    runRandomFault(run);
                }
                run.awaitProgress();
                run.depositor.sendUnfundedOrders();
                run.depositor.useDeposit();
                findings = run.checkPromises();
            } while (System.nanoTime() - deadlineNs < 0);
            System.out.print(findings.formatReport());
        }
    }

    /** Either one replica of some groups fails, or any replicas of them for up to 14 s, which is enough for a fence. */
    static void runRandomFault(FaultRun run) throws Exception {
        SplittableRandom random = run.random.split();
        Fault fault = List.of(Fault.values()).get(random.nextInt(Fault.values().length));
        boolean isOutage = fault.keepsDiskIntact() && random.nextBoolean();
        List<ReplicaDefinition> nodes = new ArrayList<>();
        int groupCount = run.cluster.layout.getGroupCount();
        // A shared process has replicas of other groups too, so more than one could be a majority.
        long faultyGroupCount = run.cluster.hasSharedProcesses() ? 1 : random.nextLong(1, groupCount);
        random.ints(faultyGroupCount, 0, groupCount).distinct().forEach(group -> {
            List<ReplicaDefinition> replicas = new ArrayList<>(run.cluster.listReplicas(group));
            Collections.rotate(replicas, random.nextInt(replicas.size()));
            nodes.addAll(replicas.subList(0, isOutage ? random.nextInt(2, 4) : 1));
        });
        System.out.println(
                fault + " of " + nodes.stream().map(ReplicaDefinition::name).toList());
        if (isOutage) {
            fault.injectFault(run, nodes);
            Thread.sleep(random.nextInt(3) == 0 ? random.nextInt(5_000, 14_000) : random.nextInt(1_000));
            if (random.nextBoolean()) {
                run.cluster.discardStalledBytes();
            }
            fault.repairFault(run, nodes);
        } else {
            run.tradeThroughFault(fault, nodes);
        }
    }
}
