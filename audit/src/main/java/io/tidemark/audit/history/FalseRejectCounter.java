package io.tidemark.audit.history;

import io.tidemark.audit.ideal.IdealExchange;
import io.tidemark.audit.ideal.IdealMarks;
import io.tidemark.audit.ideal.IdealOrder;
import io.tidemark.audit.ideal.RejectReview;
import io.tidemark.audit.promise.Tasks;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts false rejects from the exchange files and a client history alone, whatever reason the cluster gave.
 *
 * <p>It replays the history on an {@link IdealExchange}, where each request that succeeded takes effect at the moment it
 * was sent. Margin that the cluster released late is therefore available here. A sent row can be applied only once its
 * answer is known, so rows wait in a queue until every request before them is answered.
 *
 * <p>The history must be in time order, start with the cluster and include all of its clients. Not thread-safe.
 */
public final class FalseRejectCounter implements Consumer<HistoryRow> {
    @SuppressWarnings("UnnecessaryLambda") // It is used as a value.
    private static final Runnable NO_EFFECT = () -> {};

    private static final int MAX_PENDING_BATCH_COUNT = 4;
    private static final int PREFETCH_COUNT = 128;

    private final ReferenceData referenceData;
    private final IdealMarks marks;
    private final IdealExchange ideal;
    private final Queue<Step> steps = new ArrayDeque<>();
    private final AccountOrders[] accounts;
    private final MemberCounters[] members;
    private volatile boolean isHistoryPartial;

    /** The stage behind {@link #addBatch}, which takes the batches in turn. Only it uses the ideal exchange. */
    private CompletableFuture<Void> applicationTask = CompletableFuture.completedFuture(null);

    private final Queue<CompletableFuture<Void>> pendingTasks = new ArrayDeque<>();

    /** Keeps the loads of {@link #applySteps} from being optimized away. */
    long prefetchSum;

    private @Nullable HistoryRow firstUnusableDepositReject;
    private @Nullable HistoryRow firstUnavailableDepositReject;

    /** A row, and its effect on the ideal exchange, which is null until a sent row is answered. */
    private static final class Step {
        final HistoryRow row;

        /** A copy, which saves a cache miss when the step is applied. */
        final long timeUs;

        @Nullable
        Runnable effect;

        Step(HistoryRow row) {
            this.row = row;
            timeUs = row.timeUs();
        }
    }

    /** The effect of an {@code accepted}, {@code replaced} or {@code cancelled} row. It copies the fields to save a cache miss. */
    private final class OrderChange implements Runnable {
        final IdealOrder order;
        final boolean isCancel;
        final long orderId;
        final long quantity;
        final long amount;
        final long price;
        final long freezePrice;

        OrderChange(IdealOrder order, HistoryRow row) {
            this.order = order;
            isCancel = row.type() == HistoryType.CANCELLED;
            orderId = row.orderId();
            quantity = row.quantity();
            amount = row.amount();
            price = row.price();
            freezePrice = row.freezePrice();
        }

        @Override
        public void run() {
            if (isCancel) {
                ideal.removeLots(order, quantity);
                marks.reduceOrder(order);
            } else {
                applyVersion();
                marks.addVersion(order, price);
            }
        }

        void applyVersion() {
            ideal.applyVersion(order, orderId, quantity, amount, price, freezePrice);
        }
    }

    /** An accepted order as of the latest received row. The ideal exchange lags behind it. */
    private static final class ReceivedOrder {
        IdealOrder order;
        boolean isAutomaticEffect;

        /** The step of an ioc order's request, which waits until it is known how many lots were cancelled. */
        final @Nullable Step iocStep;

        final HistoryRow acceptance;
        long quantity;
        long filledLots;

        ReceivedOrder(IdealOrder order, @Nullable Step iocStep, HistoryRow acceptance) {
            this.order = order;
            this.iocStep = iocStep;
            this.acceptance = acceptance;
            quantity = acceptance.quantity();
        }
    }

    private static final class AccountOrders {
        final UnansweredRequests<Step> requests = new UnansweredRequests<>(step -> step.row);
        final Long2ObjectHashMap<ReceivedOrder> liveOrders = new Long2ObjectHashMap<>();
        long lastSequence;
        long orderCount;

        /** Of orders that an engine cancelled with {@code credit_unavailable}. */
        long falseCancelCount;
    }

