package io.tidemark.verifier;

import io.tidemark.verifier.input.CsvRow;
import io.tidemark.verifier.input.ExchangeFiles;
import io.tidemark.verifier.input.ExchangeFiles.Account;
import io.tidemark.verifier.input.ExchangeFiles.Contract;
import io.tidemark.verifier.input.ExchangeFiles.Position;
import io.tidemark.verifier.input.OpeningFreeze;
import io.tidemark.verifier.report.Findings;
import io.tidemark.verifier.report.Promise;
import io.tidemark.verifier.state.AcceptedIds;
import io.tidemark.verifier.state.AcceptedOrder;
import io.tidemark.verifier.state.Fill;
import io.tidemark.verifier.state.Trades;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Follows the orders and positions of each account in the order of its events, and checks each event against them. */
final class OrderCheck {

    private static final class AccountState {
        final Map<Long, AcceptedOrder> liveOrders = new HashMap<>();
        long lastSequence;
        AcceptedIds acceptedIds = new AcceptedIds();
        long lastAcceptedSentUs;
    }

    private final ExchangeFiles exchange;
    private final Trades trades;
    private final DoubleSpendCheck credit;
    private final ContractChanges changes;
    private final Findings findings;
    private final Map<String, AccountState> accounts = new HashMap<>();
    private final Map<Position, Long> heldLots;
    private final Map<Position, Long> closingLots = new HashMap<>();
    private final Set<Account> longAccounts = new HashSet<>();
    private final Set<Account> shortAccounts = new HashSet<>();

    OrderCheck(
            ExchangeFiles exchange,
            Trades trades,
            DoubleSpendCheck credit,
            ContractChanges changes,
            Findings findings) {
        this.changes = changes;
        this.exchange = exchange;
        this.trades = trades;
        this.credit = credit;
        this.findings = findings;
        heldLots = new HashMap<>(exchange.carriedLots);
        heldLots.keySet().forEach(this::recordSide);
    }

    Map<Position, Long> getHeldLots() {
        return heldLots;
    }

    Stream<AcceptedOrder> streamLiveOrders() {
        return accounts.values().stream().flatMap(account -> account.liveOrders.values().stream());
    }

    /** Returns by member the most that can be frozen beyond {@link AcceptedOrder#getFrozenCents}, since events show no marks. */
    Map<String, Long> computeUncertainFreezes() {
        Map<String, Long> centsByMember = new HashMap<>();
        streamLiveOrders()
                .forEach(order -> centsByMember.merge(
                        order.position.account().member(),
                        order.openLots * Math.max(0, order.maxLotFreeze - order.lotFreeze),
                        Long::sum));
        Set<Account> longHolders = findHolders(/* isLong= */ true);
        Set<Account> shortHolders = findHolders(/* isLong= */ false);
        Set<Account> closingAccounts = streamLiveOrders()
                .filter(order -> !order.isOpening
                        || (canUndoHedge(order.position.contract())
                                && longHolders.contains(order.position.account())
                                && shortHolders.contains(order.position.account())))
                .map(order -> order.position.account())
                .filter(this::hasHeldBothSides)
                .collect(Collectors.toSet());
        // No requirement exceeds the gross margin.
        heldLots.forEach((position, lots) -> {
            if (closingAccounts.contains(position.account())) {
                Contract contract = position.contract();
                centsByMember.merge(
                        position.account().member(),
                        lots
                                * contract.computeLotMargin(
                                        contract.marketOrderPrice().multiply(ExchangeFiles.MAX_MARK_FACTOR)),
                        Long::sum);
            }
        });
        return centsByMember;
    }

    private Set<Account> findHolders(boolean isLong) {
        return heldLots.entrySet().stream()
                .filter(entry -> entry.getKey().isLong() == isLong && entry.getValue() > 0)
                .map(entry -> entry.getKey().account())
                .collect(Collectors.toSet());
    }

    /** Returns whether an opening lot of {@code contract} may raise a requirement by more than its margin. */
    private boolean canUndoHedge(Contract contract) {
        ExchangeFiles.Product product = contract.product();
        return product.calendarCharge() > 0
                || exchange.spreads.stream()
                        .anyMatch(spread -> spread.productA().equals(product)
                                || spread.productB().equals(product));
    }

