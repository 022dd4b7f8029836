package io.tidemark.replication.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.store.CommittedLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log whose retention is 16 times its active size, and is used up. */
class LongRetentionTest {
    private static final int RETENTION_BYTES = 32 << 20;
    private static final int ACTIVE_BYTES = RETENTION_BYTES / 16;
    private static final int COMMAND_LENGTH = 10_000;

    private final RaftGroup group = RaftGroup.startGroup(
            LogConfig.builder().setRetentionBytes(RETENTION_BYTES).setMinActiveBytes(ACTIVE_BYTES));

    @BeforeEach
    void fillLog() {
        group.runLoad(RETENTION_BYTES / COMMAND_LENGTH, COMMAND_LENGTH);
        group.waitForConvergence();
        group.runForMs(1_000);
    }

    @Test
    void restartReplaysNoMoreThanTheActiveLog() throws IOException {
        var reader = new CommittedLogReader(group.getLeader().getDisk());
        List<Long> indexes = new ArrayList<>(
                CommittedLogReader.listSnapshotIndexes(group.getLeader().getDisk()));
        indexes.add(reader.getCommitIndex());

        assertThat(indexes).hasSizeGreaterThan(30);
        for (int index = 1; index < indexes.size(); index++) {
            assertThat(indexes.get(index) - indexes.get(index - 1)).isLessThan(ACTIVE_BYTES / COMMAND_LENGTH);
        }
    }

    @Test
    void readerWithAScanLimitReachesEveryEntryInSteps() throws IOException {
        var wholeLog = new CommittedLogReader(group.getLeader().getDisk());
        var reader = new CommittedLogReader(group.getLeader().getDisk(), 0, /* scanSegmentCount= */ 1);
        assertThat(reader.getSnapshotIndex())
                .isEqualTo(wholeLog.getSnapshotIndex())
                .isPositive();
        assertThat(reader.getCommitIndex() - reader.getSnapshotIndex()).isLessThan(ACTIVE_BYTES / COMMAND_LENGTH);

        while (wholeLog.nextEntry()) {
            if (!reader.nextEntry()) {
                reader.rescanLog();
                assertThat(reader.nextEntry()).isTrue();
            }
            assertThat(reader.getEntry().getIndex())
                    .isEqualTo(wholeLog.getEntry().getIndex());
        }
    }

    @Test
    void repairUpToTheOldestSnapshotReadsOnlyTheFilesBeforeIt() throws IOException {
        long oldestIndex = CommittedLogReader.listSnapshotIndexes(
                        group.getLeader().getDisk())
                .get(0);

        assertThat(countOpensOfRepair(oldestIndex)).isLessThan(10);
        assertThat(countOpensOfRepair(Long.MAX_VALUE)).isGreaterThan(50);
    }

    private long countOpensOfRepair(long snapshotIndex) {
        long initialCount = group.getLeader().getDisk().getReadOnlyOpenCount();
        group.waitUntil(group.getLeader().getReplica().requestHistoryRepair(snapshotIndex));
        return group.getLeader().getDisk().getReadOnlyOpenCount() - initialCount;
    }
}
