package io.tidemark.audit.log;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.gateway.Gateway;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.lots.OrderLots;
import io.tidemark.protocol.wire.AccountLimitUpdateDecoder;
import io.tidemark.protocol.wire.AmendOrderDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.ProtectionUpdateDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.limits.AccountLimitStore;
import io.tidemark.reference.limits.LimitTable;
import io.tidemark.reference.limits.OrderProtections;
import io.tidemark.reference.model.MarginMath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Checks each order and replace that a gateway sends to an engine against its account's limits, the price band and the maximum order value. The use follows from the messages between
 * them, and counts each order's confirmed version, which is at most what the gateway counts.
 */
final class AccountLimitChecker {
    /** Of an order from before its account had limits. */
    private static final long UNKNOWN_MARGIN = Long.MAX_VALUE;

    private record Version(int quantity, long price, long lotMargin, boolean isOpening) {}

    private record ProductSide(int account, int product, boolean isLong) {}

    private static final class SentOrder {
        final int account;
        final int contract;
        final boolean isBuy;

        /** The confirmed one is first. */
        final List<Version> versions = new ArrayList<>();

        int filledQuantity;

        SentOrder(int account, int contract, boolean isBuy) {
            this.account = account;
            this.contract = contract;
            this.isBuy = isBuy;
        }

        long computeFreeze(Version version) {
            return version.lotMargin() == UNKNOWN_MARGIN
                    ? 0
                    : Math.max(0, version.lotMargin()) * (version.quantity() - filledQuantity);
        }
    }

    private final Gateway gateway;
    private final Supplier<PositionStore> positions;
    private final AccountLimitStore store = new AccountLimitStore();
    private final OrderProtections protections = new OrderProtections();
    private final Map<Integer, LimitTable> limitsByAccount = new HashMap<>();
    private final Long2ObjectHashMap<SentOrder> ordersByKey = new Long2ObjectHashMap<>();
    private final Map<ProductSide, Long> orderedLots = new HashMap<>();
    private final Map<Integer, Long> frozenByAccount = new HashMap<>();
    private final PositionStore scratch = new PositionStore();
    private boolean hasProtections;
    private ReferenceData data;
    private PortfolioCalculator portfolio;

    AccountLimitChecker(Gateway gateway, Supplier<PositionStore> positions) {
        this.gateway = gateway;
        this.positions = positions;
        data = gateway.getReferenceData();
        portfolio = new PortfolioCalculator(data);
    }

    /** Follows the restore of the gateway from a snapshot. */
    void restoreModel() {
        for (OrderProtections.Kind kind : OrderProtections.Kind.values()) {
            gateway.getProtections()
                    .streamSubjects(kind)
                    .forEach(subject -> observeReceived(
                            new UnsafeBuffer(OrderProtections.encodeUpdate(
                                    kind, subject, gateway.getProtections().getLimit(kind, subject))),
                            0));
        }
        gateway.getAccountLimits().streamAccounts(0).forEach(account -> setLimits(account, gateway.getAccountLimits()));
        adoptOrders();
    }

