package io.tidemark.workload.replay;

import io.tidemark.workload.tape.Tape;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** Divides the lanes of a partition among threads, so that each gets about as many rows. */
final class LanePlan {
    /** The lanes of one thread, and their rows in tape order. */
    static final class Share {
        final IntArrayList lanes = new IntArrayList();
        int[] rows = {};
        private int rowCount;
    }

    private final Tape tape;
    private final ReplayTarget target;
    private final ReplayOptions options;
    private final int[] rowCountsByLane;

    LanePlan(Tape tape, ReplayTarget target, ReplayOptions options) {
        this.tape = tape;
        this.target = target;
        this.options = options;
        rowCountsByLane = countRowsByLane(tape, target);
    }

    static int[] countRowsByLane(Tape tape, ReplayTarget target) {
        int[] rowCounts = new int[target.getLaneCount()];
        IntStream.range(0, tape.getRowCount())
                .map(target::getLane)
                .filter(lane -> lane != ReplayTarget.NO_LANE)
                .forEach(lane -> rowCounts[lane]++);
        return rowCounts;
    }

    int getRowCount() {
        return streamLanes().map(lane -> rowCountsByLane[lane]).sum();
    }

    List<Share> splitLanes(int threadCount) {
        List<Share> shares = Stream.generate(Share::new).limit(threadCount).toList();
        Share[] sharesByLane = new Share[rowCountsByLane.length];
        streamLanes()
                .boxed()
                .sorted(Comparator.comparingInt(lane -> -rowCountsByLane[lane]))
                .forEach(lane -> {
                    Share smallest = Collections.min(shares, Comparator.comparingInt(share -> share.rowCount));
                    smallest.lanes.addInt(lane);
                    smallest.rowCount += rowCountsByLane[lane];
                    sharesByLane[lane] = smallest;
                });
        shares.forEach(share -> share.rows = new int[share.rowCount]);
        for (int row = tape.getRowCount() - 1; row >= 0; row--) {
            int lane = target.getLane(row);
            if (options.includesLane(lane)) {
                Share share = sharesByLane[lane];
                share.rows[--share.rowCount] = row;
            }
        }
        return shares.stream().filter(share -> !share.lanes.isEmpty()).toList();
    }

    private IntStream streamLanes() {
        return IntStream.range(0, rowCountsByLane.length).filter(options::includesLane);
    }
}
