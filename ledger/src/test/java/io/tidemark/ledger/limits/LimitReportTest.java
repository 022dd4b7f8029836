package io.tidemark.ledger.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.admin.LedgerLimit;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The ranking of all position limits (B522). */
class LimitReportTest {
    private static final int GROUP_COUNT = 5_000;

    @Test
    void pageCountFollowsTheLimitsInUse() {
        ReferenceData data = createReferenceData();
        var exchange = new TestExchange(
                new Exchange(
                        data,
                        CarriedPositions.builder(data).add("A4000", "X1", 3, 3).build()),
                1);
        exchange.executeTrade("A17", "X1", Side.BUY, 2, "100");

        List<Page<LedgerLimit>> pages = readPages(exchange);

        assertThat(pages).hasSize(1);
        assertThat(listRows(pages))
                .containsExactlyInAnyOrder("G4000 long 3", "G4000 short 3", "G17 long 2", "G short 2");
    }

    @Test
    void limitsInUseAreFoundOnEveryPage() {
        ReferenceData data = createReferenceData();
        var positions = CarriedPositions.builder(data);
        positions.add("A0", "X1", 4, 0).add("A" + (GROUP_COUNT - 1), "X1", 0, 4);
        for (int index = 1; index < GROUP_COUNT - 1; index++) {
            positions.add("A" + index, "X1", 1, 1);
        }

        List<Page<LedgerLimit>> pages = readPages(new TestExchange(new Exchange(data, positions.build()), 1));

        assertThat(listRows(pages)).contains("G0 long 4", "G" + (GROUP_COUNT - 1) + " short 4");
    }

    private static ReferenceData createReferenceData() {
        ReferenceDataBuilder builder = TestExchange.createReferenceData().addMember("GROUPED", "100000000");
        for (int index = 0; index < GROUP_COUNT; index++) {
            builder.addAccount("A" + index, "GROUPED", 0, "G" + index);
        }
        for (int index = 0; index < 20; index++) {
            builder.addProduct("P" + index, "0.1", "0", 10, 10)
                    .addContract("C" + index, "P" + index, 0, "1", "1", "100", "50", "150", "0", 1);
        }
        return builder.build();
    }

    private static List<Page<LedgerLimit>> readPages(TestExchange exchange) {
        List<Page<LedgerLimit>> pages = new ArrayList<>();
        for (Page.Cursor start = Page.Cursor.START;
                start != null;
                start = pages.get(pages.size() - 1).next()) {
            pages.add(exchange.cluster
                    .getLedger(0)
                    .listLimits(new LedgerRequest.ListLimits(Scope.GROUP, null, 5, start)));
        }
        return pages;
    }

    private static List<String> listRows(List<Page<LedgerLimit>> pages) {
        return pages.stream()
                .flatMap(page -> page.rows().stream())
                .map(row -> row.id() + (row.longSide() ? " long " : " short ") + row.held())
                .toList();
    }
}