    private static final class MemberCounters {
        final UnansweredRequests<Step> transfers = new UnansweredRequests<>(step -> step.row);
        final LongHashSet appliedTransferIds = new LongHashSet();
        long falseRejectCount;
        long contendedRejectCount;
    }

    public FalseRejectCounter(Exchange exchange) {
        this(exchange, /* maxCopyBytes= */ Runtime.getRuntime().maxMemory() / 8);
    }

    /** {@code maxCopyBytes} limits the memory of the {@code DeferredReserves}, and has no effect on the report. */
    public FalseRejectCounter(Exchange exchange, long maxCopyBytes) {
        referenceData = exchange.referenceData();
        ideal = new IdealExchange(exchange, maxCopyBytes);
        marks = new IdealMarks(exchange, ideal);
        accounts = Stream.generate(AccountOrders::new)
                .limit(referenceData.getAccountCount())
                .toArray(AccountOrders[]::new);
        members = Stream.generate(MemberCounters::new)
                .limit(referenceData.getMemberCount())
                .toArray(MemberCounters[]::new);
    }

    @Override
    public void accept(HistoryRow row) {
        if (!isHistoryPartial) {
            steps.add(createStep(row));
            removeResolvedSteps().forEach(this::applyStep);
        }
    }

    /** Like {@link #accept} for each row. Answers are matched with their requests on several threads. Use only one of the two. */
    public void addBatch(HistoryBatch batch) {
        if (!isHistoryPartial) {
            Step[] batchSteps = new Step[batch.getRowCount()];
            batch.forEachByAccount((row, index) -> batchSteps[index] = createStep(row));
            Collections.addAll(steps, batchSteps);
            List<Step> resolvedSteps = removeResolvedSteps();
            applicationTask = applicationTask.thenRunAsync(() -> applySteps(resolvedSteps));
            pendingTasks.add(applicationTask);
            if (pendingTasks.size() > MAX_PENDING_BATCH_COUNT) {
                Tasks.awaitResult(pendingTasks.remove());
            }
        }
    }

    /** Waits until the rows of {@link #addBatch} are applied as far as possible, and throws if that failed. */
    public void awaitBatches() {
        Tasks.awaitResult(applicationTask);
    }

    /**
     * Ends the history. Returns nothing if it turned out to be partial: it skips events of an account, or has accounts
     * or orders that neither the exchange files nor its sent rows explain.
     */
    public Optional<FalseRejectReport> createReport() {
        awaitBatches();
        if (isHistoryPartial) {
            return Optional.empty();
        }
        while (!steps.isEmpty()) {
            applyStep(steps.remove());
        }
        long[] orderCounts = new long[members.length];
        long[] falseCancelCounts = new long[members.length];
        for (int account = 0; account < accounts.length; account++) {
            orderCounts[referenceData.getAccountMember(account)] += accounts[account].orderCount;
            falseCancelCounts[referenceData.getAccountMember(account)] += accounts[account].falseCancelCount;
        }
        Map<String, RejectCounts> countsByMember = new LinkedHashMap<>();
        for (int member = 0; member < members.length; member++) {
            MemberCounters counters = members[member];
            countsByMember.put(
                    referenceData.getMember(member).name(),
                    new RejectCounts(
                            orderCounts[member],
                            counters.falseRejectCount + falseCancelCounts[member],
                            counters.contendedRejectCount));
        }
        return Optional.of(new FalseRejectReport(
                countsByMember,
                Optional.ofNullable(firstUnusableDepositReject),
                Optional.ofNullable(firstUnavailableDepositReject)));
    }

    public long getReserveComputationCount() {
        return ideal.getReserveComputationCount();
    }

    /** Changes only the state of the row's account, or for a transfer that of its member. */
    private Step createStep(HistoryRow row) {
        Step step = new Step(row);
        if (row.type().isOrderType()) {
            step.effect = addOrderStep(step);
        } else {
            step.effect = row.type() == HistoryType.MARK ? createMarkEffect(row) : addTransferStep(step);
        }
        return step;
    }

    private List<Step> removeResolvedSteps() {
        List<Step> resolvedSteps = new ArrayList<>();
        while (!isHistoryPartial && !steps.isEmpty() && steps.element().effect != null) {
            Step step = steps.remove();
            if (step.effect != NO_EFFECT) {
                resolvedSteps.add(step);
            }
        }
        return resolvedSteps;
    }

