package io.tidemark.gateway.cancel;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.RemovalProbeEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import org.agrona.collections.Int2IntCounterMap;

/**
 * The mass cancels whose results wait for the engines. A channel orders a gateway's removals only against that gateway's later
 * orders, so a result follows the response to a probe behind them.
 */
public final class MassCancelConfirmations {
    static final int MAX_PENDING_COUNT = 1 << 16;

    /** A member may have this many even when the gateway has {@link #MAX_PENDING_COUNT}. */
    static final int GUARANTEED_COUNT_PER_MEMBER = 64;

    /** Receives each mass cancel once none of its orders can trade. */
    @FunctionalInterface
    public interface Handler {
        void onConfirmed(long clientId, long requestId);
    }

    private static final class Pending {
        final int member;
        final long clientId;
        final long requestId;
        int awaitedEngineCount;

        Pending(int member, long clientId, long requestId) {
            this.member = member;
            this.clientId = clientId;
            this.requestId = requestId;
        }
    }

    /** The numbers of the mass cancels that wait for one engine. */
    private static final class EngineQueue {
        final Queue<Long> numbers = new ArrayDeque<>();

        /** How many of them precede the unanswered probe. It is 0 without one. */
        int probedCount;
    }

    private final MessageWriter writer;
    private final Handler handler;
    private final Map<Long, Pending> pendingByNumber = new TreeMap<>();
    private final Int2IntCounterMap countsByMember = new Int2IntCounterMap(0);
    private final EngineQueue[] queuesByGroup;
    private long lastNumber;

    public MassCancelConfirmations(GroupLayout layout, MessageWriter writer, Handler handler) {
        this.writer = writer;
        this.handler = handler;
        queuesByGroup = new EngineQueue[layout.getGroupCount()];
        Arrays.setAll(queuesByGroup, group -> new EngineQueue());
    }

    boolean hasCapacity(int member) {
        return pendingByNumber.size() < MAX_PENDING_COUNT || countsByMember.get(member) < GUARANTEED_COUNT_PER_MEMBER;
    }

    /** Returns the number of the mass cancel, with which {@link #awaitEngines} must follow once its removals are sent. */
    long addMassCancel(int member, long clientId, long requestId) {
        addPending(++lastNumber, new Pending(member, clientId, requestId));
        return lastNumber;
    }

    int getMember(long number) {
        return getPending(number).member;
    }

    void awaitEngines(long number, BitSet engineGroups) {
        engineGroups.stream().forEach(group -> enqueueNumber(group, number));
        confirmIfComplete(number);
    }

    public void onAcknowledgement(int engineGroup) {
        EngineQueue queue = queuesByGroup[engineGroup];
        for (; queue.probedCount > 0; queue.probedCount--) {
            long number = queue.numbers.remove();
            getPending(number).awaitedEngineCount--;
            confirmIfComplete(number);
        }
    }

    public void sendProbes() {
        for (int group = 0; group < queuesByGroup.length && !pendingByNumber.isEmpty(); group++) {
            EngineQueue queue = queuesByGroup[group];
            if (queue.probedCount == 0 && !queue.numbers.isEmpty()) {
                queue.probedCount = queue.numbers.size();
                writer.send(group, writer.begin(new RemovalProbeEncoder()));
            }
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastNumber);
        Snapshots.writeEach(output, pendingByNumber.entrySet(), entry -> {
            output.writeLong(entry.getKey());
            output.writeInt(entry.getValue().member);
            Snapshots.writeLongs(output, entry.getValue().clientId, entry.getValue().requestId);
        });
        for (EngineQueue queue : queuesByGroup) {
            output.writeInt(queue.probedCount);
            Snapshots.writeEach(output, queue.numbers, output::writeLong);
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        lastNumber = input.readLong();
        Snapshots.readEach(
                input,
                () -> addPending(input.readLong(), new Pending(input.readInt(), input.readLong(), input.readLong())));
        for (int index = 0; index < queuesByGroup.length; index++) {
            int group = index;
            queuesByGroup[group].probedCount = input.readInt();
            Snapshots.readEach(input, () -> enqueueNumber(group, input.readLong()));
        }
    }

    private void addPending(long number, Pending pending) {
        pendingByNumber.put(number, pending);
        countsByMember.incrementAndGet(pending.member);
    }

    private void enqueueNumber(int engineGroup, long number) {
        queuesByGroup[engineGroup].numbers.add(number);
        getPending(number).awaitedEngineCount++;
    }

    private void confirmIfComplete(long number) {
        Pending pending = getPending(number);
        if (pending.awaitedEngineCount == 0) {
            pendingByNumber.remove(number);
            countsByMember.decrementAndGet(pending.member);
            handler.onConfirmed(pending.clientId, pending.requestId);
        }
    }

    private Pending getPending(long number) {
        return Objects.requireNonNull(pendingByNumber.get(number));
    }
}
