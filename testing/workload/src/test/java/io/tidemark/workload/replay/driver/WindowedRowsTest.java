package io.tidemark.workload.replay.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.flow.GrantedWindow;
import io.tidemark.client.flow.OrderBacklog;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.workload.tape.Tape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The backlog's timeout is 0, so a poll refuses whatever the window does not permit. */
class WindowedRowsTest implements WindowedRows.Routes {
    private final Tape tape = new Tape();
    private final List<Integer> sentRows = new ArrayList<>();
    private final Map<Integer, Reason> resultsByRow = new HashMap<>();
    private final GrantedWindow window = new GrantedWindow(sentRows::size, () -> 0);
    private final WindowedRows rows = new WindowedRows(
            tape,
            this,
            new OrderBacklog(window, /* burstCount= */ 0, /* timeoutNs= */ 0),
            sentRows::add,
            resultsByRow::put);

    @Test
    void refusedOrderAndItsLaterRowsAreNotSentAndACancelPassesThem() {
        window.setEndRequestId(1);
        addOrder(1);
        addOrder(2);
        addOrder(3);
        addRow(() -> tape.addReplace(0, 0, 2, 1, 1));
        addRow(() -> tape.addCancel(0, 0, 2));
        addRow(() -> tape.addCancel(0, 0, 1));

        rows.poll(System.nanoTime());
        window.setEndRequestId(10);
        addRow(() -> tape.addReplace(0, 0, 3, 1, 1));
        addRow(() -> tape.addCancel(0, 0, 3));

        assertThat(sentRows).containsExactly(0, 5);
        assertThat(resultsByRow)
                .isEqualTo(Map.of(
                        1, Reason.OVERLOADED,
                        2, Reason.OVERLOADED,
                        3, Reason.UNKNOWN_ORDER,
                        4, Reason.UNKNOWN_ORDER,
                        6, Reason.UNKNOWN_ORDER,
                        7, Reason.UNKNOWN_ORDER));
    }

    @Test
    void orderThatUsesARefusedIdAgainCanBeCancelled() {
        window.setEndRequestId(0);
        addOrder(1);
        rows.poll(System.nanoTime());
        window.setEndRequestId(10);

        addOrder(1);
        addRow(() -> tape.addCancel(0, 0, 1));

        assertThat(sentRows).containsExactly(1, 2);
    }

    @Override
    public int getMember(int row) {
        return 0;
    }

    @Override
    public int getShardGroup(int row) {
        return 2;
    }

    @Override
    public int getEngineGroup(int row) {
        return 1;
    }

    private void addOrder(long orderId) {
        addRow(() -> tape.addOrder(0, 0, orderId, 0, Side.BUY, Effect.OPEN, 1, 1, TimeInForce.DAY));
    }

    private void addRow(Runnable rowWriter) {
        rowWriter.run();
        rows.addRow(tape.getRowCount() - 1);
    }
}
