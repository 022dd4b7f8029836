package io.tidemark.cli.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class TableTest {
    @Test
    void alignsTextLeftAndNumbersRightWithThousandsSeparators() {
        var output = new StringWriter();

        new Table()
                .addText("id")
                .addNumbers("amount")
                .printRows(new JsonMapper().readTree("""
                [{"id": "A", "amount": "-123456.0001"}, {"id": "LONG", "amount": -100}, {"id": "B", "amount": 1000000}]
                """), new PrintWriter(output));

        assertThat(output.toString().lines())
                .containsExactly(
                        "ID           AMOUNT", "A     -123,456.0001", "LONG           -100", "B         1,000,000");
    }
}