    void observeReceived(DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == AccountLimitUpdateDecoder.TEMPLATE_ID) {
            IntStream.of(store.applyUpdate(buffer, offset)).forEach(account -> setLimits(account, store));
            adoptOrders();
        } else if (templateId == ProtectionUpdateDecoder.TEMPLATE_ID) {
            protections.applyUpdate(buffer, offset);
            hasProtections = true;
        } else if (ordersByKey.isEmpty()) {
            return;
        } else if (templateId == OrderFilledDecoder.TEMPLATE_ID) {
            OrderFilledDecoder fill = Messages.wrapDecoder(new OrderFilledDecoder(), buffer, offset);
            changeOrder(fill.orderKey(), order -> order.filledQuantity += fill.quantity());
        } else if (templateId == OrderRemovedDecoder.TEMPLATE_ID) {
            changeOrder(
                    Messages.wrapDecoder(new OrderRemovedDecoder(), buffer, offset)
                            .orderKey(),
                    order -> order.filledQuantity = order.versions.get(0).quantity());
        } else if (templateId == OrderAmendedDecoder.TEMPLATE_ID) {
            OrderAmendedDecoder result = Messages.wrapDecoder(new OrderAmendedDecoder(), buffer, offset);
            changeOrder(result.orderKey(), order -> order.versions.remove(result.reason() == Reason.NONE ? 0 : 1));
        }
    }

    void observeSent(DirectBuffer buffer, int offset) {
        if (limitsByAccount.isEmpty() && !hasProtections) {
            return;
        } else if (Messages.getTemplateId(buffer, offset) == PlaceOrderDecoder.TEMPLATE_ID) {
            onPlace(Messages.wrapDecoder(new PlaceOrderDecoder(), buffer, offset));
        } else if (Messages.getTemplateId(buffer, offset) == AmendOrderDecoder.TEMPLATE_ID) {
            onAmend(Messages.wrapDecoder(new AmendOrderDecoder(), buffer, offset));
        }
    }

    /** An account stays in the model when its last limit is removed, so that its orders do. */
    private void setLimits(int account, AccountLimitStore source) {
        limitsByAccount.put(
                account,
                Objects.requireNonNullElse(source.getLevels(account).computeEffectiveLimits(), LimitTable.EMPTY));
    }

    private void adoptOrders() {
        for (OrderLots live : gateway.getView().listOrderLots()) {
            // An undecided order may be a refused one, which holds nothing.
            if (live.isAccepted()
                    && limitsByAccount.containsKey(live.account())
                    && !ordersByKey.containsKey(live.orderKey())) {
                var order = new SentOrder(live.account(), live.contract(), live.isBuy());
                order.filledQuantity = live.filledQuantity();
                live.versions()
                        .forEach(version -> order.versions.add(new Version(
                                version.quantity(), Messages.NO_PRICE, UNKNOWN_MARGIN, version.isOpening())));
                addOrder(live.orderKey(), order);
            }
        }
    }

    private void onPlace(PlaceOrderDecoder place) {
        if (hasProtections) {
            limitsByAccount.putIfAbsent(place.account(), LimitTable.EMPTY);
        }
        if (place.refusal() != Reason.NONE || !limitsByAccount.containsKey(place.account())) {
            return;
        }
        var order = new SentOrder(place.account(), place.contract(), place.side() == Side.BUY);
        var version = new Version(place.quantity(), place.price(), place.lotMargin(), place.effect() == Effect.OPEN);
        Reason kind = DeskOrderIds.getKind(place.reservableRequestId());
        if (kind == Reason.NONE) {
            checkProtections(order, version);
        }
        if (version.isOpening() && kind != Reason.TRADE_BUSTED) {
            checkOpening(order, version, /* addsLots= */ true, /* isFromDesk= */ kind != Reason.NONE);
        } else if (kind == Reason.NONE) {
            checkClose(order, version.quantity());
        }
        order.versions.add(version);
        addOrder(place.orderKey(), order);
    }

    private void onAmend(AmendOrderDecoder amend) {
        var version = new Version(amend.quantity(), amend.price(), amend.lotMargin(), amend.effect() == Effect.OPEN);
        changeOrder(amend.orderKey(), order -> {
            int addedLots = version.quantity()
                    - order.versions.stream().mapToInt(Version::quantity).max().orElseThrow();
            if (amend.refusal() == Reason.NONE) {
                checkProtections(order, version);
            }
            if (amend.refusal() == Reason.NONE && addedLots > 0) {
                if (version.isOpening()) {
                    checkOpening(order, version, /* addsLots= */ true, /* isFromDesk= */ false);
                } else if (amend.effect() == Effect.CLOSE) {
                    checkClose(order, addedLots);
                }
            } else if (amend.refusal() == Reason.NONE
                    && version.isOpening()
                    && addedLots == 0
                    && order.versions.stream().allMatch(earlier -> earlier.lotMargin() < version.lotMargin())) {
                checkOpening(order, version, /* addsLots= */ false, /* isFromDesk= */ false);
            }
            order.versions.add(version);
        });
    }

    /** The use excludes {@code order}. */
    private void checkOpening(SentOrder order, Version version, boolean addsLots, boolean isFromDesk) {
        LimitTable limits = Objects.requireNonNull(limitsByAccount.get(order.account));
        ProductSide side = getSide(order);
        int openLots = version.quantity() - order.filledQuantity;
        if (addsLots && !isFromDesk) {
            checkLimit(
                    order,
                    "permission to open",
                    limits.checkOpening(side.product()) == Reason.NONE ? Long.MAX_VALUE : 0,
                    openLots);
            checkLimit(order, "max_order_quantity", limits.getLimit(Kind.MAX_ORDER_QUANTITY, side.product()), openLots);

            checkLimit(
                    order,
                    "max_order_value",
                    limits.getLimit(Kind.MAX_ORDER_VALUE, side.product()),
                    computeValueAtMark(order, openLots));
        }
        if (addsLots) {
            long lots = orderedLots.getOrDefault(side, 0L)
                    + (long) openLots * data.getContract(order.contract).weight();
            for (int contract : data.portfolioTerms.contractsByProduct[side.product()]) {
                lots += positions.get().getLots(order.account, contract, order.isBuy)
                        * data.getContract(contract).weight();
            }
            checkLimit(
                    order,
                    "position limit",
                    limits.getLimit(order.isBuy ? Kind.MAX_LONG : Kind.MAX_SHORT, side.product()),
                    lots);
        }
        if (hasCreditLimit(order)) {
            checkCredit(order, computeRequirement(order, /* closedLots= */ 0) + order.computeFreeze(version));
        }
    }

    /** Checks as far as {@code version} exceeds all earlier ones. */
    private void checkProtections(SentOrder order, Version version) {
        int product = getSide(order).product();
        long sign = order.isBuy ? 1 : -1;
        boolean addsLots = order.versions.stream().allMatch(earlier -> earlier.quantity() < version.quantity());
        if (addsLots) {
            checkLimit(
                    order,
                    "product's max_order_value",
                    protections.getLimit(OrderProtections.Kind.MAX_ORDER_VALUE, product),
                    computeValueAtMark(order, version.quantity() - order.filledQuantity));
        }
        if (addsLots
                || order.versions.stream()
                        .allMatch(earlier -> earlier.price() != Messages.NO_PRICE
                                && sign * earlier.price() < sign * version.price())) {
            long ticks = sign
                    * (version.price() - gateway.getView().getMark(order.contract))
                    / data.getContract(order.contract).tickSize();
            checkLimit(
                    order,
                    "price band in ticks",
                    protections.getLimit(OrderProtections.Kind.PRICE_BAND, product),
                    ticks);
        }
    }

    private long computeValueAtMark(SentOrder order, int lots) {
        long lotValue =
                Math.abs(data.computeLotValue(order.contract, gateway.getView().getMark(order.contract)));
        return MarginMath.multiplySaturated(lots, lotValue / MarginMath.VALUE_UNITS_PER_CENT);
    }

    private void checkClose(SentOrder order, int lots) {
        if (!hasCreditLimit(order)) {
            return;
        }
        long requirementAfter = computeRequirement(order, lots);
        if (requirementAfter > computeRequirement(order, /* closedLots= */ 0)
                && !gateway.isExemptFromCloseFunding(data.getAccountMember(order.account))) {
            checkCredit(order, requirementAfter);
        }
    }

    private boolean hasCreditLimit(SentOrder order) {
        return Objects.requireNonNull(limitsByAccount.get(order.account)).getCredit() != LimitTable.NO_LIMIT;
    }

    private void checkCredit(SentOrder order, long cents) {
        checkLimit(
                order,
                "credit in cents",
                Objects.requireNonNull(limitsByAccount.get(order.account)).getCredit(),
                cents + frozenByAccount.getOrDefault(order.account, 0L));
    }

    private void checkLimit(SentOrder order, String name, long limit, long use) {
        if (use > limit) {
            throw new Violation(
                    AuditedPromise.POSITION_LIMITS,
                    "an order in %s takes account %s to %d, beyond its %s of %d"
                            .formatted(
                                    data.getContract(order.contract).name(),
                                    data.getAccountName(order.account),
                                    use,
                                    name,
                                    limit));
        }
    }

    private long computeRequirement(SentOrder order, int closedLots) {
        adoptTerms();
        scratch.copyAccount(positions.get(), order.account, 0);
        scratch.addLots(0, order.contract, /* longSide= */ !order.isBuy, -closedLots);
        for (int entry = 0; entry < scratch.getEntryCount(0); entry++) {
            int contract = scratch.getEntryContract(0, entry);
            portfolio.setMark(contract, gateway.getView().getMark(contract));
        }
        return MarginMath.capCents(portfolio.computeRequirement(scratch, 0));
    }

    private void addOrder(long key, SentOrder order) {
        ordersByKey.put(key, order);
        addUse(order, 1);
    }

    private void changeOrder(long key, Consumer<SentOrder> change) {
        SentOrder order = ordersByKey.remove(key);
        if (order != null) {
            addUse(order, -1);
            change.accept(order);
            if (order.filledQuantity < order.versions.get(0).quantity()) {
                addOrder(key, order);
            }
        }
    }

    private void addUse(SentOrder order, long sign) {
        Version version = order.versions.get(0);
        long lots = version.isOpening() ? version.quantity() - order.filledQuantity : 0;
        orderedLots.merge(
                getSide(order), sign * lots * data.getContract(order.contract).weight(), Long::sum);
        frozenByAccount.merge(order.account, sign * order.computeFreeze(version), Long::sum);
    }

    private ProductSide getSide(SentOrder order) {
        adoptTerms();
        return new ProductSide(order.account, data.getContract(order.contract).product(), order.isBuy);
    }

    private void adoptTerms() {
        if (data != gateway.getReferenceData()) {
            data = gateway.getReferenceData();
            portfolio = new PortfolioCalculator(data);
        }
    }
}