    private Runnable markHistoryPartial() {
        isHistoryPartial = true;
        return NO_EFFECT;
    }

    /** Other threads wrote the steps, so each level of references is loaded in a loop of its own, where cache misses overlap. */
    private void applySteps(List<Step> resolvedSteps) {
        IdealOrder[] orders = new IdealOrder[PREFETCH_COUNT];
        for (int start = 0; start < resolvedSteps.size(); start += PREFETCH_COUNT) {
            List<Step> window = resolvedSteps.subList(start, Math.min(resolvedSteps.size(), start + PREFETCH_COUNT));
            int orderCount = 0;
            long sum = 0;
            for (int index = 0; index < window.size(); index++) {
                if (window.get(index).effect instanceof OrderChange change) {
                    orders[orderCount++] = change.order;
                    sum += change.freezePrice;
                }
            }
            for (int index = 0; index < orderCount; index++) {
                sum += orders[index].account + (orders[index].closedPosition == null ? 0 : 1);
            }
            for (int index = 0; index < orderCount; index++) {
                sum += ideal.getOwnLots(orders[index]).get();
            }
            prefetchSum += sum;
            window.forEach(this::applyStep);
        }
    }

    private void applyStep(Step step) {
        marks.advanceTime(step.timeUs);
        ideal.setTime(step.timeUs);
        Objects.requireNonNullElse(step.effect, NO_EFFECT).run();
    }

    private Runnable createMarkEffect(HistoryRow row) {
        int contract = referenceData.findContract(row.contract());
        return IdealMarks.isValidMark(referenceData, row)
                ? () -> marks.addOperatorMark(contract, row.price())
                : NO_EFFECT;
    }

    /** A deposit counts from its acknowledgement, and a withdrawal from its request. */
    private @Nullable Runnable addTransferStep(Step step) {
        HistoryRow row = step.row;
        int member = referenceData.findMember(row.member());
        if (member == ReferenceData.NOT_FOUND || row.type() == HistoryType.DEPOSIT) {
            return NO_EFFECT;
        }
        MemberCounters counters = members[member];
        if (row.type() == HistoryType.WITHDRAW) {
            counters.transfers.add(step);
            return null;
        }
        boolean movesMoney = row.reason() == Reason.NONE && counters.appliedTransferIds.add(row.orderId());
        long cents = row.type() == HistoryType.DEPOSITED ? row.amount() : -row.amount();
        Runnable effect = movesMoney ? () -> ideal.addCash(member, cents) : NO_EFFECT;
        return backdateEffect(counters.transfers.removeAnswered(row), effect);
    }

    private @Nullable Runnable addOrderStep(Step step) {
        HistoryRow row = step.row;
        int account = referenceData.findAccount(row.account());
        boolean hasSequence = row.sequence() != HistoryRow.ABSENT;
        if (account == ReferenceData.NOT_FOUND) {
            return hasSequence ? markHistoryPartial() : NO_EFFECT;
        }
        AccountOrders orders = accounts[account];
        if (row.type().isSent()) {
            orders.orderCount += row.type() == HistoryType.NEW ? 1 : 0;
            orders.requests.add(step);
            return null;
        }
        if (hasSequence && row.sequence() != ++orders.lastSequence) {
            return markHistoryPartial();
        }
        Step request = orders.requests.removeAnswered(row);
        if (request != null) {
            request.effect = NO_EFFECT;
        }
        ReceivedOrder received = orders.liveOrders.get(row.orderId());
        if (row.type() == HistoryType.ACCEPTED || row.type() == HistoryType.REJECTED) {
            return request == null ? markHistoryPartial() : resolveNewOrder(account, request, row);
        }
        return received == null ? NO_EFFECT : resolveOrderChange(received, request, row);
    }

    private Runnable resolveNewOrder(int account, Step request, HistoryRow response) {
        AccountOrders orders = accounts[account];
        int contract = referenceData.findContract(request.row.contract());
        boolean closing = (response.effect() == Effect.NULL_VAL ? request.row : response).effect() == Effect.CLOSE;
        IdealOrder order = new IdealOrder(account, contract, request.row.side() == Side.BUY, !closing);
        if (response.type() == HistoryType.REJECTED) {
            return reviewRejection(order, /* isConvertible= */ false, request, response);
        } else if (contract == ReferenceData.NOT_FOUND) {
            // It was listed on the running cluster.
            return markHistoryPartial();
        }

        boolean isIoc = request.row.timeInForce() == TimeInForce.IOC || request.row.price() == HistoryRow.ABSENT;

        var received = new ReceivedOrder(order, isIoc ? request : null, response);
        received.isAutomaticEffect = request.row.effect() == Effect.AUTO;
        orders.liveOrders.put(response.orderId(), received);
        request.effect = isIoc ? null : new OrderChange(order, response);
        return NO_EFFECT;
    }

