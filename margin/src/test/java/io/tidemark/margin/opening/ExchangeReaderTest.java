package io.tidemark.margin.opening;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.csv.ExchangeWriter;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Product;
import io.tidemark.reference.model.Spread;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExchangeReaderTest {
    /** The carried positions use exactly the member's equity and the group's limit. */
    private static final Map<String, String> FILES = Map.of(
            "products", "product,margin_rate,calendar_charge,member_limit,group_limit\nP,0.02,5,100,50\nQ,0.1,0,9,9\n",
            "contracts",
                    "contract,product,engine,multiplier,tick_size,settlement_price,lower_limit,upper_limit,min_margin,weight\nC,P,3,1000,0.015625,110,100,120,0,10\n",
            "members", "member,equity\nM,4400.00\n",
            "accounts", "account,member,gateway,group\nA,M,4,G\nB,M,0,\n",
            "positions", "account,contract,long,short\nB,C,1,1\nA,C,2,0\n",
            "limits", "scope,id,product,limit\ngroup,G,P,20\nmember,M,Q,3\n",
            "spreads", "product_a,ratio_a,product_b,ratio_b,credit_rate\nP,2,Q,1,0.55\n");

    @TempDir
    Path directory;

    @BeforeEach
    void writeFiles() throws IOException {
        for (Map.Entry<String, String> file : FILES.entrySet()) {
            Files.writeString(directory.resolve(file.getKey() + ".csv"), file.getValue());
        }
    }

    @Test
    void optionalFileInAnotherLetterCaseIsRefusedInsteadOfIgnored() throws IOException {
        Files.move(directory.resolve("limits.csv"), directory.resolve("Limits.CSV"));

        assertThatThrownBy(() -> ExchangeReader.read(directory))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("Limits.CSV: the file must be named limits.csv");
    }

    @Test
    void readsBackWhatItWrites(@TempDir Path copy) throws IOException {
        Exchange exchange = ExchangeReader.read(directory);
        ExchangeWriter.write(exchange, copy);
        exchange.writeBinaryFile(directory.resolve("expected"));
        ExchangeReader.read(copy).writeBinaryFile(copy.resolve("actual"));

        assertThat(exchange.referenceData().getGatewayCount()).isEqualTo(5);
        assertThat(exchange.referenceData().getEngineCount()).isEqualTo(4);
        assertThat(exchange.referenceData().getSpreads()).containsExactly(new Spread(0, 2, 1, 1, 5_500));
        assertThat(copy.resolve("actual")).hasSameBinaryContentAs(directory.resolve("expected"));
    }

    @Test
    void leadAndMarkVolumeSurviveBothFileFormats(@TempDir Path copy) throws IOException {
        writeMarkTerms("C,50", ",");
        ExchangeWriter.write(ExchangeReader.read(directory), copy);
        ExchangeReader.read(copy).writeBinaryFile(copy.resolve("exchange.bin"));

        ReferenceData data =
                Exchange.readBinaryFile(copy.resolve("exchange.bin")).referenceData();
        assertThat(data.getProducts()).extracting(Product::markVolume).containsExactly(50L, 20L);
        assertThat(data.findDesignatedLead(0)).isZero();
        assertThat(data.findDesignatedLead(1)).isEqualTo(ReferenceData.NOT_FOUND);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            D,20 | ,20  | products.csv:2: lead 'D' is not a contract of product 'P'
            C,20 | C,20 | products.csv:3: lead 'C' is not a contract of product 'Q'
            C,0  | ,20  | products.csv:2: mark_volume 0 must be between 1 and 2000
            """)
    void refusesAnInvalidLeadOrMarkVolume(String firstTerms, String secondTerms, String expectedError)
            throws IOException {
        writeMarkTerms(firstTerms, secondTerms);

        assertThatThrownBy(() -> ExchangeReader.read(directory)).hasMessageEndingWith(expectedError);
    }

    private void writeMarkTerms(String firstTerms, String secondTerms) throws IOException {
        Files.writeString(
                directory.resolve("products.csv"),
                "product,margin_rate,calendar_charge,member_limit,group_limit,lead,mark_volume\nP,0.02,5,100,50,%s\nQ,0.1,0,9,9,%s\n"
                        .formatted(firstTerms, secondTerms));
    }

    @Test
    void onlyPositionsLimitsAndSpreadsAreOptional() throws IOException {
        for (String name : List.of("positions.csv", "limits.csv", "spreads.csv")) {
            Files.delete(directory.resolve(name));
        }
        assertThat(ExchangeReader.read(directory).positions().getRowCount()).isZero();

        Files.delete(directory.resolve("members.csv"));
        assertThatThrownBy(() -> ExchangeReader.read(directory)).hasMessageEndingWith("members.csv: no such file");
    }

    @Test
    void refusesATotalRowAmongTheMembers() throws IOException {
        Files.writeString(directory.resolve("members.csv"), FILES.get("members") + "N,1\nTotal,4401\n");

        assertThatThrownBy(() -> ExchangeReader.read(directory)).hasMessageContaining("members.csv:4: member 'Total'");
    }

    @Test
    void refusesATotalRowAmongTheProducts() throws IOException {
        Files.writeString(directory.resolve("products.csv"), FILES.get("products") + "Total,0.12,5,109,59\n");

        assertThatThrownBy(() -> ExchangeReader.read(directory))
                .hasMessageContaining("products.csv:4: product 'Total'");
    }

    @Test
    void acceptsLimitsAroundZeroWithAMinimumMargin() throws IOException {
        Files.writeString(
                directory.resolve("contracts.csv"), FILES.get("contracts").replace(",100,120,0,", ",-40,120,500,"));

        assertThat(ExchangeReader.read(directory).referenceData().computeLotMargin(0, 0))
                .isEqualTo(500_00);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            products  | 0.02     | 0.02001   | products.csv:2: margin_rate '0.02001' has more than 4 decimals
            products  | 0.02     | 2         | products.csv:2: margin_rate 2 must be between 0 and 1
            products  | Q,       | P,        | products.csv:3: duplicate product 'P'
            products  | ,100,    | ,29,      | positions.csv:3: member 'M' is long 30 weighted lots
            contracts | C,P      | C,X       | contracts.csv:2: unknown product 'X'
            contracts | ,100,120 | ,-40,120  | contracts.csv:2: contract 'C': lower_limit -40 and upper_limit 120 allow prices near zero
            contracts | ,100,120 | ,11,120   | contracts.csv:2: contract 'C': lower_limit 11 and upper_limit 120 allow prices near zero
            contracts | ,110,    | ,110'165, | contracts.csv:2: settlement_price '110'165' has an apostrophe
            accounts  | B,M,0,   | B,M,0,g   | accounts.csv:3: group 'g' differs from group 'G' only in letter case
            contracts | ,1000,   | ,1e9,     | contracts.csv:2: settlement_price 110 * multiplier 1000000000 exceeds
            contracts | 0.015625 | 0         | contracts.csv:2: tick_size 0 must be
            contracts | ,120,    | ,120.01,  | contracts.csv:2: upper_limit 120.01 is not a multiple
            contracts | ,110,    | ,121,     | contracts.csv:2: settlement_price 121 must be between
            members   | 4400.00  | 4399.99   | members.csv:2: equity 4399.99 of member 'M' is below
            accounts  | B,M,0    | B,M,-1    | accounts.csv:3: gateway -1 must be
            positions | B,C      | A,C       | positions.csv:3: duplicate position
            positions | C,1,1    | C,1,1e18  | positions.csv:2: short 1000000000000000000 must be
            limits    | P,20     | P,19      | positions.csv:3: group 'G' is long 20 weighted lots
            limits    | member,M,Q | group,G,P | limits.csv:3: duplicate limit
            limits    | member,  | firm,     | limits.csv:3: scope 'firm' must be one of member, group
            spreads   | ,Q,      | ,P,       | spreads.csv:2: product_a and product_b must differ
            """)
    void refusesInvalidData(String file, String original, String replacement, String expectedMessage)
            throws IOException {
        Files.writeString(directory.resolve(file + ".csv"), FILES.get(file).replace(original, replacement));

        assertThatThrownBy(() -> ExchangeReader.read(directory))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }
}
