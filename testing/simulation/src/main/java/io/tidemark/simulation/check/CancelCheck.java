package io.tidemark.simulation.check;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Sends cancel-alls, and checks that they and single cancels end exactly the orders that they should. */
public final class CancelCheck {

    /** {@code account} is -1 for all accounts of {@code member}. */
    private record Scope(int engine, int member, int account) {}

    /** When the engine confirmed the cancel, the clients had {@code eventCount} events. */
    private record Confirmation(Scope scope, int eventCount, long engineTradeCount) {}

    private final SimulatedExchange exchange;
    private final SplittableRandom random;
    private final List<Scope> sentScopes = new ArrayList<>();
    private final List<Confirmation> confirmations = new ArrayList<>();
    private final boolean sendsCancelAlls;

    public CancelCheck(SimulatedExchange exchange) {
        this.exchange = exchange;
        random = new SplittableRandom(exchange.getConfig().seed());
        // A cancel-all explains any cancel in its scope, so half of the runs have none.
        sendsCancelAlls = random.nextBoolean();
    }

    /** Most phases have none, so that orders stay on the books. */
    public void scheduleCancelAlls(long durationNs) {
        int cancelCount = sendsCancelAlls && random.nextInt(4) == 0 ? random.nextInt(1, 6) : 0;
        for (int index = 0; index < cancelCount; index++) {
            exchange.getCluster().getScheduler().schedule(random.nextLong(durationNs), this::sendCancelAll);
        }
    }

    private void sendCancelAll() {
        ReferenceData data = exchange.getOpeningBooks().referenceData();
        int account = random.nextInt(data.getAccountCount());
        var scope = new Scope(
                random.nextInt(data.getEngineCount()),
                data.getAccountMember(account),
                random.nextBoolean() ? account : -1);
        sentScopes.add(scope);
        exchange.sendCancelAll(
                scope.engine(),
                data.getMember(scope.member()).name(),
                scope.account() < 0 ? null : data.getAccountName(account),
                () -> confirmations.add(new Confirmation(
                        scope,
                        exchange.getEvents().size(),
                        exchange.getEngine(scope.engine()).getTradeCount())));
    }

    public int getConfirmationCount() {
        return confirmations.size();
    }

    /** Every request must be answered, and every event received. */
    public void verifyCancels(List<Call> calls) {
        Set<Long> cancelledIds = calls.stream()
                .map(Call::getRequest)
                .filter(SimulatedRequest.Cancel.class::isInstance)
                .map(request -> ((SimulatedRequest.Cancel) request).orderId())
                .collect(Collectors.toSet());
        for (AuditedEvent event : exchange.getEvents()) {
            if (event.type() == HistoryType.CANCELLED && !cancelledIds.contains(event.orderId())) {
                Invariant.check(
                        event.reason() != Reason.CANCEL_REQUESTED
                                || sentScopes.stream().anyMatch(scope -> includesOrder(scope, event)),
                        "an order is cancelled only on request",
                        event.orderId());
            }
        }
        confirmations.forEach(this::verifyNoLaterFill);
    }

    private void verifyNoLaterFill(Confirmation confirmation) {
        Set<Long> acceptedIds = exchange.getEvents().subList(0, confirmation.eventCount()).stream()
                .filter(event -> event.type() == HistoryType.ACCEPTED && includesOrder(confirmation.scope(), event))
                .filter(event -> !DeskOrderIds.isDeskOrder(event.orderId()))
                .map(AuditedEvent::orderId)
                .collect(Collectors.toSet());
        long lastTradeId =
                confirmation.engineTradeCount() * exchange.getLayout().engineCount();
        for (AuditedEvent event : exchange.getEvents()) {
            Invariant.check(
                    event.type() != HistoryType.FILLED
                            || event.tradeId() <= lastTradeId
                            || !acceptedIds.contains(event.orderId()),
                    "an order that was accepted before a cancel-all does not trade after it",
                    event.orderId());
        }
    }

    private boolean includesOrder(Scope scope, AuditedEvent event) {
        ReferenceData data = exchange.getReferenceData();
        return data.getContract(event.contract()).engine() == scope.engine()
                && data.getAccountMember(event.account()) == scope.member()
                && (scope.account() < 0 || scope.account() == event.account());
    }
}
