package io.tidemark.audit.log;

import io.tidemark.audit.log.state.BustBook;
import io.tidemark.audit.log.state.ClusterDefinition;
import io.tidemark.audit.log.state.Descriptions;
import io.tidemark.audit.log.state.FillSequence;
import io.tidemark.audit.log.state.HolderBalances;
import io.tidemark.audit.log.state.LotCoverage;
import io.tidemark.audit.log.state.TradingHalts;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.engine.Engine;
import io.tidemark.engine.feed.EngineListener;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.lots.LotReservation;
import io.tidemark.protocol.lots.OrderLots;
import io.tidemark.protocol.wire.BarrierDecoder;
import io.tidemark.protocol.wire.DayClosedDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EpochFencedDecoder;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.MarkConfirmationDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.channel.Outbox;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that an engine reports both sides of each trade, collects the right margin out of credit that exists,
 * covers the lots that a gateway lacked out of its own slices, and fills
 * nothing of an epoch after that epoch's barrier.
 */
final class EngineChecker extends GroupChecker {
    final HolderBalances balances;

    private final Engine engine;
    private final FillSequence fills;
    private final LotCoverage lots;
    private final FeedAudit feeds;
    private final TradingHalts halts;
    private final SelfMatchChecker selfMatches;
    private final BustBook busts = new BustBook();
    private final int[] firstUnfencedEpochs;
    private final FillReportDecoder fillDecoder = new FillReportDecoder();

    private @Nullable Trade oneSidedTrade;
    private long operatorMarkCount;

    private record Trade(long tradeId, int contract, long price, int quantity) {}

    EngineChecker(ClusterDefinition cluster, int group, Outbox outbox, EngineListener listener) {
        super(cluster, group);
        fills = new FillSequence(cluster.layout());
        firstUnfencedEpochs = new int[cluster.layout().gatewayCount()];
        engine = new Engine(
                cluster.layout().getIndexInRole(group),
                cluster.layout(),
                cluster.exchange(),
                cluster.opening(),
                cluster.policy(),
                observeOutbox(outbox),
                listener);
        balances = new HolderBalances(group, cluster.opening(), engine::getReferenceData);
        halts = new TradingHalts(engine, cluster.layout().gatewayCount());
        selfMatches = new SelfMatchChecker(engine);
        feeds = new FeedAudit(engine);
        lots = new LotCoverage(/* isEngine= */ true, balances, engine::getReferenceData);
    }

    @Override
    public Engine getStateMachine() {
        return engine;
    }

    /** Confirmations and settlements count too, because a history lacks them. */
    long getOperatorMarkCount() {
        return operatorMarkCount;
    }

    @Override
    void observeReceived(int sourceGroup, DirectBuffer buffer, int offset) {
        balances.observeReceived(buffer, offset);
        halts.observeReceived(buffer, offset);
        selfMatches.observeReceived(sourceGroup, buffer, offset);
        feeds.observeMessage(buffer, offset);
        lots.observeMessage(sourceGroup, buffer, offset);
    }

    @Override
    void observeSent(int destinationGroup, DirectBuffer buffer, int offset) {
        halts.observeSent(buffer, offset);
        selfMatches.observeSent(destinationGroup, buffer, offset);
        feeds.observeMessage(buffer, offset);
        switch (Messages.getTemplateId(buffer, offset)) {
            case FillReportDecoder.TEMPLATE_ID ->
                observeFill(destinationGroup, Messages.wrapDecoder(fillDecoder, buffer, offset));
            case BarrierDecoder.TEMPLATE_ID -> {
                BarrierDecoder barrier = Messages.wrapDecoder(new BarrierDecoder(), buffer, offset);
                firstUnfencedEpochs[barrier.gateway()] =
                        Math.max(firstUnfencedEpochs[barrier.gateway()], barrier.epoch() + 1);
            }
            case EpochFencedDecoder.TEMPLATE_ID ->
                lots.fenceEpoch(
                        destinationGroup,
                        Messages.wrapDecoder(new EpochFencedDecoder(), buffer, offset)
                                .epoch());
            case MarkConfirmationDecoder.TEMPLATE_ID, DayClosedDecoder.TEMPLATE_ID ->
                operatorMarkCount += destinationGroup == cluster.layout().getShardGroup(0) ? 1 : 0;
            default -> {
                balances.observeSent(buffer, offset);
                lots.observeMessage(destinationGroup, buffer, offset);
            }
        }
    }

