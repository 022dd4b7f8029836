package io.tidemark.systemtests.faults;

import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The promise that some orders make no trade between {@code startUs} and {@code endUs}, on the client's clock.
 *
 * @param includesOrder tests the {@code accepted} row of an order
 */
record TradingBan(String description, Predicate<HistoryRow> includesOrder, long startUs, long endUs) {
    /** A fill, the {@code accepted} row of its order, and the time at which the later order of its trade was sent. */
    record TimedFill(HistoryRow fill, HistoryRow acceptance, long earliestUs) {}

    static List<TimedFill> listFills(List<HistoryRow> history) {
        Map<List<Object>, HistoryRow> acceptances = new HashMap<>();
        Map<Long, Long> earliestUsByTrade = new HashMap<>();
        for (HistoryRow row : history) {
            if (row.type() == HistoryType.ACCEPTED) {
                acceptances.put(getOrderKey(row), row);
            } else if (row.type() == HistoryType.FILLED) {
                earliestUsByTrade.merge(
                        row.tradeId(), acceptances.get(getOrderKey(row)).scheduledUs(), Math::max);
            }
        }
        return history.stream()
                .filter(row -> row.type() == HistoryType.FILLED)
                .map(row -> new TimedFill(row, acceptances.get(getOrderKey(row)), earliestUsByTrade.get(row.tradeId())))
                .toList();
    }

    /** Returns the fills that violate the ban under every possible timing. */
    List<TimedFill> listViolations(List<TimedFill> fills) {
        return fills.stream()
                .filter(timed -> timed.earliestUs() > startUs
                        && timed.fill().timeUs() < endUs
                        && includesOrder.test(timed.acceptance()))
                .toList();
    }

    private static List<Object> getOrderKey(HistoryRow row) {
        return List.of(row.account(), row.orderId());
    }
}
