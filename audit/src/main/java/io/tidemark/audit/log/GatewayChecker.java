package io.tidemark.audit.log;

import io.tidemark.audit.log.state.AccountStay;
import io.tidemark.audit.log.state.ClusterDefinition;
import io.tidemark.audit.log.state.ExpectedPositions;
import io.tidemark.audit.log.state.FillSequence;
import io.tidemark.audit.log.state.HolderBalances;
import io.tidemark.audit.log.state.LotCoverage;
import io.tidemark.audit.promise.AccountEventChecker;
import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.TrackedOrder;
import io.tidemark.audit.promise.Violation;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.gateway.query.LiveOrder;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.ContractStatus;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.CloseDayDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MoveNoticeDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Checks that a gateway accepts only what its slices cover, and that its events are complete and in order. */
final class GatewayChecker extends GroupChecker {
    private final Gateway gateway;
    private final FillSequence fills;
    private final AccountLimitChecker accountLimits;
    /** By account: the latest stay at this gateway, and the earlier ones. */
    private final Int2ObjectHashMap<AccountStay> stays = new Int2ObjectHashMap<>();

    private final Map<Integer, List<AccountStay>> earlierStays = new HashMap<>();
    private final AccountEventDecoder eventDecoder = new AccountEventDecoder();
    private final OrderFilledDecoder fillDecoder = new OrderFilledDecoder();
    private final PlaceOrderDecoder placeDecoder = new PlaceOrderDecoder();
    private ExpectedPositions positions;
    private CloseFunding closeFunding;
    private ReferenceData observedReferenceData;
    private @Nullable ReferenceData settledReferenceData;
    private int currentSourceGroup;
    private long currentSpentCents;
    private long lastSentPrice;
    private long lastSentLotMargin;

    private GatewayCredit credit;

    /** The opening order that was sent or admitted last, which the next {@code accepted} event is about. */
    private LotCoverage.@Nullable CoveredOrder currentOrder;

