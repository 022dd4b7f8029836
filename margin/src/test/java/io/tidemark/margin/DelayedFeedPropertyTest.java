package io.tidemark.margin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Prices;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Three engines with one contract each and two shards hear from the engines at random times, directly or through a shard. */
class DelayedFeedPropertyTest {
    private static final int ENGINE_COUNT = 3;
    private static final int BUSY = 1;
    private static final ReferenceData DATA = ReferenceData.builder()
            .addProduct("P", "0.1", "0", 1_000, 1_000)
            .addContract("C0", "P", 0, "10", "0.25", "100", "80", "120", "1", 1)
            .addContract("C1", "P", 1, "10", "0.25", "100", "80", "120", "1", 1)
            .addContract("C2", "P", 2, "10", "0.25", "100", "80", "120", "1", 1)
            .addMember("M", "0")
            .addAccount("A", "M", 0, "")
            .build();

    private final List<MarkCalculator> groups = Stream.generate(() -> new MarkCalculator(new Exchange(DATA)))
            .limit(ENGINE_COUNT + 2)
            .toList();
    private final long[] openInterests = new long[ENGINE_COUNT];
    private final long[][] firstUnsentStamps = new long[ENGINE_COUNT][groups.size()];
    private long stamp;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("tidemark.seedCount", 100));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void allGroupsReachTheSameMarksAmongRollsAndOperatorsMarks(long seed) throws IOException {
        var random = new SplittableRandom(seed);
        for (int action = 1; action <= 400; action++) {
            int contract = random.nextInt(ENGINE_COUNT);
            long price = random.nextLong(80, 121) * Prices.ONE;
            int quantity = random.nextInt(1, random.nextInt(8) == 0 ? 2_000 : 30);
            if (random.nextInt(30) == 0) {
                groups.get(contract).recordOperatorMark(contract, new Anchor(0, ++stamp, stamp, price, 0));
            } else if (random.nextBoolean() && openInterests[contract] > 0) {
                recordTrade(contract, price, -(int) Math.min(openInterests[contract], 3L * quantity));
            } else {
                recordTrade(contract, price, quantity);
            }
            deliverAtRandom(random);
            if (action % 40 == 0) {
                deliverAll();
                assertThat(groups)
                        .map(DelayedFeedPropertyTest::listMarks)
                        .containsOnly(listMarks(restoreSnapshot(groups.get(0))));
            }
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void contractsWithLessThanHalfItsOpenInterestDoNotMoveTheBusyOne(long seed) {
        var random = new SplittableRandom(seed);
        long busyPrice = random.nextLong(80, 121) * Prices.ONE;
        recordTrade(BUSY, busyPrice, random.nextInt(100, 5_000));
        for (int action = 0; action < 50; action++) {
            int contract = random.nextInt(ENGINE_COUNT);
            int quantity = random.nextInt(1, 500);
            if (contract == BUSY) {
                recordTrade(BUSY, busyPrice, quantity);
            } else if (2 * (openInterests[contract] + quantity) <= openInterests[BUSY]) {
                recordTrade(contract, random.nextLong(80, 121) * Prices.ONE, quantity);
            }
            deliverAtRandom(random);
            assertThat(groups.get(BUSY).computeMark(BUSY)).isEqualTo(busyPrice);
        }
        deliverAll();

        assertThat(groups).map(group -> group.computeMark(BUSY)).containsOnly(busyPrice);
    }

    private void recordTrade(int contract, long price, int openedLots) {
        openInterests[contract] += openedLots;
        groups.get(contract).recordTrade(contract, 0, ++stamp, price, Math.abs(openedLots), openInterests[contract]);
    }

    private void deliverAtRandom(SplittableRandom random) {
        int engine = random.nextInt(ENGINE_COUNT);
        int target = random.nextInt(groups.size());
        if (target != engine && random.nextInt(4) == 0) {
            sendEvents(ENGINE_COUNT + random.nextInt(2), engine, target, /* firstStamp= */ 0);
        } else {
            deliverUnsent(engine, target);
        }
    }

    private void deliverAll() {
        for (int engine = 0; engine < ENGINE_COUNT; engine++) {
            for (int target = 0; target < groups.size(); target++) {
                deliverUnsent(engine, target);
            }
        }
    }

    private void deliverUnsent(int engine, int target) {
        sendEvents(engine, engine, target, firstUnsentStamps[engine][target]);
        firstUnsentStamps[engine][target] = stamp + 1;
    }

    private void sendEvents(int source, int contract, int target, long firstStamp) {
        if (source != target) {
            MarkEvents events = groups.get(source).getEvents();
            var writer = new MessageWriter(
                    (group, buffer, offset, length) -> groups.get(group).addTrade(buffer, offset));
            events.sendTrades(0, selected -> selected == contract, firstStamp, writer, target);
            groups.get(target).getEvents().setAnchor(contract, events.getAnchor(contract));
        }
    }

    private static MarkCalculator restoreSnapshot(MarkCalculator source) throws IOException {
        var bytes = new ByteArrayOutputStream();
        source.writeSnapshot(new DataOutputStream(bytes));
        var restored = new MarkCalculator(new Exchange(DATA));
        restored.readSnapshot(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())), DATA);
        return restored;
    }

    private static List<Long> listMarks(MarkCalculator calculator) {
        return IntStream.range(0, ENGINE_COUNT)
                .mapToObj(calculator::computeMark)
                .toList();
    }
}
