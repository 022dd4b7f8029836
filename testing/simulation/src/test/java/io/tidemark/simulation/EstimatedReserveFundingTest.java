package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import org.junit.jupiter.api.Test;

/** Account 0 holds offsetting lots of 18 contracts, so its close reserve is an estimate between two searches. */
class EstimatedReserveFundingTest extends ScriptedTest {
    private static final int CONTRACT_COUNT = 18;

    EstimatedReserveFundingTest() {
        super(createExchange());
    }

    @Test
    void estimatedFillThatUsesUpTheDeficitDoesNotKeepTheClose() {
        assertThat(fillCloseAtCutOffGateway("140")).isEqualTo("cancelled 178 credit_unavailable");
    }

    @Test
    void estimatedFillsAtAnUnchangedMarkKeepTheClose() {
        assertThat(fillCloseAtCutOffGateway("100")).isEqualTo("filled 120");
    }

    /** Returns the last event of the close. Its first fill takes a search, and its second starts an estimate. */
    private String fillCloseAtCutOffGateway(String mark) {
        exchange.enableSnapshotChecks();
        var close = createOrder(0, 0, Side.SELL, Effect.CLOSE, 300, "150");
        assertSucceeds(close);
        runForMs(1_000);
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        exchange.executeRequest(createBuy(COUNTERPARTY, 1, "150"));
        exchange.executeRequest(createBuy(COUNTERPARTY, 1, "150"));
        exchange.sendRequest(createMark(mark));
        runForMs(250);

        exchange.executeRequest(createBuy(COUNTERPARTY, 120, "150"));
        runForMs(2_000);

        var events = describeEvents(close);
        return events.get(events.size() - 1);
    }

    private static Exchange createExchange() {
        var reference = ReferenceData.builder();
        for (int index = 0; index < CONTRACT_COUNT; index++) {
            reference
                    .addProduct("P" + index, "0.1", "0", 1_000_000, 1_000_000)
                    .addContract("X" + index, "P" + index, 0, "10", "0.01", "100", "50", "150", "0", 1);
        }
        ReferenceData referenceData = reference
                .addMember("M0", "36000")
                .addMember("M1", "100000000")
                .addAccount("A0", "M0", 0, "G")
                .addAccount("A1", "M0", 1, "G")
                .addAccount("A2", "M0", 2, "G")
                .addAccount("A3", "M1", 2, "G")
                .build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            positions.add(0, contract, 1_000, 1_000);
        }
        return new Exchange(referenceData, positions.build());
    }
}