    @Override
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        feeds.observeMessage(buffer, offset);
        super.onCommand(buffer, offset, length);
    }

    @Override
    public void endEntry() {
        super.endEntry();
        checkTradeIsComplete();
        busts.endEntry();
        feeds.endEntry();
    }

    @Override
    void restoreModel() {
        balances.restoreFrom(engine.getHolder());
        engine.listOrderLots().forEach(lots::restoreOrder);
        for (int gateway = 0; gateway < firstUnfencedEpochs.length; gateway++) {
            lots.fenceEpoch(gateway, engine.getFirstUnfencedEpoch(gateway) - 1);
        }
        engine.listReservations().forEach(lots::restoreReservation);
    }

    @Override
    void checkState() {
        Long2LongCounterMap frozenByResource = new Long2LongCounterMap(0);
        for (OrderLots order : engine.listOrderLots()) {
            LotCoverage.visitHoldings(engine.getReferenceData(), order, frozenByResource::getAndAdd);
        }
        for (LotReservation reservation : engine.listReservations()) {
            LotCoverage.visitHoldings(engine.getReferenceData(), reservation, frozenByResource::getAndAdd);
        }
        lots.checkReservations(engine.listReservations());
        balances.checkConservation(engine.getHolder(), frozenByResource);
    }

    private void observeFill(int destinationGroup, FillReportDecoder fill) {
        ReferenceData referenceData = engine.getReferenceData();
        if (fill.engineQuantity() != lots.getLastFillEngineQuantity()) {
            throw new Violation(
                    AuditedPromise.POSITION_LIMITS,
                    "trade %d reports %d lots from the engine's slices instead of %d"
                            .formatted(fill.tradeId(), fill.engineQuantity(), lots.getLastFillEngineQuantity()));
        }
        int member = referenceData.getAccountMember(fill.account());
        if (destinationGroup != cluster.layout().getShardGroup(cluster.layout().getOwnerShard(member))) {
            return;
        }
        boolean isBust = fill.reason() == Reason.TRADE_BUSTED;
        if (isBust) {
            busts.addReversingFill(
                    fill, engine.getTradeCount() * cluster.layout().engineCount());
        } else {
            addTradeSide(fill);
            busts.addOriginalFill(fill);
        }
        long funds = ResourceIds.getFunds(member);
        if (fill.epoch() < firstUnfencedEpochs[referenceData.getAccountGateway(fill.account())]) {
            throw Descriptions.createViolation(
                    referenceData,
                    funds,
                    "trade " + fill.tradeId() + " spends %s of an epoch whose barrier was sent",
                    fill.frozenAmount());
        }
        long requiredCents = fill.effect() == Effect.OPEN && !isBust
                ? fill.quantity() * referenceData.computeLotMargin(fill.contract(), fill.price())
                : 0;
        if (fill.frozenAmount() + fill.topUpAmount() != requiredCents) {
            throw Descriptions.createViolation(
                    referenceData,
                    funds,
                    "trade " + fill.tradeId() + " collects %s instead of %s",
                    fill.frozenAmount() + fill.topUpAmount(),
                    requiredCents);
        }
        balances.addAmounts(funds, 0, -fill.topUpAmount(), 0);
    }

    private void addTradeSide(FillReportDecoder fill) {
        fills.addFill(group, fill.tradeId(), fill.side());
        Trade trade = new Trade(fill.tradeId(), fill.contract(), fill.price(), fill.quantity());
        if (trade.equals(oneSidedTrade)) {
            oneSidedTrade = null;
        } else {
            checkTradeIsComplete();
            oneSidedTrade = trade;
        }
    }

    private void checkTradeIsComplete() {
        if (oneSidedTrade != null) {
            throw new Violation(
                    AuditedPromise.EXACTLY_ONCE, "only one side of trade " + oneSidedTrade.tradeId() + " was reported");
        }
    }
}
