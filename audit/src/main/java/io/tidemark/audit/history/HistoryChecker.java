package io.tidemark.audit.history;

import static java.util.Objects.requireNonNull;

import io.tidemark.audit.ideal.IdealMarks;
import io.tidemark.audit.log.ClusterChecker;
import io.tidemark.audit.promise.AccountEventChecker;
import io.tidemark.audit.promise.Activity;
import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.TrackedOrder;
import io.tidemark.audit.promise.TransferKey;
import io.tidemark.audit.promise.Violation;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Handover;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Checks a client history row by row, without the logs. {@link #accept} throws a {@link Violation}. Not thread-safe. */
public final class HistoryChecker implements Consumer<HistoryRow> {
    /** A fill that its gateway logs later than this after the other side's delivery may follow the end of a replay. */
    private static final long MAX_FILL_DELAY_US = TimeUnit.SECONDS.toMicros(1);

    private static final Set<HistoryType> ACKNOWLEDGEMENTS =
            EnumSet.of(HistoryType.ACCEPTED, HistoryType.REPLACED, HistoryType.DEPOSITED, HistoryType.WITHDRAWN);

    private final ReferenceData referenceData;
    private final Map<String, AccountHistory> accounts = new ConcurrentHashMap<>();
    private final Map<String, UnansweredRequests<HistoryRow>> transfersByMember = new HashMap<>();
    private final Map<TransferKey, Long> transferredCents = new LinkedHashMap<>();
    private final Long2ObjectHashMap<HistoryRow> oneSidedTrades = new Long2ObjectHashMap<>();
    private final LongHashSet completeTradeIds = new LongHashSet();
    private final LongAdder eventCount = new LongAdder();
    private final LongAdder unansweredCount = new LongAdder();
    private final ClientPresence presence = new ClientPresence();
    private final List<RejectedTransfer> rejectedTransfers = new ArrayList<>();
    private long markCount;

    private record RejectedTransfer(HistoryRow request, long rejectionTimeUs) {}

    private static final class AccountHistory {
        final UnansweredRequests<HistoryRow> requests = new UnansweredRequests<>(Function.identity());

        /** By the range of their sequence numbers, of which a move from a lost gateway starts a new one. */
        final Map<Integer, AccountEventChecker> eventsByRange = new TreeMap<>();

        boolean hasSentRequest;

        /** The first new order, while it is unanswered. */
        @Nullable
        HistoryRow unansweredFirstOrder;

        /** The first event that cannot precede the response to that order. */
        @Nullable
        HistoryRow prematureEvent;
    }

    public HistoryChecker(ReferenceData referenceData) {
        this.referenceData = referenceData;
    }

    @Override
    public void accept(HistoryRow row) {
        addRow(row);
        if (row.type() == HistoryType.FILLED) {
            addTradeSide(row);
        }
    }

    /** Like {@link #accept} for each row, on several threads. */
    public void addBatch(HistoryBatch batch) {
        batch.forEachByAccount((row, index) -> addRow(row));
        batch.getFills().forEach(this::addTradeSide);
    }

    public long getUnansweredCount() {
        return unansweredCount.sum();
    }

    public Activity getActivity() {
        return new Activity(eventCount.sum(), transferredCents.size(), markCount);
    }

    /** Checks that the logs contain every event and every transfer that the clients were told of. */
    public void checkAgainstLogs(ClusterChecker logs) {
        new TreeMap<>(accounts).forEach((name, account) -> {
            List<AccountEventChecker> logged = logs.listEventStreams(name);
            for (AccountEventChecker events : account.eventsByRange.values()) {
                events.checkAgainstLogs(logged);
                checkStart(account);
                // A client drops the last events of a lost gateway.
                if (logged.stream()
                        .allMatch(stream -> Handover.toRange(stream.getFirstSequence())
                                <= Handover.toRange(events.getFirstSequence()))) {
                    logged.forEach(stream -> checkEnd(name, account, stream.findLoggedFill(events.getNextSequence())));
                }
            }
        });
        transferredCents.forEach((transfer, cents) -> {
            if (!logs.mayHaveApplied(transfer, cents)) {
                throw new Violation(
                        AuditedPromise.DURABILITY,
                        transfer + " was acknowledged, but the ledger's log does not change the cash by "
                                + Money.format(cents));
            }
        });
        new TreeMap<>(transfersByMember)
                .values().stream()
                        .flatMap(UnansweredRequests::listRequests)
                        .forEach(request -> checkUnacknowledgedTransfer(
                                request, presence::wasConnectedAt, "the history has no answer to its request", logs));
        for (RejectedTransfer rejected : rejectedTransfers) {
            checkUnacknowledgedTransfer(
                    rejected.request(),
                    timeUs -> timeUs >= rejected.request().timeUs() && timeUs <= rejected.rejectionTimeUs(),
                    "its request was rejected",
                    logs);
        }
    }

    /**
     * Transfers have no sequence numbers, so only the logs reveal a missing acknowledgement. A client that has timed out gets none, and
     * another client may repeat a rejected transfer, so it is due only at the times that {@code isDueAt} selects.
     */
    private void checkUnacknowledgedTransfer(
            HistoryRow request, LongPredicate isDueAt, String problem, ClusterChecker logs) {
        TransferKey transfer = new TransferKey(request.member(), request.orderId());
        long cents = request.type() == HistoryType.DEPOSIT ? request.amount() : -request.amount();
        if (!transferredCents.containsKey(transfer)
                && logs.findAcknowledgementUs(transfer, cents).stream().anyMatch(isDueAt)) {
            throw new Violation(
                    AuditedPromise.EXACTLY_ONCE,
                    "%s changed the cash by %s, but %s".formatted(transfer, Money.format(cents), problem));
        }
    }

    private void addRow(HistoryRow row) {
        presence.addRow(row);
        if (row.type().isOrderType()) {
            addOrderRow(row);
        } else if (row.type() == HistoryType.MARK) {
            markCount += IdealMarks.isValidMark(referenceData, row) ? 1 : 0;
        } else {
            addTransferRow(row);
        }
    }

    private void addTransferRow(HistoryRow row) {
        HistoryRow request = matchRequest(
                transfersByMember.computeIfAbsent(
                        row.member(), member -> new UnansweredRequests<>(Function.identity())),
                row);
        if (request != null && row.reason() != Reason.NONE) {
            rejectedTransfers.add(new RejectedTransfer(request, row.timeUs()));
        }
        if (row.type() == HistoryType.DEPOSITED || row.type() == HistoryType.WITHDRAWN) {
            long cents = row.type() == HistoryType.DEPOSITED ? row.amount() : -row.amount();
            TransferKey transfer = new TransferKey(row.member(), row.orderId());
            Long previousCents = transferredCents.put(transfer, cents);
            if (previousCents != null && previousCents != cents) {
                throw new Violation(
                        AuditedPromise.EXACTLY_ONCE, transfer + " was acknowledged with two different amounts");
            }
        }
    }

    private void addOrderRow(HistoryRow row) {
        // computeIfAbsent can take a lock even if the key is present.
        AccountHistory account = accounts.get(row.account());
        if (account == null) {
            account = accounts.computeIfAbsent(row.account(), name -> new AccountHistory());
        }
        HistoryRow request = matchRequest(account.requests, row);
        trackFirstOrder(account, row, request);
        // The client library refuses some requests itself, such as those of an unknown account, without a sequence
        // number.
        if (row.type().isSent() || (row.sequence() == HistoryRow.ABSENT && row.reason() != Reason.NONE)) {
            return;
        }
        long sequence = Math.max(1, row.sequence());
        AccountEventChecker events = account.eventsByRange.get(Handover.toRange(sequence));
        if (events == null) {
            events = new AccountEventChecker(row.account(), sequence, sequence == 1);
            events.ignoreTradingDays();
            account.eventsByRange.put(Handover.toRange(sequence), events);
        }
        TrackedOrder order = events.addEvent(AuditedEvent.fromRow(
                row, ReferenceData.NOT_FOUND, AuditedEvent.getContractId(referenceData, row.contract())));
        if (order != null && request != null && request.type() == HistoryType.NEW && request.effect() == Effect.CLOSE) {
            order.forbidConversion();
        }
        eventCount.increment();
    }

    private static void trackFirstOrder(AccountHistory account, HistoryRow row, @Nullable HistoryRow answeredRequest) {
        HistoryRow order = account.unansweredFirstOrder;
        if (row.type().isSent()) {
            account.unansweredFirstOrder = !account.hasSentRequest && row.type() == HistoryType.NEW ? row : order;
            account.hasSentRequest = true;
        } else if (order != null && order.equals(answeredRequest)) {
            account.unansweredFirstOrder = null;
        } else if (order != null
                && account.prematureEvent == null
                && (row.type() == HistoryType.ACCEPTED ? answeredRequest != null : row.orderId() == order.orderId())) {
            account.prematureEvent = row;
        }
    }

    /** A history may start at any sequence number, so a missing first event leaves no gap. */
    private static void checkStart(AccountHistory account) {
        if (account.unansweredFirstOrder != null && account.prematureEvent != null) {
            throw new Violation(
                    AuditedPromise.EVENT_ORDER,
                    "account %s received event %d, but not the earlier answer to its order %d"
                            .formatted(
                                    account.prematureEvent.account(),
                                    account.prematureEvent.sequence(),
                                    account.unansweredFirstOrder.orderId()));
        }
    }

    /** A missing last event leaves no gap either. But a replay that completes has both sides of its own trades. */
    private void checkEnd(String name, AccountHistory account, AccountEventChecker.@Nullable LoggedFill nextFill) {
        HistoryRow otherSide = nextFill == null ? null : oneSidedTrades.get(nextFill.tradeId());
        if (nextFill == null || otherSide == null || getUnansweredCount() > 0) {
            return;
        }
        boolean isOwnTrade = account.hasSentRequest && requireNonNull(accounts.get(otherSide.account())).hasSentRequest;
        if (isOwnTrade && nextFill.timeUs() <= otherSide.timeUs() + MAX_FILL_DELAY_US) {
            throw new Violation(
                    AuditedPromise.EXACTLY_ONCE,
                    "account %s received its side of trade %d, but account %s did not"
                            .formatted(otherSide.account(), nextFill.tradeId(), name));
        }
    }

    private void addTradeSide(HistoryRow fill) {
        // The check of the logs covers the reversals, which repeat the id of a trade.
        if (fill.reason() != Reason.TRADE_BUSTED && !tryAddTradeSide(fill)) {
            throw new Violation(
                    AuditedPromise.EXACTLY_ONCE,
                    "event %d of account %s (filled, order %d) repeats or contradicts an earlier fill of trade %d"
                            .formatted(fill.sequence(), fill.account(), fill.orderId(), fill.tradeId()));
        }
    }

    /** Returns the request that {@code row} answers. A response without a scheduled time may be another client's. */
    private @Nullable HistoryRow matchRequest(UnansweredRequests<HistoryRow> requests, HistoryRow row) {
        HistoryRow answeredRequest = requests.removeAnswered(row);
        if (row.type().isSent()) {
            requests.add(row);
            unansweredCount.increment();
        } else if (answeredRequest != null) {
            unansweredCount.decrement();
        } else if (row.scheduledUs() != HistoryRow.ABSENT && ACKNOWLEDGEMENTS.contains(row.type())) {
            String subject = row.type().isOrderType()
                    ? "event %d of account %s (%s, order %d)"
                            .formatted(row.sequence(), row.account(), Codes.getCode(row.type()), row.orderId())
                    : "the acknowledgement of " + new TransferKey(row.member(), row.orderId());
            throw new Violation(AuditedPromise.EXACTLY_ONCE, subject + " answers no unanswered request with its terms");
        }
        return answeredRequest;
    }

    private boolean tryAddTradeSide(HistoryRow fill) {
        HistoryRow other = oneSidedTrades.remove(fill.tradeId());
        if (other == null) {
            oneSidedTrades.put(fill.tradeId(), fill);
            return !completeTradeIds.contains(fill.tradeId());
        }
        completeTradeIds.add(fill.tradeId());
        return other.side() != fill.side()
                && other.contract().equals(fill.contract())
                && other.quantity() == fill.quantity()
                && other.price() == fill.price();
    }
}
