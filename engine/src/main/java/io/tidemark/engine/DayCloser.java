package io.tidemark.engine;

import io.tidemark.margin.Contract;
import io.tidemark.margin.settings.ExchangeSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * The engine's part in the daily settlement. After the close it expires each gateway's orders until that gateway has
 * closed the day too. Gateways do so only when every shard has settled, so no trade falls between two days.
 */
final class DayCloser {
    private final int engine;
    private final ExchangeSettings settings;
    private final BulkCancels cancels;
    private final MarkPublisher marks;
    private final Reporter reporter;
    private final int[] closedDaysByGateway;
    private int closedDay;

    DayCloser(
            int engine,
            int gatewayCount,
            ExchangeSettings settings,
            BulkCancels cancels,
            MarkPublisher marks,
            Reporter reporter) {
        this.engine = engine;
        this.settings = settings;
        this.cancels = cancels;
        this.marks = marks;
        this.reporter = reporter;
        closedDaysByGateway = new int[gatewayCount];
    }

    /** Expires all orders. {@link #completeClose} follows the last cancel. */
    void closeDay(int tradingDay) {
        closedDay = tradingDay;
        marks.setClosedDay(closedDay);
        cancels.expireOrders(tradingDay);
    }

    /** Marks the contracts at their settlement prices, which are already in the reference data. */
    void completeClose(int tradingDay) {
        marks.beginDay();
        List<Contract> contracts = settings.getReferenceData().getContracts();
        for (int contract = 0; contract < contracts.size(); contract++) {
            if (contracts.get(contract).engine() == engine) {
                marks.recordOperatorMark(contract, contracts.get(contract).settlementPrice());
            }
        }
        marks.sendAllToShards();
        reporter.sendDayClosed(tradingDay);
    }

    void onGatewayClosed(int gateway, int tradingDay) {
        closedDaysByGateway[gateway] = tradingDay;
    }

    /** Returns whether the orders that now arrive from {@code gateway} were accepted on a day that has ended. */
    boolean isBehind(int gateway) {
        return closedDaysByGateway[gateway] < closedDay;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(closedDay);
        for (int day : closedDaysByGateway) {
            output.writeInt(day);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        closedDay = input.readInt();
        marks.setClosedDay(closedDay);
        for (int gateway = 0; gateway < closedDaysByGateway.length; gateway++) {
            closedDaysByGateway[gateway] = input.readInt();
        }
    }
}