    private Runnable resolveOrderChange(ReceivedOrder received, @Nullable Step request, HistoryRow row) {
        IdealOrder order = received.order;
        switch (row.type()) {
            case REPLACED -> {
                received.quantity = row.quantity();
                return backdateEffect(
                        request,
                        order.opening || row.effect() != Effect.OPEN
                                ? new OrderChange(order, row)
                                : createConversionEffect(received, row));
            }
            case REPLACE_REJECTED -> {
                return request != null && request.row.quantity() > received.filledLots
                        ? reviewRejection(order, received.isAutomaticEffect, request, row)
                        : NO_EFFECT;
            }
            case FILLED -> {
                received.filledLots += row.quantity();
                if (received.filledLots == received.quantity) {
                    endOrder(received, row.orderId());
                }
                return createFillEffect(order, row.tradeId(), row.quantity(), row.price());
            }
            case CANCELLED -> {
                endOrder(received, row.orderId());
                accounts[order.account].falseCancelCount += row.reason() == Reason.CREDIT_UNAVAILABLE ? 1 : 0;
                return received.iocStep != null ? NO_EFFECT : backdateEffect(request, new OrderChange(order, row));
            }
            default -> {
                return NO_EFFECT;
            }
        }
    }

    private Runnable createFillEffect(IdealOrder order, long tradeId, long lots, long price) {
        return () -> {
            ideal.applyFill(order, lots, price);
            marks.addFill(order, tradeId, price, lots);
        };
    }

    private Runnable createConversionEffect(ReceivedOrder received, HistoryRow version) {
        IdealOrder close = received.order;
        received.order = close.toOpeningOrder(received.filledLots);
        Runnable versionEffect = new OrderChange(received.order, version);
        return () -> {
            ideal.removeLots(close, close.getOpenLots());
            marks.reduceOrder(close);
            versionEffect.run();
        };
    }

    /** On the ideal exchange an ioc order holds, beyond the instant of its arrival, only the lots that fill. */
    private void endOrder(ReceivedOrder received, long orderId) {
        accounts[received.order.account].liveOrders.remove(orderId);
        if (received.iocStep != null) {
            received.iocStep.effect = () -> {
                new OrderChange(received.order, received.acceptance).applyVersion();
                ideal.removeLots(received.order, received.quantity - received.filledLots);
            };
        }
    }

    private Runnable reviewRejection(IdealOrder order, boolean isConvertible, Step request, HistoryRow rejection) {
        if (!RejectReview.isReviewable(referenceData, order.contract, request.row, rejection)) {
            return NO_EFFECT;
        }
        RejectReview review = new RejectReview(ideal, order, isConvertible, request.row, rejection);
        request.effect = () -> review.start(referenceData);
        return () -> {
            switch (review.classifyReject()) {
                case FALSE -> getCounters(order.account).falseRejectCount++;
                case DEPOSIT_UNUSABLE -> {
                    getCounters(order.account).falseRejectCount++;
                    firstUnusableDepositReject = Objects.requireNonNullElse(firstUnusableDepositReject, rejection);
                }
                case DEPOSIT_UNAVAILABLE -> {
                    getCounters(order.account).falseRejectCount++;
                    firstUnavailableDepositReject =
                            Objects.requireNonNullElse(firstUnavailableDepositReject, rejection);
                }
                case CONTENDED -> getCounters(order.account).contendedRejectCount++;
                case JUSTIFIED -> {}
            }
        };
    }

    /** Moves {@code effect} to the request that caused it, if there is one, and returns what is left for the response. */
    private static Runnable backdateEffect(@Nullable Step request, Runnable effect) {
        if (request == null) {
            return effect;
        }
        request.effect = effect;
        return NO_EFFECT;
    }

    private MemberCounters getCounters(int account) {
        return members[referenceData.getAccountMember(account)];
    }
}
