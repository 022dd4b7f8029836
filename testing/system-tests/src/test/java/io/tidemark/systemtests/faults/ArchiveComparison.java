package io.tidemark.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.desk.MemberQueries;
import io.tidemark.protocol.admin.ArchivePage;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.systemtests.faults.TightExchange.Trader;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Requires the archive of an idle cluster to list exactly the fills and transfers that the client has received. */
final class ArchiveComparison {
    private static final int TRADING_DAY = 1;

    private record Fill(
            long tradeId, String account, String contract, Side side, Effect effect, long quantity, long price) {}

    private record Transfer(long transferId, boolean isDeposit, long amount) {}

    private ArchiveComparison() {}

    static void verifyArchive(MemberQueries queries, List<HistoryRow> history) throws IOException {
        for (Trader trader : Trader.values()) {
            List<HistoryRow> rows = history.stream()
                    .filter(row -> row.member().equals(trader.name()))
                    .toList();
            assertSameRows(
                    "archived fills of " + trader,
                    readRows(queries, trader, ArchiveQuery.ListFills::new).stream()
                            .map(fill -> new Fill(
                                    fill.tradeId(),
                                    fill.account(),
                                    fill.contract(),
                                    fill.side(),
                                    fill.effect(),
                                    fill.quantity(),
                                    fill.price())),
                    rows.stream()
                            .filter(row -> row.type() == HistoryType.FILLED)
                            .map(row -> new Fill(
                                    row.tradeId(),
                                    row.account(),
                                    row.contract(),
                                    row.side(),
                                    row.effect(),
                                    row.quantity(),
                                    row.price())));
            assertSameRows(
                    "archived transfers of " + trader,
                    readRows(queries, trader, ArchiveQuery.ListTransfers::new).stream()
                            .map(transfer -> new Transfer(
                                    transfer.transferId(), transfer.type() == TransferType.DEPOSIT, transfer.amount())),
                    rows.stream()
                            .filter(row -> row.type() == HistoryType.DEPOSITED || row.type() == HistoryType.WITHDRAWN)
                            .map(row ->
                                    new Transfer(row.orderId(), row.type() == HistoryType.DEPOSITED, row.amount())));
        }
    }

    /** Sorts the rows, because {@code containsExactlyInAnyOrder} takes quadratic time. */
    private static <T> void assertSameRows(String description, Stream<T> actual, Stream<T> expected) {
        assertThat(actual.map(Object::toString).sorted().toList())
                .as(description)
                .isEqualTo(expected.map(Object::toString).sorted().toList());
    }

    private static <T> List<T> readRows(
            MemberQueries queries, Trader trader, Function<ArchiveQuery.Selection, ArchiveQuery<T>> queryFactory)
            throws IOException {
        List<T> rows = new ArrayList<>();
        String cursor = null;
        do {
            ArchivePage<T> page = queries.readArchivePage(
                    queryFactory.apply(new ArchiveQuery.Selection(trader.name(), TRADING_DAY, null, cursor)));
            assertThat(page.isWholeDay()).isTrue();
            rows.addAll(page.rows());
            cursor = page.nextCursor();
        } while (cursor != null);
        return rows;
    }
}
