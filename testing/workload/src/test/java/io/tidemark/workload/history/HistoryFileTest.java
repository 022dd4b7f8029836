package io.tidemark.workload.history;

import static io.tidemark.workload.history.HistoryRow.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"history.csv", "history.csv.gz"})
    void rowsOfSeveralBlocksAreReadBack(String name) throws IOException {
        Path file = writeHistory(name, LongStream.range(0, 20_000));

        assertThat(readHistory(file))
                .isEqualTo(LongStream.range(0, 20_000)
                        .mapToObj(HistoryFileTest::createRow)
                        .toList());
    }

    @Test
    void fileHasThePublishedColumnsAndLeavesAbsentFieldsEmpty() throws IOException {
        assertThat(writeHistory("history.csv", LongStream.of(2, 3))).hasContent("""
                time_us,direction,type,account,member,sequence,order_id,trade_id,contract,side,effect,quantity,price,\
                amount,reason,time_in_force,scheduled_us,freeze_price
                2,sent,cancel,A1,M1,,7,,,,,,,,,,1,
                3,received,filled,A1,M1,4,7,99,CLK,sell,open,2,-37.63,1200.50,,ioc,,40
                """);
    }

    @Test
    void expiryThatAnEarlierReleaseRecordedAsAFillIsReadAsAnExpiry() throws IOException {
        Path file = writeHistory("history.csv", LongStream.of(3));
        Files.writeString(file, Files.readString(file).replace(",,ioc", ",expired,ioc"));

        assertThat(readHistory(file)).extracting(HistoryRow::type).containsExactly(HistoryType.EXPIRED);
    }

    @Test
    void mergeInterleavesByTime() throws IOException {
        Path merged = directory.resolve("merged.csv");

        HistoryMerge.mergeFiles(
                List.of(
                        writeHistory("a.csv", LongStream.of(1, 4, 5)),
                        writeHistory("b.csv.gz", LongStream.of(2, 3, 6))),
                merged);

        assertThat(readHistory(merged)).extracting(HistoryRow::timeUs).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    }

    @Test
    void mergeNamesTheLineOfAMalformedRow() throws IOException {
        Path file = writeHistory("a.csv", LongStream.of(2, 3));
        Files.writeString(file, Files.readString(file).replace("received", "sent"));

        assertThatThrownBy(() -> HistoryMerge.mergeFiles(List.of(file), directory.resolve("merged.csv")))
                .hasMessageContaining("a.csv:3: direction must be 'received'");
    }

    private Path writeHistory(String name, LongStream timesUs) throws IOException {
        try (var writer = new HistoryWriter(directory.resolve(name))) {
            for (long timeUs : timesUs.toArray()) {
                writer.writeRow(createRow(timeUs));
            }
        }
        return directory.resolve(name);
    }

    private static List<HistoryRow> readHistory(Path file) {
        List<HistoryRow> rows = new ArrayList<>();
        HistoryReader.read(file, rows::add);
        return rows;
    }

    private static HistoryRow createRow(long timeUs) {
        return timeUs % 2 == 0
                ? new HistoryRow(
                        timeUs,
                        HistoryType.CANCEL,
                        "A1",
                        "M1",
                        ABSENT,
                        7,
                        ABSENT,
                        "",
                        Side.NULL_VAL,
                        Effect.NULL_VAL,
                        ABSENT,
                        ABSENT,
                        ABSENT,
                        Reason.NONE,
                        TimeInForce.NULL_VAL,
                        1,
                        ABSENT)
                : new HistoryRow(
                        timeUs,
                        HistoryType.FILLED,
                        "A1",
                        "M1",
                        4,
                        7,
                        99,
                        "CLK",
                        Side.SELL,
                        Effect.OPEN,
                        2,
                        Prices.parse("-37.63"),
                        120_050,
                        Reason.NONE,
                        TimeInForce.IOC,
                        ABSENT,
                        Prices.parse("40"));
    }
}
