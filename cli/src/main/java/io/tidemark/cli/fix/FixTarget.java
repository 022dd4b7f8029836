package io.tidemark.cli.fix;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.PositionEffectValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.TimeInForceValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.fix.store.FieldWriter;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Plays a tape's new orders, cancels and replaces over FIX. A connection is a gateway, and a ClOrdID is a row number. */
public final class FixTarget implements ReplayTarget {
    private static final int NO_ROW = -1;

    private record OrderKey(int account, long orderId) {}

    final ClusterDirectory cluster;
    final ReferenceData referenceData;
    private final Tape tape;
    private final int[] accountsByTapeIndex;

    // By row: the order's new row, and its latest new or replace row before this one.
    private final int[] newRows;
    private final int[] previousRows;

    public FixTarget(ClusterDirectory cluster, Tape tape) throws IOException {
        this.cluster = cluster;
        this.tape = tape;
        referenceData =
                Exchange.readBinaryFile(cluster.topology().exchangeFile()).referenceData();
        accountsByTapeIndex = IntStream.range(0, tape.getAccountNames().size())
                .map(index ->
                        referenceData.requireAccount(tape.getAccountNames().getName(index)))
                .toArray();
        newRows = new int[tape.getRowCount()];
        previousRows = new int[tape.getRowCount()];
        linkRows();
    }

    @Override
    public int getConnectionCount() {
        return referenceData.getGatewayCount();
    }

    @Override
    public int getRequestsPerSecondPerThread() {
        return 60_000;
    }

    @Override
    public int getConnection(int row) {
        return newRows[row] == NO_ROW ? NO_CONNECTION : referenceData.getAccountGateway(getAccount(row));
    }

    @Override
    public Driver openDriver(int[] connections, Listener listener) throws IOException {
        return new FixDriver(this, connections, listener);
    }

    int getAccount(int row) {
        return accountsByTapeIndex[tape.getAccount(row)];
    }

    /** Adds the body of the row's message to {@code fields}, and returns its type. */
    char encodeRow(int row, FieldWriter fields) {
        fields.addInteger(FIX44Tags.ClOrdID, row)
                .addText(FIX44Tags.Account, tape.getAccountNames().getName(tape.getAccount(row)))
                .addText(FIX44Tags.Symbol, tape.getContractNames().getName(tape.getContract(newRows[row])))
                .addChar(FIX44Tags.Side, tape.getSide(newRows[row]) == Side.BUY ? SideValues.Buy : SideValues.Sell)
                .addTimestamp(FIX44Tags.TransactTime, System.currentTimeMillis());
        if (tape.getAction(row) == Action.CANCEL) {
            fields.addInteger(FIX44Tags.OrigClOrdID, previousRows[row])
                    .addInteger(FIX44Tags.OrderQty, tape.getQuantity(previousRows[row]));
            return FIX44MsgTypes.OrderCancelRequest;
        }
        fields.addInteger(FIX44Tags.OrderQty, tape.getQuantity(row));
        if (tape.getPrice(row) == Tape.MARKET_PRICE) {
            fields.addChar(FIX44Tags.OrdType, OrdTypeValues.Market);
        } else {
            fields.addChar(FIX44Tags.OrdType, OrdTypeValues.Limit).addPrice(FIX44Tags.Price, tape.getPrice(row));
        }
        if (tape.getAction(row) == Action.REPLACE) {
            fields.addInteger(FIX44Tags.OrigClOrdID, previousRows[row]);
            return FIX44MsgTypes.OrderCancelReplaceRequest;
        }
        if (tape.getTimeInForce(row) == TimeInForce.IOC) {
            fields.addChar(FIX44Tags.TimeInForce, TimeInForceValues.ImmediateOrCancel);
        }
        if (tape.getEffect(row) != Effect.AUTO) {
            fields.addChar(
                    FIX44Tags.PositionEffect,
                    tape.getEffect(row) == Effect.OPEN ? PositionEffectValues.Open : PositionEffectValues.Close);
        }
        return FIX44MsgTypes.NewOrderSingle;
    }

    private void linkRows() {
        Arrays.fill(newRows, NO_ROW);
        Map<OrderKey, Integer> latestRows = new HashMap<>();
        for (int row = 0; row < tape.getRowCount(); row++) {
            Action action = tape.getAction(row);
            if (action != Action.NEW && action != Action.CANCEL && action != Action.REPLACE) {
                continue;
            }
            OrderKey key = new OrderKey(tape.getAccount(row), tape.getOrderId(row));
            Integer previousRow = action == Action.CANCEL ? latestRows.remove(key) : latestRows.put(key, row);
            if (action == Action.NEW) {
                newRows[row] = row;
            } else if (previousRow != null) {
                previousRows[row] = previousRow;
                newRows[row] = newRows[previousRow];
            }
        }
    }
}
