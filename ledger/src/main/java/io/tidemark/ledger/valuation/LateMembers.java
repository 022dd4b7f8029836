package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.LeaseSuspensionEncoder;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Suspends the gateways' leases for the members whose figures lack a mark for too long, so that a mark binds however long a pass
 * takes. It needs no timer to notice that, because a pass requests entries without a pause.
 */
public final class LateMembers {
    /** Exceeds the interval between passes, and leaves time of the promised 2 s for the messages to and from the shard. */
    private static final long MAX_MARK_AGE_NS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /** The resolution of the marks' ages, and the minimum interval between two messages to a gateway. */
    private static final long REVIEW_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The marks up to {@code version} count as having arrived at {@code timeNs}. */
    private record Arrival(long timeNs, long version) {}

    private final Shard shard;
    private final Marks marks;
    private final Members members;
    private final Deque<Arrival> recentArrivals = new ArrayDeque<>();
    private final BitSet lateMembers = new BitSet();

    /** The gateways that lack the current {@link #lateMembers}. */
    private final BitSet outdatedGateways = new BitSet();

    /** The latest version of the marks that is older than {@link #MAX_MARK_AGE_NS}. */
    private long requiredVersion;

    private long nextReviewNs;

    public LateMembers(Shard shard, Marks marks, Members members) {
        this.shard = shard;
        this.marks = marks;
        this.members = members;
    }

    /** Must follow the entry's recalls and margin calls, so that a gateway has those when a suspension ends. */
    public void endEntry() {
        recordArrival();
        if (shard.getNowNs() >= nextReviewNs && (advanceRequiredVersion() || !lateMembers.isEmpty())) {
            reviewMembers();
        }
        for (int gateway = outdatedGateways.nextSetBit(0);
                gateway >= 0;
                gateway = outdatedGateways.nextSetBit(gateway + 1)) {
            // A gateway that gets no message gets no lease either.
            if (shard.outbox.isResponsive(gateway)) {
                outdatedGateways.clear(gateway);
                sendSuspension(gateway);
            }
        }
    }

    public long getNextDeadlineNs() {
        return lateMembers.isEmpty() ? StateMachine.NO_DEADLINE : nextReviewNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, requiredVersion, nextReviewNs);
        Snapshots.writeEach(
                output, recentArrivals, arrival -> Snapshots.writeLongs(output, arrival.timeNs(), arrival.version()));
        Snapshots.writeBits(output, lateMembers);
        Snapshots.writeBits(output, outdatedGateways);
    }

    public void readSnapshot(DataInput input) throws IOException {
        requiredVersion = input.readLong();
        nextReviewNs = input.readLong();
        Snapshots.readEach(input, () -> recentArrivals.add(new Arrival(input.readLong(), input.readLong())));
        Snapshots.readBits(input, lateMembers);
        Snapshots.readBits(input, outdatedGateways);
    }

    private void recordArrival() {
        Arrival latest = recentArrivals.peekLast();
        if (marks.getVersion() == (latest == null ? requiredVersion : latest.version())) {
            return;
        }
        boolean extendsLatest = latest != null && shard.getNowNs() - latest.timeNs() < REVIEW_INTERVAL_NS;
        long timeNs = extendsLatest ? recentArrivals.removeLast().timeNs() : shard.getNowNs();
        recentArrivals.add(new Arrival(timeNs, marks.getVersion()));
    }

    private boolean advanceRequiredVersion() {
        long previousVersion = requiredVersion;
        while (!recentArrivals.isEmpty()
                && shard.getNowNs() - recentArrivals.getFirst().timeNs() >= MAX_MARK_AGE_NS) {
            requiredVersion = recentArrivals.removeFirst().version();
        }
        return requiredVersion != previousVersion;
    }

    private void reviewMembers() {
        nextReviewNs = shard.getNowNs() + REVIEW_INTERVAL_NS;
        for (LedgerMember member : members.listMembers()) {
            boolean isLate = member.valuation.version < requiredVersion;
            if (isLate != lateMembers.get(member.index)) {
                lateMembers.set(member.index, isLate);
                outdatedGateways.set(0, shard.layout.gatewayCount());
            }
        }
    }

    private void sendSuspension(int gateway) {
        byte[] bits = lateMembers.toByteArray();
        byte[] message =
                Messages.encode(new LeaseSuspensionEncoder(), encoder -> encoder.putMembers(bits, 0, bits.length));
        shard.outbox.send(gateway, new UnsafeBuffer(message), 0, message.length);
    }
}
