package io.tidemark.audit.log;

import io.tidemark.audit.log.state.ClusterDefinition;
import io.tidemark.audit.log.state.HolderBalances;
import io.tidemark.audit.log.state.LotCoverage;
import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.PositionResources;
import io.tidemark.audit.promise.TrackedOrder;
import io.tidemark.audit.promise.Violation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.query.LiveOrder;
import io.tidemark.protocol.lots.OrderLots;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.model.Product;
import io.tidemark.workload.history.HistoryType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongLongConsumer;

/** Follows the credit that a gateway's opening orders use, as their events show it. */
final class GatewayCredit {
    final HolderBalances balances;
    final LotCoverage lots;

    private final Gateway gateway;
    private final Map<TrackedOrder, Commitment> commitments = new HashMap<>();

    /** By product, the version of the reference data that had the lowest margin rate. */
    private ReferenceData[] lowestRateVersions;

    /** What the confirmed version of an order holds. Unconfirmed replaces hold more, so this is a lower bound. */
    private static final class Commitment {
        int epoch;
        long lots;
        long lotMarginCents;
    }

    GatewayCredit(ClusterDefinition cluster, int group, Gateway gateway) {
        this.gateway = gateway;
        balances = new HolderBalances(group, cluster.opening(), gateway::getReferenceData);
        lots = new LotCoverage(/* isEngine= */ false, balances, gateway::getReferenceData);
        lowestRateVersions =
                new ReferenceData[cluster.exchange().referenceData().getProductCount()];
        Arrays.fill(lowestRateVersions, cluster.exchange().referenceData());
    }

    /** Adds the close reserves that the snapshot had. */
    void restoreCloseReserves() {
        visitCloseReserves((resource, amount) -> balances.addAmounts(resource, balances.getEpoch(), amount, 0));
    }

    /** Adds the lots of the snapshot's opening orders, and the freezes of those that were not accepted yet. */
    void restoreLots() {
        for (OrderLots order : gateway.getView().listOrderLots()) {
            lots.restoreOrder(order);
            balances.addAmounts(getFunds(order.account()), order.epoch(), order.undecidedCents(), 0);
        }
    }

    /** Adds an order that was live in the snapshot. */
    void restoreOrder(TrackedOrder order, LiveOrder live) {
        Commitment commitment = new Commitment();
        commitment.epoch = live.epoch();
        commitments.put(order, commitment);
        balances.addAmounts(getFunds(live.account()), live.epoch(), live.frozen(), 0);
    }

    void observeMarginRates() {
        ReferenceData current = gateway.getReferenceData();
        lowestRateVersions = Arrays.copyOf(lowestRateVersions, current.getProductCount());
        for (int product = 0; product < lowestRateVersions.length; product++) {
            ReferenceData lowest = lowestRateVersions[product];
            if (lowest == null
                    || current.getProduct(product).marginRate()
                            < lowest.getProduct(product).marginRate()) {
                lowestRateVersions[product] = current;
            } else if (lowest.getContractCount() < current.getContractCount()) {
                Product terms = lowest.getProduct(product);
                lowestRateVersions[product] =
                        terms.marginRate() == current.getProduct(product).marginRate()
                                ? current
                                : current.apply(new ReferenceUpdate.SetMarginRate(terms.name(), terms.marginRate()));
            }
        }
    }

    /** Applies an event of an opening order. {@code spentCents} is what a fill took from its freeze, and
     * {@code acceptedEpoch} the epoch of the order if the event accepts it. */
    void applyOpeningEvent(
            TrackedOrder order, AuditedEvent event, long freezePrice, long spentCents, int acceptedEpoch) {
        Commitment commitment = commitments.computeIfAbsent(order, key -> new Commitment());
        long previousLots = commitment.lots;
        long previousCents = previousLots * commitment.lotMarginCents;
        commitment.lots = order.getOpenLots();
        if (event.type() == HistoryType.ACCEPTED) {
            commitment.epoch = acceptedEpoch;
            commitment.lotMarginCents = event.amount() / event.quantity();
        } else if (event.type() == HistoryType.REPLACED) {
            // The margin rate may have risen while the replace was at the engine.
            int product =
                    gateway.getReferenceData().getContract(event.contract()).product();
            long lotMarginCents = lowestRateVersions[product].computeLotMargin(event.contract(), freezePrice);
            commitment.lotMarginCents = Math.min(lotMarginCents, event.amount() / commitment.lots);
        }
        balances.addAmounts(
                getFunds(event.account()),
                commitment.epoch,
                -spentCents,
                commitment.lots * commitment.lotMarginCents - previousCents);
        forgetIfEnded(order);
    }

    /** Applies an event of a closing order. The lots that it closes become idle at this gateway. */
    void applyClosingEvent(TrackedOrder order, AuditedEvent event, long spentCents) {
        Commitment commitment = commitments.computeIfAbsent(order, key -> new Commitment());
        if (event.type() == HistoryType.ACCEPTED) {
            commitment.epoch = balances.getEpoch();
        } else if (event.type() == HistoryType.FILLED) {
            balances.addAmounts(getFunds(event.account()), commitment.epoch, -spentCents, 0);
            PositionResources.visitLimits(
                    gateway.getReferenceData(),
                    event.account(),
                    event.contract(),
                    event.side() == Side.SELL,
                    (resource, weight) ->
                            balances.addAmounts(resource, commitment.epoch, event.quantity() * weight, 0));
        }
        forgetIfEnded(order);
    }

    /** Checks that the idle slices and the live orders hold exactly what the gateway was lent. */
    void checkConservation(List<LiveOrder> liveOrders) {
        Long2LongCounterMap frozenByResource = new Long2LongCounterMap(0);
        for (LiveOrder live : liveOrders) {
            if (live.epoch() == balances.getEpoch()) {
                frozenByResource.getAndAdd(getFunds(live.account()), live.frozen());
            }
        }
        for (OrderLots order : gateway.getView().listOrderLots()) {
            if (order.epoch() == balances.getEpoch()) {
                LotCoverage.visitHoldings(gateway.getReferenceData(), order, frozenByResource::getAndAdd);
                frozenByResource.getAndAdd(getFunds(order.account()), order.undecidedCents());
            }
        }
        visitCloseReserves(frozenByResource::getAndAdd);
        lots.checkReservations(List.of());
        balances.checkConservation(gateway.getHolder(), frozenByResource);
        if (liveOrders.size() != commitments.size()) {
            throw new Violation(
                    AuditedPromise.EVENT_ORDER,
                    "%d orders are live, but the events leave %d".formatted(liveOrders.size(), commitments.size()));
        }
    }

    private void visitCloseReserves(LongLongConsumer visitor) {
        for (int member = 0; member < gateway.getReferenceData().getMemberCount(); member++) {
            long cents = gateway.getCloseReserves(member);
            if (cents > 0) {
                visitor.accept(ResourceIds.getFunds(member), cents);
            }
        }
    }

    private long getFunds(int account) {
        return ResourceIds.getFunds(gateway.getReferenceData().getAccountMember(account));
    }

    private void forgetIfEnded(TrackedOrder order) {
        if (order.getOpenLots() == 0) {
            commitments.remove(order);
        }
    }
}