    GatewayChecker(ClusterDefinition cluster, int group, Outbox outbox, GatewayListener listener) {
        super(cluster, group);
        observedReferenceData = cluster.exchange().referenceData();
        fills = new FillSequence(cluster.layout());
        ReferenceData opening = observedReferenceData;
        positions = new ExpectedPositions(
                cluster.exchange().createPositionStore(account -> opening.getAccountGateway(account) == group),
                opening.getAccountCount());
        gateway = new Gateway(
                group,
                cluster.layout(),
                cluster.exchange(),
                cluster.opening(),
                cluster.policy(),
                observeOutbox(outbox),
                new GatewayListener() {
                    @Override
                    public void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
                        observeEvent(Messages.wrapDecoder(eventDecoder, buffer, offset));
                        listener.onAccountEvent(position, member, buffer, offset, length);
                    }

                    @Override
                    public void onMoveNotice(long position, int member, DirectBuffer buffer, int offset, int length) {
                        observeMoveNotice(buffer, offset);
                        listener.onMoveNotice(position, member, buffer, offset, length);
                    }

                    @Override
                    public void onRequestResult(long clientId, long requestId, Reason reason) {
                        listener.onRequestResult(clientId, requestId, reason);
                    }
                });
        credit = new GatewayCredit(cluster, group, gateway);
        closeFunding = new CloseFunding(gateway);
        accountLimits = new AccountLimitChecker(gateway, () -> positions.store);
    }

    @Override
    public Gateway getStateMachine() {
        return gateway;
    }

    HolderBalances getBalances() {
        return credit.balances;
    }

    ExpectedPositions getPositions() {
        return positions;
    }

    List<AccountStay> listStays(int account) {
        return Stream.concat(
                        earlierStays.getOrDefault(account, List.of()).stream(), Stream.ofNullable(stays.get(account)))
                .toList();
    }

    private AccountEventChecker getEventStream(int account) {
        return getStay(account).events;
    }

    private AccountStay getStay(int account) {
        AccountStay stay = stays.get(account);
        return stay != null
                ? stay
                : startStay(account, /* moveCount= */ 0, gateway.getView().getFirstSequence());
    }

    private AccountStay startStay(int account, int moveCount, long firstSequence) {
        String name = gateway.getReferenceData().getAccountName(account);
        var stay = new AccountStay(account, moveCount, new AccountEventChecker(name, firstSequence, true));
        AccountStay previous = stays.put(account, stay);
        if (previous != null) {
            earlierStays.computeIfAbsent(account, key -> new ArrayList<>()).add(previous);
        }
        return stay;
    }

    private void observeMoveNotice(DirectBuffer buffer, int offset) {
        MoveNoticeDecoder arrival = Messages.wrapDecoder(new MoveNoticeDecoder(), buffer, offset);
        int account = arrival.account();
        if (arrival.isDeparture() == Flag.TRUE) {
            getStay(account).recordDeparture(positions.store);
            return;
        }
        AccountStay stay = stays.get(account);
        if (stay == null || stay.moveCount != arrival.moveCount()) {
            stay = startStay(account, arrival.moveCount(), arrival.lastSequence() + 1);
            positions.store.clearLots(account);
        }
        stay.addArrivalLots(arrival);
        if (arrival.contract() >= 0) {
            positions.store.setLots(account, arrival.contract(), arrival.longLots(), arrival.shortLots());
        }
    }

    @Override
    void observeReceived(int sourceGroup, DirectBuffer buffer, int offset) {
        currentSourceGroup = sourceGroup;
        if (Messages.getTemplateId(buffer, offset) == CloseDayDecoder.TEMPLATE_ID) {
            settledReferenceData = gateway.getReferenceData();
            for (AccountStay stay : stays.values()) {
                stay.events.forgetClientOrderIds();
                stay.recordSettlement();
            }
        }
        if (Messages.getTemplateId(buffer, offset) == OrderFilledDecoder.TEMPLATE_ID) {
            Messages.wrapDecoder(fillDecoder, buffer, offset);
            currentSpentCents = fillDecoder.frozenAmount()
                    + (fillDecoder.actingVersion() >= 5 ? Math.max(0, fillDecoder.uncollectedFreeze()) : 0);
        }
        credit.balances.observeReceived(buffer, offset);
        accountLimits.observeReceived(buffer, offset);
        currentOrder = credit.lots.observeMessage(group, buffer, offset);
    }

    @Override
    void observeSent(int destinationGroup, DirectBuffer buffer, int offset) {
        credit.balances.observeSent(buffer, offset);
        accountLimits.observeSent(buffer, offset);
        if (observedReferenceData != gateway.getReferenceData()) {
            observedReferenceData = gateway.getReferenceData();
            credit.observeMarginRates();
        }
        if (Messages.getTemplateId(buffer, offset) == PlaceOrderDecoder.TEMPLATE_ID) {
            lastSentPrice = Messages.wrapDecoder(placeDecoder, buffer, offset).price();
            lastSentLotMargin = placeDecoder.lotMargin();
            ContractStatus status = observedReferenceData.getStatus(placeDecoder.contract());
            boolean isOffBook = DeskOrderIds.isOffBook(DeskOrderIds.getKind(placeDecoder.reservableRequestId()));
            if (isOffBook ? status == ContractStatus.EXPIRED : status != ContractStatus.OPEN) {
                throw new Violation(
                        AuditedPromise.MARGIN_WITHIN_EQUITY,
                        "order " + placeDecoder.orderKey() + " is sent for a contract that is not open");
            }
        }
        LotCoverage.CoveredOrder placedOrder = credit.lots.observeMessage(group, buffer, offset);
        if (placedOrder != null) {
            placedOrder.sentReferenceData = observedReferenceData;
            placedOrder.sentMark = gateway.getView().getMark(placedOrder.contract);
            currentOrder = placedOrder;
        }
    }

    @Override
    void restoreModel() {
        ReferenceData referenceData = gateway.getReferenceData();
        positions = new ExpectedPositions(gateway.getView().copyPositions(), referenceData.getAccountCount());
        stays.clear();
        earlierStays.clear();
        // The order of the stays is not known for an account that has left.
        IntStream.range(0, referenceData.getAccountCount())
                .filter(gateway::knowsAccount)
                .forEach(account -> startStay(
                        account,
                        referenceData.getAccountGateway(account) == group
                                ? referenceData.getMoveCount(account)
                                : AccountStay.UNKNOWN_MOVE_COUNT,
                        gateway.getView().getLastSequence(account) + 1));
        closeFunding = new CloseFunding(gateway);
        for (LiveOrder live : listLiveOrders()) {
            closeFunding.addLiveCloses(live.account(), live.effect() == Effect.CLOSE ? 1 : 0);
            var acceptance = new AuditedEvent(
                    live.account(),
                    0,
                    HistoryType.ACCEPTED,
                    live.orderId(),
                    0,
                    live.contract(),
                    live.side(),
                    live.effect(),
                    live.quantity(),
                    live.price(),
                    live.frozen(),
                    Reason.NONE,
                    TimeInForce.NULL_VAL,
                    /* freezePrice= */ Messages.NO_PRICE);
            getEventStream(live.account()).restoreOrder(acceptance, live.filledQuantity());
        }
        restoreCredit();
        accountLimits.restoreModel();
    }

    @Override
    void checkState() {
        PositionStore actualPositions = gateway.getView().copyPositions();
        listAccounts()
                .forEach(account ->
                        positions.checkAccount(gateway.getReferenceData(), account, actualPositions, "gateway"));
        credit.checkConservation(listLiveOrders());
        if (settledReferenceData != null) {
            checkExpiries(settledReferenceData);
        }
    }

    /** Only a live order in an expired contract may delay the removal of the positions. */
    private void checkExpiries(ReferenceData settled) {
        ReferenceData current = gateway.getReferenceData();
        if (listLiveOrders().stream().noneMatch(order -> current.isExpired(order.contract()))
                && gateway.getView().listOrderLots().stream().noneMatch(order -> current.isExpired(order.contract()))) {
            listAccounts().forEach(account -> positions.checkNoExpiredLots(settled, account));
        }
    }

    private void observeEvent(AccountEventDecoder message) {
        AuditedEvent event = AuditedEvent.fromMessage(message);
        ReferenceData openingData = cluster.exchange().referenceData();
        int contractId = event.contract() < openingData.getContractCount()
                ? event.contract()
                : AuditedEvent.getContractId(
                        openingData,
                        gateway.getReferenceData().getContract(event.contract()).name());
        AccountStay stay = getStay(event.account());
        if (stay.hasDeparted()) {
            throw stay.events.createViolation(AuditedPromise.EVENT_ORDER, event, "follows the account's departure");
        } else if (event.type() == HistoryType.ACCEPTED) {
            stay.recordAcceptedId(event.orderId());
        }
        TrackedOrder order = stay.events.addEvent(event, contractId);
        boolean opening = event.effect() == Effect.OPEN;
        boolean isFill = event.type() == HistoryType.FILLED;
        if (isFill) {
            if (event.reason() != Reason.TRADE_BUSTED) {
                fills.addFill(currentSourceGroup, event.tradeId(), event.side());
            }
            getEventStream(event.account()).recordFillTime(event, getWallTimeUs());
            positions.addLots(
                    gateway.getReferenceData(),
                    event.account(),
                    event.contract(),
                    (event.side() == Side.BUY) == opening,
                    opening ? event.quantity() : -event.quantity());
        } else if (event.type() == HistoryType.EXPIRED) {
            positions.removeExpiredLots(
                    gateway.getReferenceData(),
                    event.account(),
                    event.contract(),
                    event.side() == Side.SELL,
                    event.quantity());
        } else if (event.type() == HistoryType.ACCEPTED && opening) {
            checkOpeningAcceptance(event);
        } else if (event.type() == HistoryType.ACCEPTED) {
            if (!isBust(event)
                    && event.quantity()
                            <= positions.store.getLots(event.account(), event.contract(), event.side() == Side.SELL)) {
                String error = closeFunding.findError(event, lastSentPrice, lastSentLotMargin, positions.store);
                if (error != null) {
                    throw getEventStream(event.account())
                            .createViolation(AuditedPromise.MARGIN_WITHIN_EQUITY, event, error);
                }
            }
            closeFunding.addLiveCloses(event.account(), 1);
        }
        if (order != null && (opening ? order.isConverted() : order.getOpenLots() == 0)) {
            closeFunding.addLiveCloses(event.account(), -1);
        }
        if (order == null) {
            return;
        }
        if (opening) {
            credit.applyOpeningEvent(
                    order,
                    event,
                    message.freezePrice(),
                    isFill ? currentSpentCents : 0,
                    currentOrder == null ? 0 : currentOrder.epoch);
        } else {
            credit.applyClosingEvent(order, event, isFill ? currentSpentCents : 0);
        }
    }

    private void checkOpeningAcceptance(AuditedEvent event) {
        if (currentOrder == null || !currentOrder.isAccepted || currentOrder.account != event.account()) {
            throw getEventStream(event.account())
                    .createViolation(AuditedPromise.POSITION_LIMITS, event, "has lots that no slice covers");
        }
        if (isBust(event)) {
            checkFreeze(event, 0);
        } else if (currentOrder.sentReferenceData != null) {
            checkFreeze(event, computeOpeningFreeze(event, currentOrder.sentReferenceData, currentOrder.sentMark));
        }
    }

    /** The order of a bust needs no funds. */
    private static boolean isBust(AuditedEvent acceptance) {
        return DeskOrderIds.getKind(acceptance.orderId()) == Reason.TRADE_BUSTED;
    }

    private static long computeOpeningFreeze(AuditedEvent event, ReferenceData referenceData, long mark) {
        long freezePrice = referenceData.getContract(event.contract()).selectFreezePrice(event.price(), mark);
        long lotMargin = referenceData.computeLotMargin(event.contract(), freezePrice);
        long lotLoss = OffMarketLoss.computeLoss(
                referenceData.getMarginTerms(event.contract()), event.side() == Side.BUY, event.price(), mark);
        return MarginMath.multiplySaturated(
                event.quantity(), lotMargin + OffMarketLoss.computeOpeningExcess(lotLoss, lotMargin));
    }

    private void checkFreeze(AuditedEvent event, long requiredCents) {
        if (event.amount() != requiredCents) {
            throw getEventStream(event.account())
                    .createViolation(
                            AuditedPromise.MARGIN_WITHIN_EQUITY,
                            event,
                            "freezes " + Money.format(event.amount()) + " instead of " + Money.format(requiredCents));
        }
    }

    private void restoreCredit() {
        credit = new GatewayCredit(cluster, group, gateway);
        credit.balances.restoreFrom(gateway.getHolder());
        credit.observeMarginRates();
        credit.restoreCloseReserves();
        credit.restoreLots();
        listLiveOrders()
                .forEach(live ->
                        credit.restoreOrder(getEventStream(live.account()).getOrder(live.orderId()), live));
    }

    private IntStream listAccounts() {
        ReferenceData referenceData = gateway.getReferenceData();
        return IntStream.range(0, referenceData.getAccountCount())
                .filter(account -> referenceData.getAccountGateway(account) == group);
    }

    private List<LiveOrder> listLiveOrders() {
        return IntStream.range(0, gateway.getReferenceData().getMemberCount())
                .mapToObj(gateway.getView()::listLiveOrders)
                .flatMap(List::stream)
                .toList();
    }
}
