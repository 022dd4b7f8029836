package io.tidemark.server.events;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.AccountScope;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.loop.Worker;
import io.tidemark.server.session.client.Identity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class EventStreamTest {
    private static final long RING_POSITION = 1_000;
    private static final int STATE_FRAME_COUNT = 20;
    private static final byte[] FRAME = new byte[1 << 20];

    private final Queue<Runnable> completions = new ArrayDeque<>();
    private final Queue<Runnable> reads = new ArrayDeque<>();
    private final List<Client> clients = new ArrayList<>();
    private final EventRing ring = new EventRing(16);
    private final EventStream stream = new EventStream(
            ring,
            new GapArchive(),
            () -> this.canReplay,
            new GapArchive(),
            new Worker(reads::add, completions::add),
            snapshotIndex -> () -> true);
    private long nowNs;
    private int readCount;
    private boolean canReplay = true;

    @Test
    void idleSubscriptionIsPolledOnlyForItsMembersAndPassesTheOthersEvents() {
        var client = new Client("ALPHA", /* memberIndex= */ 1);
        pollClients(1);

        for (int count = 0; count < 3 * ring.getCapacity(); count++) {
            appendEvent(/* member= */ 0);
        }
        assertThat(client.pollRequestCount).isZero();
        appendEvent(/* member= */ 1);
        assertThat(client.pollRequestCount).isOne();
        pollClients(1);

        assertThat(client.frameCount).isOne();
        assertThat(readCount).isZero();
    }

    private void appendEvent(int member) {
        var event = new UnsafeBuffer(new byte[EventRing.EVENT_LENGTH]);
        ring.appendEvent(ring.getEndPosition(), member, event, 0, event.capacity());
        stream.notifySubscriptions();
    }

    @Test
    void stalledSessionsOfAMemberHoldOneCopyOfItsStateAndDelayNoOtherMember() {
        ring.continueAt(RING_POSITION);
        List<Client> stalled =
                Stream.generate(() -> new Client("ALPHA")).limit(60).toList();
        Client other = new Client("BETA");
        other.frameLimit = Integer.MAX_VALUE;

        pollClients(3);

        assertThat(other.frameCount).isEqualTo(STATE_FRAME_COUNT);
        // A session has left the gap exactly if it has been given the state.
        assertThat(stalled).filteredOn(client -> !client.events.isBehindRing()).hasSize(1);

        stalled.get(0).events.close();
        clients.remove(stalled.get(0));
        stalled.forEach(client -> client.frameLimit = Integer.MAX_VALUE);
        pollClients(200);
        assertThat(clients).allMatch(client -> client.frameCount == STATE_FRAME_COUNT);
    }

    @Test
    void resumesOfOneMemberDelayAnothersByOneReadAndAbandonedOnesAreNotRead() {
        ring.continueAt(RING_POSITION);
        List<Client> abandoned =
                Stream.generate(() -> new Client("ALPHA")).limit(300).toList();
        abandoned.forEach(client -> client.events.poll(nowNs));
        new Client("BETA").events.poll(nowNs);

        reads.remove().run();
        abandoned.forEach(client -> client.events.close());
        reads.remove().run();
        assertThat(readCount).isEqualTo(2);

        List.copyOf(reads).forEach(Runnable::run);
        assertThat(readCount).isEqualTo(2);
    }

    @Test
    void gapOnTheEventLoopIsEncodedOnce() {
        canReplay = false;
        ring.continueAt(RING_POSITION);
        Client client = new Client("ALPHA");
        client.frameLimit = Integer.MAX_VALUE;

        pollClients(5);

        assertThat(client.frameCount).isEqualTo(STATE_FRAME_COUNT);
        assertThat(readCount).isEqualTo(1);
    }

    @Test
    void oversizeChunkIsNotChargedToItsConnection() {
        ring.continueAt(RING_POSITION);
        Client client = new Client("ALPHA");

        pollClients(3);

        assertThat(client.frameCount).isEqualTo(1);
        assertThat(client.events.getQueuedByteCount()).isZero();
    }

    @Test
    void onlyOneOversizeChunkAtATimeIsUncharged() {
        ring.continueAt(RING_POSITION);
        Client first = new Client("ALPHA");
        Client second = new Client("BETA");
        pollClients(3);
        assertThat(second.events.getQueuedByteCount()).isEqualTo((STATE_FRAME_COUNT - 1L) * FRAME.length);

        first.events.close();
        clients.remove(first);
        Client third = new Client("GAMMA");
        pollClients(3);

        assertThat(third.frameCount).isEqualTo(1);
        assertThat(third.events.getQueuedByteCount()).isZero();
    }

    private void pollClients(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            nowNs += MILLISECONDS.toNanos(50);
            clients.forEach(client -> client.events.poll(nowNs));
            while (!reads.isEmpty() || !completions.isEmpty()) {
                (reads.isEmpty() ? completions : reads).remove().run();
            }
        }
    }

    /** Like a {@code ResumeGap} with its snapshots, each chunk exceeds any {@code maxByteCount}. */
    private final class GapArchive implements EventStore {
        @Override
        public EventChunk readChunk(long position, AccountScope scope, int maxByteCount) {
            readCount++;
            return new EventChunk(
                    Collections.nCopies(STATE_FRAME_COUNT, FRAME), RING_POSITION, /* isGap= */ !canReplay);
        }

        @Override
        public void releaseCache() {}
    }

    private final class Client implements FrameSink {
        final EventStream.Subscription events;
        int frameLimit = 1;
        int frameCount;
        int pollRequestCount;

        Client(String member) {
            this(member, /* memberIndex= */ 0);
        }

        Client(String member, int memberIndex) {
            events = stream.subscribe(
                    0,
                    new Principal(member, UserRole.MEMBER),
                    new Identity(
                            List.of(new User(
                                    UserIds.createId(memberIndex, 0), member, member, AccessRole.MEMBER, null, "")),
                            /* isApiSession= */ false),
                    this,
                    () -> pollRequestCount++,
                    (buffer, offset, timeNs) -> {});
            clients.add(this);
        }

        @Override
        public boolean canSend() {
            return frameCount < frameLimit;
        }

        @Override
        public boolean send(DirectBuffer buffer, int offset, int length) {
            frameCount++;
            return true;
        }
    }
}
