package io.tidemark.simulation;

import io.tidemark.audit.log.ClusterChecker;
import io.tidemark.audit.log.GroupChecker;
import io.tidemark.replication.entry.ReplicatedState;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Runs all of the audit's checks, of conservation and of the promises, after each entry. It must see every entry. */
public final class PromiseCheck implements CommitListener {
    private final ClusterChecker checker;
    private final List<ReplicatedState<GroupChecker>> states;

    public PromiseCheck(SimulatedExchange exchange) {
        int groupCount = exchange.getLayout().getGroupCount();
        checker = new ClusterChecker(
                exchange.getOpeningBooks(),
                exchange.getLayout(),
                exchange.getConfig().policy());
        states = IntStream.range(0, groupCount)
                .mapToObj(
                        group -> new ReplicatedState<>(groupCount, outbox -> checker.createStateMachine(group, outbox)))
                .toList();
    }

    @Override
    public void onCommit(int group, DirectBuffer buffer, int offset, int length) {
        states.get(group).applyEntry(buffer, offset, length);
        checker.checkFinalState();
    }
}
