package io.tidemark.reference.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelCsvReaderTest {
    private static final String PADDING = "x".repeat(1_000);
    private static final int ROW_COUNT = 3 * ParallelCsvReader.BLOCK_SIZE / PADDING.length();

    @TempDir
    Path directory;

    @Test
    void rowsOfAllBlocksArriveOnceAndInOrder() throws IOException {
        assertThat(readIds(writeFile(ROW_COUNT + ",unterminated")))
                .isEqualTo(IntStream.rangeClosed(0, ROW_COUNT).boxed().toList());
    }

    @Test
    void errorInLaterBlockNamesItsLineInTheFile() throws IOException {
        Path file = writeFile("one,\n");

        assertThatThrownBy(() -> readIds(file))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith(file + ":" + (ROW_COUNT + 2) + ": id");
    }

    @Test
    void laterBlocksKnowTheDecimalSeparatorOfTheFirstAndMayEndLinesWithCarriageReturns() throws IOException {
        String text = "id;text\r1,0;\r" + ("1.234;" + PADDING + "\r").repeat(ROW_COUNT);

        assertThat(readIds(Files.writeString(directory.resolve("rows.csv"), text)))
                .hasSize(ROW_COUNT + 1)
                .containsOnly(1, 1_234);
    }

    @Test
    void refusesLaterBlocksWithDifferentDecimalSeparators() throws IOException {
        String wholeNumbers = ("1;" + PADDING + "\n").repeat(ROW_COUNT / 2);
        Path file = Files.writeString(
                directory.resolve("rows.csv"), "id;text\n" + wholeNumbers + "2.0;\n" + wholeNumbers + "3,0;\n");

        assertThatThrownBy(() -> readIds(file))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith(file + ":" + (ROW_COUNT / 2 * 2 + 4) + ": a number before this line")
                .hasMessageContaining("an earlier number");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "UTF-16BE"})
    void readsAUtf16FileThatIsLargerThanABlock(Charset charset) throws IOException {
        Path file = writeFile("");
        Files.writeString(file, "\uFEFF" + Files.readString(file), charset);

        assertThat(readIds(file))
                .isEqualTo(IntStream.range(0, ROW_COUNT).boxed().toList());
    }

    private Path writeFile(String lastRow) throws IOException {
        String text = IntStream.range(0, ROW_COUNT)
                .mapToObj(id -> id + "," + PADDING + "\r\n")
                .collect(Collectors.joining("", "id,text\r\n", lastRow));
        return Files.writeString(directory.resolve("rows.csv"), text);
    }

    private static List<Integer> readIds(Path file) {
        List<Integer> ids = new ArrayList<>();
        ParallelCsvReader.read(file, List.of("id"), ParallelCsvReaderTest::parseIds, ids::addAll);
        return ids;
    }

    private static List<Integer> parseIds(CsvReader csv) {
        List<Integer> ids = new ArrayList<>();
        csv.forEachRow(() -> ids.add(csv.getColumn("id").getInt()));
        return ids;
    }
}