    /** {@code request} is what {@code event} answers, or the event itself if it is unsolicited. */
    void addEvent(CsvRow event, CsvRow request) {
        AccountState account = getAccount(event);
        long orderId = event.getLong("order_id");
        AcceptedOrder order = account.liveOrders.get(orderId);
        String type = event.getText("type");
        if (type.equals("accepted")) {
            acceptOrder(account, event, request);
        } else if (type.equals("expired") || (type.equals("filled") && event.hasText("reason", "expired"))) {
            findings.checkRule(
                    Promise.EXACTLY_ONCE,
                    event.getLong("quantity") == heldLots.getOrDefault(AcceptedOrder.getPosition(event, exchange), 0L),
                    "an expiry closes the whole position",
                    event);
        } else if (type.endsWith("rejected")) {
            findings.checkRule(
                    Promise.DURABILITY,
                    order == null || !event.hasText("reason", "unknown_order"),
                    "an accepted order is known until it ends",
                    event);
        } else {
            findings.checkRule(Promise.EVENT_ORDER, order != null, "the order is accepted and has not ended", event);
            if (order != null) {
                switch (type) {
                    case "replaced" -> replaceOrder(order, event, request);
                    case "filled" -> fillOrder(order, event);
                    default -> cancelOrder(order, event, request);
                }
                findings.checkRule(
                        Promise.MATCHING,
                        event.hasText("contract", order.acceptance.getText("contract"))
                                && event.hasText("side", order.acceptance.getText("side"))
                                && event.hasText("effect", order.isOpening ? "open" : "close"),
                        "contract, side and effect are those of the order",
                        event);
                if (order.openLots == 0) {
                    account.liveOrders.remove(orderId);
                }
            }
        }
    }

    void checkSequence(CsvRow event) {
        AccountState account = getAccount(event);
        long sequence = event.getLong("sequence");
        findings.checkRule(
                Promise.EVENT_ORDER,
                sequence == account.lastSequence + 1,
                "sequence counts from 1 without a gap",
                event);
        account.lastSequence = sequence;
    }

    /** Ends the history. The live orders keep their reservations for ever. */
    void finishOrders() {
        streamLiveOrders().forEach(order -> {
            findings.checkRule(
                    Promise.DURABILITY,
                    order.limitPrice.isPresent() && !order.acceptance.hasText("time_in_force", "ioc"),
                    "an accepted ioc order is filled or cancelled",
                    order.acceptance);
            order.openLots = 0;
            releaseCredit(order, Long.MAX_VALUE);
        });
    }

    /** Returns whether the account has ever held both long and short lots. */
    private boolean hasHeldBothSides(Account account) {
        return longAccounts.contains(account) && shortAccounts.contains(account);
    }

    private void recordSide(Position position) {
        (position.isLong() ? longAccounts : shortAccounts).add(position.account());
    }

    private AccountState getAccount(CsvRow event) {
        return accounts.computeIfAbsent(event.getText("account"), name -> new AccountState());
    }

    private void acceptOrder(AccountState account, CsvRow event, CsvRow request) {
        long orderId = event.getLong("order_id");
        long sentUs = request.getLong("time_us");
        boolean isIdValid = account.acceptedIds.addId(orderId, sentUs);
        if (!isIdValid
                && account.liveOrders.isEmpty()
                && changes.mayHaveSettled(account.lastAcceptedSentUs, event.getLong("time_us"))) {
            account.acceptedIds = new AcceptedIds();
            isIdValid = account.acceptedIds.addId(orderId, sentUs);
        }
        account.lastAcceptedSentUs = sentUs;
        findings.checkRule(
                Promise.EXACTLY_ONCE,
                isIdValid,
                "accepted order ids increase in the order sent, or start again after a settlement",
                event);

        boolean isAsRequested = event.hasText("contract", request.getText("contract"))
                && event.hasText("side", request.getText("side"))
                && (request.hasText("effect", "auto") || event.hasText("effect", request.getText("effect")));
        findings.checkRule(Promise.MATCHING, isAsRequested, "contract, side and effect are as requested", event);
        findings.checkRule(
                Promise.MATCHING,
                event.hasText("time_in_force", "ioc")
                        == (request.hasText("time_in_force", "ioc") || request.hasText("price", "")),
                "time_in_force is as requested, and ioc for a market order",
                event);

        var order = new AcceptedOrder(event, exchange);
        order.isAutomaticEffect = request.hasText("effect", "auto");
        account.liveOrders.put(orderId, order);
        confirmVersion(order, event, request);
        if (order.isOpening) {
            findings.checkRule(
                    Promise.MARGIN_FORMULA,
                    OpeningFreeze.fromEvent(event, order.position.contract())
                            .allowsAmount(event.getCents("amount"), Math.max(1, order.openLots)),
                    "an opening order freezes quantity * (lot_margin + the secured loss)",
                    event);
            order.lotFreeze = order.maxLotFreeze;
            credit.startReservations(order);
        } else {
            findings.checkRule(
                    Promise.MARGIN_FORMULA,
                    event.getCents("amount") == 0
                            || (event.getCents("amount") > 0
                                    && (order.limitPrice.isPresent() || hasHeldBothSides(order.position.account()))),
                    "a close freezes only a loss at its limit price, or the increase that a hedge allows",
                    event);
        }
    }

