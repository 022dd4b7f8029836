package io.tidemark.trail.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdInputStream;
import io.tidemark.client.core.Directory;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.ContractStatus;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrailFileTest {
    private static final long CLUSTER_ID = 7;
    private static final LocalDate DATE = LocalDate.of(2027, 1, 10);
    private static final long TIME_US = TimeUnit.DAYS.toMicros(DATE.toEpochDay());
    private static final Directory.Account ACCOUNT =
            new Directory.Account(0, "A1", new Directory.Member(0, "ACME"), 2, 0, 1);
    private static final int PART = TrailLayout.getPart("A1");
    private static final List<Directory.Contract> CONTRACTS =
            List.of(new Directory.Contract(0, "ESH7", 0, 1, 0, 0, ContractStatus.OPEN));

    @TempDir
    Path directory;

    private long lastSequence;

    @Test
    void fileHasOneHeaderAndTheRowsOfAllCommits() throws IOException {
        commitOrders(DATE, LongStream.of(1));
        commitOrders(DATE, LongStream.of(-2));

        assertThat(readLines(DATE))
                .containsExactly(
                        "time_us,gateway,member,account,order_id,sequence,user,type,contract,side,effect,time_in_force,quantity,price,amount,trade_id,reason",
                        TIME_US + ",2,ACME,A1,1,1,alice,rejected,ESH7,buy,open,day,3,4700.0,0.00,,insufficient_funds",
                        TIME_US + ",2,ACME,A1,-2,2,alice,rejected,ESH7,buy,open,day,3,4700.0,0.00,,insufficient_funds");
        assertThat(readHistory(-2, null).rows())
                .containsExactly(new TrailRow(
                        TIME_US,
                        2,
                        "ACME",
                        "A1",
                        -2,
                        2,
                        "alice",
                        "rejected",
                        "ESH7",
                        "buy",
                        "open",
                        "day",
                        3,
                        "4700.0",
                        "0.00",
                        null,
                        "insufficient_funds"));
    }

    @Test
    void searchFindsEachOrderInManyFramesAndDates() throws IOException {
        commitOrders(DATE, LongStream.range(0, 10_000));
        commitOrders(DATE.plusDays(1), LongStream.range(0, 10_000));

        for (long orderId = 0; orderId < 10_000; orderId += 97) {
            assertThat(readHistory(orderId, null).rows())
                    .extracting(TrailRow::sequence)
                    .containsExactly(orderId + 1, orderId + 10_001);
        }
        assertThat(readHistory(10_000, null).rows()).isEmpty();
    }

    @Test
    void pagesOfALongHistoryHaveEachRowOnce() throws IOException {
        commitOrders(DATE, LongStream.generate(() -> 5).limit(9_000));
        commitOrders(DATE.plusDays(1), LongStream.generate(() -> 5).limit(5_000));

        List<Long> sequences = new ArrayList<>();
        String cursor = null;
        do {
            OrderHistory page = readHistory(5, cursor);
            assertThat(page.rows()).hasSizeLessThan(5_100).allSatisfy(row -> sequences.add(row.sequence()));
            cursor = page.nextCursor();
        } while (cursor != null);

        assertThat(sequences)
                .isEqualTo(LongStream.rangeClosed(1, 14_000).boxed().toList());
        assertThatThrownBy(() -> readHistory(5, "x")).hasMessageContaining("cursor: 'x'");
    }

    @Test
    void unfinishedCommitIsInvisibleAndIsUndoneAtTheNextStart() throws IOException {
        commitOrders(DATE, LongStream.of(1));
        List<String> committedLines = readLines(DATE);
        Path obstacle = directory.resolve(TrailLayout.GAP_FILE);
        try (var writer = new TrailWriter(directory, CLUSTER_ID)) {
            // A link to a missing directory fails the commit after it has written its parts.
            Files.createSymbolicLink(obstacle, directory.resolve("missing/file"));
            List<PartBuffer> parts =
                    List.of(createPart(DATE, LongStream.of(1)), createPart(DATE.plusDays(1), LongStream.of(1)));
            assertThatThrownBy(() -> writer.commit(parts, List.of(new Gap(0, 1, 1, 0, 0)), createProgress(), CONTRACTS))
                    .isInstanceOf(IOException.class);
        }
        assertThat(readLines(DATE)).hasSize(3);
        Files.write(directory.resolve(TrailLayout.getIndexFile(DATE, PART)), new byte[100], APPEND);
        Files.write(directory.resolve(TrailLayout.getDataFile(DATE, PART)), new byte[7], APPEND);
        assertThat(readHistory(1, null).rows()).hasSize(1);

        try (var writer = new TrailWriter(directory, CLUSTER_ID)) {
            assertThat(writer.getCheckpoint().getProgress(0).position()).isOne();
        }

        assertThat(readLines(DATE)).isEqualTo(committedLines);
        assertThat(directory.resolve(DATE.plusDays(1).toString())).isEmptyDirectory();
        commitOrders(DATE, LongStream.of(1));
        assertThat(readHistory(1, null).rows()).hasSize(2);
    }

    @Test
    void historyNamesTheGapsOfItsDates() throws IOException {
        var gap = new Gap(1, 10, 5, TIME_US - 1, TIME_US + 1);
        try (var writer = new TrailWriter(directory, CLUSTER_ID)) {
            writer.commit(List.of(), List.of(new Gap(1, 0, 5, 0, TIME_US - 1)), createProgress(), CONTRACTS);
            writer.commit(List.of(), List.of(gap), createProgress(), CONTRACTS);
        }

        assertThat(readHistory(1, null).gaps()).containsExactly(gap);
    }

    @Test
    void damagedFrameOrMissingIndexIsAnErrorThatNamesTheFile() throws IOException {
        commitOrders(DATE, LongStream.of(1));
        String name = TrailLayout.getDataFile(DATE, PART);
        byte[] bytes = Files.readAllBytes(directory.resolve(name));
        bytes[bytes.length - 10] ^= 1;
        Files.write(directory.resolve(name), bytes);
        assertThatThrownBy(() -> readHistory(1, null))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(name);

        Files.delete(directory.resolve(TrailLayout.getIndexFile(DATE, PART)));
        assertThatThrownBy(() -> readHistory(1, null)).hasMessageContaining(name, "missing");
        assertThatThrownBy(() -> commitOrders(DATE, LongStream.of(2))).hasMessageContaining(name, "move both");
    }

    @Test
    void directoryOfAnotherClusterOrWithoutItsCheckpointIsRefused() throws IOException {
        commitOrders(DATE, LongStream.of(1));
        assertThatThrownBy(() -> new TrailWriter(directory, 8)).hasMessageContaining("cluster 0000000000000007");
        assertThatThrownBy(() -> new TrailReader(directory, 8)).hasMessageContaining("no order trail");

        Files.delete(directory.resolve(TrailLayout.CHECKPOINT_FILE));
        assertThatThrownBy(() -> new TrailWriter(directory, CLUSTER_ID)).hasMessageContaining("would repeat");
    }

    private void commitOrders(LocalDate date, LongStream orderIds) throws IOException {
        try (var writer = new TrailWriter(directory, CLUSTER_ID)) {
            writer.commit(List.of(createPart(date, orderIds)), List.of(), createProgress(), CONTRACTS);
        }
    }

    private List<Checkpoint.Progress> createProgress() {
        return List.of(new Checkpoint.Progress(lastSequence, TIME_US, TIME_US));
    }

    private PartBuffer createPart(LocalDate date, LongStream orderIds) {
        var part = new PartBuffer(date, PART);
        orderIds.forEach(orderId -> {
            byte[] bytes = Messages.encode(
                    new AccountEventEncoder(),
                    event -> event.timeUs(TIME_US)
                            .orderId(orderId)
                            .sequence(++lastSequence)
                            .eventType(EventType.REJECTED)
                            .side(Side.BUY)
                            .effect(Effect.OPEN)
                            .timeInForce(TimeInForce.DAY)
                            .quantity(3)
                            .price(Prices.parse("4700"))
                            .reason(Reason.INSUFFICIENT_FUNDS));
            part.addEvent(
                    2, Messages.wrapDecoder(new AccountEventDecoder(), new UnsafeBuffer(bytes), 0), ACCOUNT, "alice");
        });
        return part;
    }

    private OrderHistory readHistory(long orderId, @Nullable String cursor) throws IOException {
        return new TrailReader(directory, CLUSTER_ID)
                .readHistory(new OrderHistory.Query("A1", orderId, DATE, DATE.plusDays(2), cursor));
    }

    private List<String> readLines(LocalDate date) throws IOException {
        try (var input =
                new ZstdInputStream(Files.newInputStream(directory.resolve(TrailLayout.getDataFile(date, PART))))) {
            return new String(input.readAllBytes(), UTF_8).lines().toList();
        }
    }
}
