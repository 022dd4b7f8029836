package io.tidemark.workload.tape;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TapeFileTest {
    private static final String HEADER = String.join(",", TapeReader.COLUMNS) + "\n";

    @TempDir
    Path directory;

    @Test
    void keepsEveryActionAndValuesThatTheClusterWillReject() throws IOException {
        String rows = """
                0,new,A,,1,C,buy,open,5,-0.25,day,
                0,new,UNKNOWN,,-7,D,sell,auto,9223372036854775807,,ioc,
                5,replace,A,,1,,,,0,100.000000001,,
                6,cancel,A,,1,,,,,,,
                7,deposit,,M,1,,,,,,,10.50
                8,withdraw,,M,2,,,,,,,-1.00
                9000000000,mark,,,,C,,,,99,,
                """;
        TapeWriter.write(readTape(rows), directory.resolve("copy.csv"));

        assertThat(directory.resolve("copy.csv")).hasContent(HEADER + rows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            4,cancel,A,,1                                      | time_us 4 is before
            5,amend,A,,1                                       | action 'amend' must be one of
            5,cancel,,,1                                       | account '' must have
            5,new,A,,2,C,buy,open,5                            | time_in_force '' must be one of
            5,new,A,,2,C,buy,open,1.5,1,day,                   | quantity '1.5' is not an integer
            5,new,A,,2,C,buy,open,9223372036854775808,1,day,   | quantity '9223372036854775808' is out of range
            """)
    void refusesMalformedRows(String row, String expectedMessage) {
        assertThatThrownBy(() -> readTape("5,cancel,A,,1\n" + row))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("tape.csv:3: " + expectedMessage);
    }

    @Test
    void namesKeepTheirIdentityAcrossTheBlocksOfALargeFile() throws IOException {
        String rows = IntStream.range(0, 100_000)
                .mapToObj(row -> row + ",new,A" + row % 977 + ",,1,C" + row % 31 + ",sell,auto,5,1,ioc,\n" + row
                        + ",deposit,,M" + row % 13 + ",1,,,,,,,1.00\n")
                .collect(Collectors.joining());
        TapeWriter.write(readTape(rows), directory.resolve("copy.csv"));

        assertThat(Files.mismatch(directory.resolve("copy.csv"), directory.resolve("tape.csv")))
                .isEqualTo(-1);
    }

    @Test
    void refusesAnEarlierTimeAtTheStartOfABlock() {
        // The header and these rows end just after the first 4 MiB.
        String row = "5,cancel,A,,1" + " ".repeat(1_010) + "\n";

        assertThatThrownBy(() -> readTape(row.repeat(4_096) + "4,cancel,A,,1\n"))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("tape.csv:4098: time_us 4 is before");
    }

    @Test
    void columnStoresValuesOfEveryMagnitude() {
        SplittableRandom random = new SplittableRandom(1);
        long[] values = LongStream.generate(() -> random.nextLong() >> random.nextInt(64))
                .limit(100_000)
                .toArray();
        LongColumn column = new LongColumn();
        Arrays.stream(values).forEach(column::add);

        assertThat(IntStream.range(0, column.size()).mapToLong(column::get).toArray())
                .isEqualTo(values);
    }

    private Tape readTape(String rows) throws IOException {
        return TapeReader.read(Files.writeString(directory.resolve("tape.csv"), HEADER + rows));
    }
}
