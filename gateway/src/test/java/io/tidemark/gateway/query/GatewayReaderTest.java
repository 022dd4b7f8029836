package io.tidemark.gateway.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.NewOrderEncoder;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewayReaderTest extends GatewayFixture {
    @Test
    void countersSeparateSliceHitsFromWaitsAndRejectsByReason() {
        sendOrder(ACCOUNT, 1, 1, 100);
        sendOrder(ACCOUNT, 2, 80, 100);
        sendOrder(ACCOUNT, 3, 0, 100);
        runLedger();

        Counters counters = view.getCounters();

        assertThat(counters.values())
                .containsEntry(Counters.ORDERS, 3L)
                .containsEntry(Counters.SLICE_HITS, 1L)
                .containsEntry(Counters.SLICE_MISSES, 1L);
        assertThat(counters.getValue(Counters.LEDGER_REQUESTS)).isPositive();
        assertThat(counters.rejectsByReason()).isEqualTo(Map.of("invalid_quantity", 1L));
    }

    @Test
    void pagesListEveryOrderOnceByAccountAndOrderId() {
        int orderCount = Page.MAX_ROW_COUNT + 100;
        setMark(0);
        sendRequests(LongStream.rangeClosed(1, orderCount)
                .mapToObj(orderId -> Messages.encode(
                        new NewOrderEncoder(),
                        order -> order.account(orderId % 2 == 0 ? ACCOUNT : GROUP_ACCOUNT)
                                .orderId(orderId)
                                .quantity(1)))
                .toList());

        var firstPage = view.listOrders(new GatewayQuery.ListOrders("MEMBER", null, Page.Cursor.START));
        var lastPage = view.listOrders(new GatewayQuery.ListOrders("MEMBER", null, firstPage.next()));

        assertThat(lastPage.next()).isNull();
        assertThat(Stream.concat(firstPage.rows().stream(), lastPage.rows().stream()))
                .hasSize(orderCount)
                .doesNotHaveDuplicates()
                .isSortedAccordingTo(Comparator.comparing(GatewayQuery.OpenOrder::account)
                        .thenComparing(GatewayQuery.OpenOrder::orderId));
    }

    @Test
    void positionsIncludeCarriedLotsAndFills() {
        placeOrder(ACCOUNT, 1, 2, 100);
        fillOrder(1, 2, 100);

        assertThat(view.listPositions(new GatewayQuery.ListPositions("MEMBER", null, Page.Cursor.START))
                        .rows())
                .containsExactly(
                        new GatewayQuery.AccountPosition("ACCOUNT", "MINI", 2, 0),
                        new GatewayQuery.AccountPosition("HOLDING_ACCOUNT", "MINI", 10, 0));
    }

    @Test
    void accountOfAnotherMemberIsUnknown() {
        assertThatThrownBy(() ->
                        view.listOrders(new GatewayQuery.ListOrders("MEMBER", "OTHER_ACCOUNT", Page.Cursor.START)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("unknown account");
    }
}
