package io.tidemark.simulation.funds;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.SimulatedRequest.NewOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The requests of a {@link HedgeRun} that have no response yet. */
final class PendingCalls {
    private record PendingCall(Call call, long sendTimeNs, Consumer<Reason> responseHandler) {}

    private final SimulatedExchange exchange;
    private final Consumer<String> trace;
    private final List<PendingCall> pendingCalls = new ArrayList<>();
    private long lastId;

    PendingCalls(SimulatedExchange exchange, Consumer<String> trace) {
        this.exchange = exchange;
        this.trace = trace;
    }

    /** Returns an unused id for an order, a transfer or a command. */
    long createId() {
        return ++lastId;
    }

    long getNowNs() {
        return exchange.getCluster().getScheduler().nanoTime();
    }

    void sendRequest(SimulatedRequest request, Consumer<Reason> responseHandler) {
        trace.accept("sending " + request);
        pendingCalls.add(new PendingCall(exchange.sendRequest(request), getNowNs(), responseHandler));
    }

    /** Passes the responses that have arrived to the model. */
    void pollResponses() {
        pendingCalls.removeIf(pending -> {
            if (pending.call().isAnswered()) {
                trace.accept(pending.call().toString());
                pending.responseHandler().accept(pending.call().getReason());
            }
            return pending.call().isAnswered();
        });
    }

    /** Returns the send time of the oldest request of {@code account} that has no response. */
    long findOldestSendTimeNs(int account) {
        return pendingCalls.stream()
                .filter(pending -> pending.call().getRequest() instanceof NewOrder order && order.account() == account)
                .mapToLong(PendingCall::sendTimeNs)
                .min()
                .orElseThrow();
    }
}
