package io.tidemark.cli.desk.limits;

import static io.tidemark.protocol.admin.AccountLimit.Values.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccountLimitFileTest {
    @TempDir
    Path directory;

    @Test
    void readsASpreadsheetsExport() throws IOException {
        List<AccountLimit.Update> updates = readText("""
                \uFEFFLimits of ACME;;;;;;\r
                Account;Client name;Credit;Product;Max Long;Products;Close-only\r
                007;Bond;1.250.000,50;;;"ES; NQ";\r
                007;Bond;;ES;40;;FALSE\r
                A2;Without limits;;;;;\r
                ;;;;;;\r
                A3;;None;;;;yes\r
                """);

        assertThat(updates)
                .containsExactly(
                        new AccountLimit.Update(
                                "007",
                                null,
                                NONE.withLimit(Kind.CREDIT, 1_250_000_50).withProducts(List.of("ES", "NQ"))),
                        new AccountLimit.Update(
                                "007", "ES", NONE.withLimit(Kind.MAX_LONG, 40).withCloseOnly(false)),
                        new AccountLimit.Update("A3", null, NONE.withCloseOnly(true), List.of(Kind.CREDIT)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            account,credit,max_longs | A,1,2 | unknown column 'max_longs'
            account,credit           | A,-1  | :2: credit '-1' must not be negative
            account,max_long         | A,1.5 | :2: max_long '1.5'
            account,close_only       | A,off | :2: close_only 'off' must be true or false
            account,credit           | A,    | no row sets a limit
            """)
    void errorNamesItsCause(String header, String row, String expectedError) {
        assertThatThrownBy(() -> readText(header + "\n" + row + "\n"))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedError);
    }

    private List<AccountLimit.Update> readText(String text) throws IOException {
        return AccountLimitFile.readUpdates(Files.writeString(directory.resolve("limits.csv"), text));
    }
}