    private void replaceOrder(AcceptedOrder order, CsvRow event, CsvRow request) {
        boolean isConversion = !order.isOpening && event.hasText("effect", "open");
        if (isConversion) {
            findings.checkRule(
                    Promise.MATCHING, order.isAutomaticEffect, "only an auto close becomes an opening order", event);
            setOpenLots(order, 0, event);
            order.position = AcceptedOrder.getPosition(event, exchange);
            order.isOpening = true;
        }
        confirmVersion(order, event, request);
        if (isConversion) {
            credit.startReservations(order);
        }
        // The amount also covers the replaces that are still in flight.
        findings.checkRule(
                Promise.MARGIN_FORMULA,
                event.getCents("amount") >= order.getFrozenCents(),
                "a replaced order's freeze covers its open lots",
                event);
        releaseCredit(order, order.versionSentUs);
    }

    private void confirmVersion(AcceptedOrder order, CsvRow event, CsvRow request) {
        long quantity = event.getLong("quantity");
        order.limitPrice = event.findDecimal("price");
        order.versionSentUs = request.getLong("time_us");
        order.versionConfirmedUs = event.getLong("time_us");
        findings.checkRule(
                Promise.MATCHING,
                quantity == request.getLong("quantity")
                        && quantity > order.filledLots
                        && order.limitPrice.equals(request.findDecimal("price")),
                "quantity and price are as requested, and leave open lots",
                event);
        if (order.isOpening) {
            Contract contract = order.position.contract();
            BigDecimal freezePrice = event.getDecimal("freeze_price");
            findings.checkRule(
                    Promise.MARGIN_FORMULA,
                    freezePrice
                                    .abs()
                                    .compareTo(order.limitPrice
                                            .orElseGet(() -> changes.getMinMarketOrderPrice(contract))
                                            .abs())
                            >= 0,
                    "freeze_price is at least the limit price, or the daily limit for a market order",
                    event);
            order.lotFreeze = OpeningFreeze.fromEvent(event, contract).minCents();
        }
        setOpenLots(order, Math.max(0, quantity - order.filledLots), event);
        order.maxLotFreeze = event.getCents("amount") / Math.max(1, order.openLots);
    }

    private void fillOrder(AcceptedOrder order, CsvRow event) {
        long lots = event.getLong("quantity");
        BigDecimal price = event.getDecimal("price");
        findings.checkRule(
                Promise.EXACTLY_ONCE, lots > 0 && lots <= order.openLots, "fills do not exceed the order", event);
        Optional<Integer> limitComparison = order.limitPrice.map(price::compareTo);
        findings.checkRule(
                Promise.MATCHING,
                limitComparison.orElse(0) * (order.isBuy() ? 1 : -1) <= 0,
                "a fill is within the limit price",
                event);
        long collected = order.isOpening
                ? Math.multiplyExact(lots, order.position.contract().computeLotMargin(price))
                : 0;
        findings.checkRule(
                Promise.MARGIN_FORMULA,
                event.getCents("amount") == collected,
                "an opening fill collects lots * lot_margin, and a closing fill nothing",
                event);

        heldLots.merge(order.position, order.isOpening ? lots : -lots, Long::sum);
        recordSide(order.position);
        order.filledLots += lots;
        setOpenLots(order, Math.max(0, order.openLots - lots), event);
        trades.addFill(new Fill(
                event.getLong("trade_id"),
                order.position,
                order.isOpening,
                lots,
                price,
                limitComparison.equals(Optional.of(0)),
                order.versionSentUs,
                order.versionConfirmedUs,
                event.getLong("time_us"),
                credit.updateReservations(order)));
    }

    /** A fence cancels an order long before its client can hear of it, so only a requested cancel has a known start. */
    private void cancelOrder(AcceptedOrder order, CsvRow event, CsvRow request) {
        findings.checkRule(
                Promise.EXACTLY_ONCE,
                event.getLong("quantity") == order.openLots,
                "a cancel removes exactly the unfilled lots",
                event);
        setOpenLots(order, 0, event);
        boolean isRequested = request.hasText("type", "cancel") && event.hasText("reason", "cancel_requested");
        releaseCredit(order, isRequested ? request.getLong("time_us") : order.versionSentUs);
    }

    private void releaseCredit(AcceptedOrder order, long earliestReleaseUs) {
        credit.updateReservations(order).forEach(use -> use.recordEnd(earliestReleaseUs));
    }

    private void setOpenLots(AcceptedOrder order, long openLots, CsvRow event) {
        if (!order.isOpening) {
            long reservedLots = closingLots.merge(order.position, openLots - order.openLots, Long::sum);
            findings.checkRule(
                    Promise.CLOSE_WITHIN_POSITION,
                    reservedLots <= heldLots.getOrDefault(order.position, 0L),
                    "the position covers its live closing orders",
                    event);
        }
        order.openLots = openLots;
    }
}
