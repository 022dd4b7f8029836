package io.tidemark.reference.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvReaderTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,value\nx,1234.5",
                "\uFEFFName,VALUE\r\nx,1234.5\r\n",
                "value,note,name\r1234.5,\"a,b\",x\r",
                "Report, March\n\nname,value\n,\n x , 1234.50 ,,\n\n",
                "name;value\nx;1.234,5",
                "\"name\";\"value\"\n\"x\";\"1234,5\"",
                "name\tvalue\nx\t1 234.5",
                "name|value\nx|1.2345E+3",
                "name,value\nx,\"$1,234.50\"",
                "name,value\nx,123450%"
            })
    void readsSpreadsheetFormsToTheSameRow(String content) throws IOException {
        assertThat(readRows(content)).containsExactly("x=1234.5");
    }

    @Test
    void readsUtf16WithAByteOrderMark() throws IOException {
        assertThat(readRows(Files.writeString(
                        directory.resolve("f.csv"), "name\tvalue\nx\t(2)\n", StandardCharsets.UTF_16)))
                .containsExactly("x=-2");
    }

    @Test
    void currencySignMayPrecedeOrFollowTheMinus() throws IOException {
        assertThat(readRows("name,value\nx,$-1.5\ny,-$1.5")).containsExactly("x=-1.5", "y=-1.5");
    }

    @Test
    void mantissaWithThreeDecimalsIsNotAmbiguous() throws IOException {
        assertThat(readRows("name;value\nx;4.000E+03\ny;1,500E+03")).containsExactly("x=4000", "y=1500");
    }

    @Test
    void earlierNumbersResolveAnAmbiguousOne() throws IOException {
        assertThat(readRows("name;value\nx;0,5\ny;1.234")).containsExactly("x=0.5", "y=1234");
        assertThat(readRows("name;value\nx;0.5\ny;1.234")).containsExactly("x=0.5", "y=1.234");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,value\nx,250.000\ny,1.500.000",
                "name,value\nx,250.000\ny,\"2.000,50\"",
                "name;value\nx;0,5\ny;0.5\nz;1.234",
                "name;value\nx;0.5\ny;0,5\nz;1.234"
            })
    void refusesAFileWithBothDecimalSeparators(String content) {
        assertThatThrownBy(() -> readRows(content))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("f.csv:3: value")
                .hasMessageContaining("an earlier number");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\t", "|"})
    void pointBeforeThreeDigitsIsAmbiguousUnlessCommasSeparateTheFields(String separator) {
        assertThatThrownBy(() -> readRows("name,value\nx,250.000\ny,500.000".replace(",", separator)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("f.csv:2: value '250.000' is ambiguous");
    }

    @ParameterizedTest
    @ValueSource(strings = {"250,000", "250,500", "250,500,", "-1,500.25", "$1,500", "1,500,000"})
    void refusesAnUnquotedGroupedNumberThatEndsInAnIgnoredColumn(String number) {
        assertThatThrownBy(() -> readRows("name,value,note,author\nx,1,\ny," + number))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("f.csv:3: value")
                .hasMessageContaining("thousands separator");
    }

    @Test
    void refusesAnUnquotedGroupedNumberThatGivesAnotherNumberALeadingZero() throws IOException {
        Path file = Files.writeString(directory.resolve("f.csv"), "long,short,group\n1,200,\n1,1,007\n1,000,\n");

        assertThatThrownBy(() -> CsvReader.read(
                        file,
                        List.of("long", "short", "group"),
                        csv -> csv.forEachRow(() -> {
                            csv.getColumn("long").getLong();
                            csv.getColumn("short").getLong();
                            csv.getColumn("group").getString();
                        })))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("f.csv:4: long '1' and short '000' may be one number");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,value,note\nx,250,25",
                "name,value,note\nx,250,2500",
                "name,value,note\nx,250,500 lots",
                "name,value,note\nx,250,\"500\"",
                "name,value,note\nx,\"250\",500",
                "name,value,note\nx,250.0,500",
                "name,value,note,id\nx,250,,500",
                "id,note,name,value\n1,500,x,250",
                "name;value;note\nx;250;500"
            })
    void acceptsAnIgnoredColumnThatCannotContinueTheNumber(String content) throws IOException {
        assertThat(readRows(content)).containsExactly("x=250");
    }

    @Test
    void anotherRowShowsThatAnIgnoredColumnHoldsNumbersOfItsOwn() throws IOException {
        assertThat(readRows("name,value,volume\nx,112,350\ny,110,15200")).containsExactly("x=112", "y=110");
        assertThat(readRows("name,value,last\nx,112.5,110.25\ny,112,110.25")).containsExactly("x=112.5", "y=112");
        for (String rows : List.of("x,112,350\ny,110,large", "x,112,350\ny,110,500", "x,112,000\ny,110,15200")) {
            assertThatThrownBy(() -> readRows("name,value,volume\n" + rows))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContaining("f.csv:2: value '112'");
        }
    }

    @Test
    void errorsNameTheFileLineAndColumn() {
        Map.of(
                        "",
                        ":1: the header has no column name, value",
                        "title\nname,other",
                        ":2: the header has no column value",
                        "name,value,Value",
                        ":1: the header has column value more than once",
                        "name,value\n\nx,abc",
                        ":3: value 'abc' is not a number",
                        "name,value\nx",
                        ":2: value is empty",
                        "name,value\nx,1,234",
                        ":2: the row has 3 fields",
                        "name,value\nx,\"1,234\"",
                        ":2: value '1,234' is ambiguous",
                        "name;value\nx;1.234",
                        ":2: value '1.234' is ambiguous",
                        "name,value\nx,1e99",
                        ":2: value '1000",
                        "name,value\nx,\"1\"2",
                        ":2: cannot be parsed")
                .forEach((content, message) -> assertThatThrownBy(() -> readRows(content))
                        .isInstanceOf(InvalidInputException.class)
                        .hasMessageContaining("f.csv" + message));
    }

    @Test
    void refusesAnUnclosedQuoteAndAcceptsAClosedOneOverSeveralLines() throws IOException {
        assertThatThrownBy(() -> readRows("name,value,note\nx,1,\ny,2,\"checked by\nz,3,\n"))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("f.csv:3:")
                .hasMessageContaining("quote");
        assertThat(readRows("name,value,note\ny,2,\"checked\nby\"\nz,3,\n")).containsExactly("y=2", "z=3");
    }

    @Test
    void readsAllBlocksOfACompressedFileAndRefusesATruncatedOne() throws IOException {
        Path file = directory.resolve("f.csv.gz");
        try (var output = new ParallelCsvWriter(file, List.of("name", "value"))) {
            for (int value : IntStream.range(0, 3_000).toArray()) {
                output.addBlock(csv -> csv.addText("x").addLong(value).endRow());
            }
        }
        assertThat(readRows(file))
                .isEqualTo(IntStream.range(0, 3_000)
                        .mapToObj(value -> "x=" + value)
                        .toList());

        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 4));
        assertThatThrownBy(() -> readRows(file))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("f.csv.gz");
    }

    private List<String> readRows(String content) throws IOException {
        return readRows(Files.writeString(directory.resolve("f.csv"), content));
    }

    private static List<String> readRows(Path file) {
        List<String> rows = new ArrayList<>();
        CsvReader.read(file, List.of("name", "value"), csv -> {
            CsvReader.Column name = csv.getColumn("name");
            CsvReader.Column value = csv.getColumn("value");
            csv.forEachRow(() -> rows.add(name.getString() + "=" + Prices.format(value.getPrice())));
        });
        return rows;
    }
}
