package io.tidemark.workload.generate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.margin.opening.ExchangeReader;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.csv.ExchangeWriter;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadScriptTest {
    @Test
    void mergesRequestsByTimeAndFundsMembersForExactlyTheirLots() {
        Workload base = WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY)
                .duration(Duration.ofSeconds(1))
                .build());
        var script = new WorkloadScript(base, Map.of("BUYER", 7));
        script.addOrder(2_000, "BUYER", 1, Side.BUY, 4, TimeInForce.DAY);
        script.addOrder(500, "BUYER", 1, Side.BUY, 3, TimeInForce.DAY);

        Workload workload = script.build();

        ReferenceData referenceData = workload.exchange().referenceData();
        Tape tape = workload.tape();
        int account = referenceData.requireAccount(WorkloadScript.getAccountName("BUYER", 1));
        assertThat(tape.getRowCount()).isEqualTo(base.tape().getRowCount() + 2);
        assertThat(IntStream.range(0, tape.getRowCount())
                        .filter(row -> tape.getAccount(row) == account)
                        .mapToObj(row -> List.of(tape.getTimeUs(row), tape.getOrderId(row), tape.getQuantity(row))))
                .containsExactly(List.of(500_000L, 1L, 3L), List.of(2_000_000L, 2L, 4L));
        assertThat(referenceData.getMember(referenceData.requireMember("BUYER")).equityCents())
                .isEqualTo(7
                        * referenceData.computeLotMargin(
                                referenceData.requireContract(WorkloadScript.CONTRACT),
                                tape.getPrice(tape.getRowCount() - 1)));
    }

    @Test
    void exchangeEqualsItsCsvFiles(@TempDir Path directory) throws IOException {
        Workload base = WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY)
                .duration(Duration.ofSeconds(1))
                .build());
        Exchange exchange = new WorkloadScript(base, Map.of("BUYER", 7)).build().exchange();

        ExchangeWriter.write(exchange, directory);

        assertThat(ExchangeReader.read(directory).hasOpeningDataOf(exchange)).isTrue();
    }
}
