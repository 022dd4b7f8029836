package io.tidemark.audit.promise;

import io.tidemark.protocol.Codes;
import io.tidemark.reference.model.Handover;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The events of one account. Checks that they are numbered without gaps and that every order goes through a possible
 * life cycle, and keeps a digest of each event so that two records of the stream can be compared.
 */
public final class AccountEventChecker {
    /** A fill, and the Unix time of the gateway's log entry that produced its event. */
    public record LoggedFill(long tradeId, long timeUs) {}

    private final String accountName;
    private final long firstSequence;
    private final boolean knowsAllOrders;
    private final IntArrayList digests = new IntArrayList();
    private final Long2ObjectHashMap<TrackedOrder> orders = new Long2ObjectHashMap<>();

    /** Triples of a sequence number, a trade id and a time. */
    private final LongArrayList loggedFills = new LongArrayList();

    // The absolute values of the accepted ids. A client's are positive, and those of FIX orders negative.
    private IdRanges clientOrderIds = new IdRanges();
    private final IdRanges fixOrderIds = new IdRanges();

    private boolean knowsSettlements = true;

    /** {@code knowsAllOrders} is false if orders from before {@code firstSequence} may be live and are not restored. */
    public AccountEventChecker(String accountName, long firstSequence, boolean knowsAllOrders) {
        this.accountName = accountName;
        this.firstSequence = firstSequence;
        this.knowsAllOrders = knowsAllOrders;
    }

    public long getFirstSequence() {
        return firstSequence;
    }

    public long getNextSequence() {
        return firstSequence + digests.size();
    }

    /** Adds an order that was accepted before the first sequence number. */
    public TrackedOrder restoreOrder(AuditedEvent acceptance, long filledLots) {
        TrackedOrder order = new TrackedOrder(acceptance);
        order.filledLots = filledLots;
        orders.put(acceptance.orderId(), order);
        return order;
    }

    /** Lets the id of any ended order of the client repeat. For a history, which shows no settlement, and is compared with the log. */
    public void ignoreTradingDays() {
        knowsSettlements = false;
    }

    /** Follows a settlement, after which the client's ids may start again. */
    public void forgetClientOrderIds() {
        clientOrderIds = new IdRanges();
    }

    public TrackedOrder getOrder(long orderId) {
        return Objects.requireNonNull(orders.get(orderId));
    }

    /** Checks the next event. Returns the order that it changed, or null for a rejection and for an unknown order. */
    public @Nullable TrackedOrder addEvent(AuditedEvent event) {
        return addEvent(event, event.contract());
    }

    /** {@code contractId} is the {@link AuditedEvent#getContractId} of the event's contract. */
    public @Nullable TrackedOrder addEvent(AuditedEvent event, int contractId) {
        if (event.sequence() != getNextSequence()) {
            throw createViolation(
                    AuditedPromise.EVENT_ORDER, event, "arrived where sequence " + getNextSequence() + " was expected");
        }
        digests.addInt(event.computeDigest(contractId));
        return switch (event.type()) {
            case ACCEPTED -> acceptOrder(event);
            case REPLACED, FILLED, CANCELLED -> changeOrder(event);
            default -> null;
        };
    }

    public void recordFillTime(AuditedEvent fill, long timeUs) {
        loggedFills.addLong(fill.sequence());
        loggedFills.addLong(fill.tradeId());
        loggedFills.addLong(timeUs);
    }

    /** Returns what {@link #recordFillTime} was given for the event {@code sequence}, or null. */
    public @Nullable LoggedFill findLoggedFill(long sequence) {
        for (int index = 0; index < loggedFills.size(); index += 3) {
            if (loggedFills.getLong(index) == sequence) {
                return new LoggedFill(loggedFills.getLong(index + 1), loggedFills.getLong(index + 2));
            }
        }
        return null;
    }

    /** Checks that this stream, which a client received, is part of those that the logs of the account's gateways produce. */
    public void checkAgainstLogs(List<AccountEventChecker> loggedStreams) {
        long endSequence = loggedStreams.stream()
                .filter(logged -> Handover.toRange(logged.firstSequence) == Handover.toRange(firstSequence))
                .mapToLong(AccountEventChecker::getNextSequence)
                .max()
                // The logs start behind a move from a lost gateway, or lack one.
                .orElse(
                        loggedStreams.stream().anyMatch(logged -> logged.firstSequence > firstSequence)
                                ? Long.MAX_VALUE
                                : 1);
        if (getNextSequence() > endSequence) {
            throw new Violation(
                    AuditedPromise.DURABILITY,
                    "account %s received event %d, but its gateway's log ends at event %d"
                            .formatted(accountName, getNextSequence() - 1, endSequence - 1));
        }
        loggedStreams.forEach(this::checkDigests);
    }

    private void checkDigests(AccountEventChecker logged) {
        long endSequence = Math.min(getNextSequence(), logged.getNextSequence());
        for (long sequence = Math.max(firstSequence, logged.firstSequence); sequence < endSequence; sequence++) {
            if (getDigest(sequence) != logged.getDigest(sequence)) {
                throw new Violation(
                        AuditedPromise.DURABILITY,
                        "account %s received an event %d that differs from the one in its gateway's log"
                                .formatted(accountName, sequence));
            }
        }
    }

    /** Returns a violation whose evidence names {@code event} and continues with {@code problem}. */
    public Violation createViolation(AuditedPromise promise, AuditedEvent event, String problem) {
        return new Violation(
                promise,
                "event %d of account %s (%s, order %d) %s"
                        .formatted(
                                event.sequence(), accountName, Codes.getCode(event.type()), event.orderId(), problem));
    }

    private TrackedOrder acceptOrder(AuditedEvent event) {
        IdRanges ids = event.orderId() < 0 ? fixOrderIds : clientOrderIds;
        if (event.orderId() == 0
                || orders.containsKey(event.orderId())
                || (!ids.addId(Math.abs(event.orderId())) && (knowsSettlements || event.orderId() < 0))) {
            throw createViolation(AuditedPromise.EXACTLY_ONCE, event, "reuses an id");
        }

        return restoreOrder(event, 0);
    }

    private @Nullable TrackedOrder changeOrder(AuditedEvent event) {
        TrackedOrder order = orders.get(event.orderId());
        if (order == null && !knowsAllOrders) {
            return null;
        }
        if (order == null || !order.hasTermsOf(event)) {
            throw createViolation(AuditedPromise.EVENT_ORDER, event, "matches no live order");
        }
        boolean isQuantityPossible = switch (event.type()) {
            case REPLACED -> event.quantity() > order.filledLots;
            case FILLED -> event.quantity() > 0 && event.quantity() <= order.getOpenLots();
            default -> event.quantity() == order.getOpenLots();
        };
        if (!isQuantityPossible) {
            throw createViolation(
                    AuditedPromise.EXACTLY_ONCE,
                    event,
                    "has quantity %d, but %d of the order's %d lots are filled"
                            .formatted(event.quantity(), order.filledLots, order.quantity));
        }
        order.isConverted = order.effect != event.effect();
        order.effect = event.effect();
        switch (event.type()) {
            case REPLACED -> order.quantity = event.quantity();
            case FILLED -> order.filledLots += event.quantity();
            default -> order.isCancelled = true;
        }
        if (order.getOpenLots() == 0) {
            orders.remove(event.orderId());
        }
        return order;
    }

    private int getDigest(long sequence) {
        return digests.getInt((int) (sequence - firstSequence));
    }
}
