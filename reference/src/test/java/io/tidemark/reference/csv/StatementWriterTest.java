package io.tidemark.reference.csv;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Statement;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementWriterTest {
    @ParameterizedTest
    @ValueSource(strings = {"6EH7", "6AM7", "6E", "10YH7", "ESH7", "MAY", "MARKET1", "3M"})
    void writesTextUnchanged(String name) throws IOException {
        assertThat(writeStatement(name)).contains("\n1," + name + ",funds,", "," + name + ",1,0,");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"-A1", "007", "1.50", "6E7", "1e-5", "1-2", "MAR27", "March-27", "15-SEPT-27", "6PM", "TRUE"})
    void escapesANameThatASpreadsheetWouldConvert(String name) throws IOException {
        assertThat(writeStatement(name)).contains("\n1,'" + name + ",funds,", ",'" + name + ",1,0,");
    }

    private static String writeStatement(String name) throws IOException {
        var csv = new ByteArrayOutputStream();
        StatementWriter.writeStatements(
                List.of(new Statement(1, name, 0, 0, 0, 0, 0, 0, 0, 0, List.of(new Statement.Line(name, 1, 0, 0)))),
                csv);
        return csv.toString(StandardCharsets.UTF_8);
    }
}
