package io.tidemark.engine.limits;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.engine.book.BookOrderPool;
import io.tidemark.engine.book.BookOrderTable;
import io.tidemark.escrow.holder.DemandReporter;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.holder.LimitDemand;
import io.tidemark.escrow.holder.Slice;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.lots.OrderLots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What orders hold of the engine's slices of the position limits, and their claims for more. An order takes the member's
 * limit before the group's, so no two wait for each other. The id of a claim is negative.
 */
public final class EngineLots {
    public static final int MEMBER_LIMIT = 0;
    static final int GROUP_LIMIT = 1;

    private final ExchangeSettings settings;
    private final BookOrderPool pool;
    private final DeferredOrders deferredOrders;
    private final Holder holder;
    private final DemandReporter reporter;
    private final Int2ObjectHashMap<LotWait> waitsBySlot = new Int2ObjectHashMap<>();
    private final Map<Long, LotWait> waitsByClaimId = new TreeMap<>();
    private long lastClaimId;
    private long nowNs;

    public EngineLots(
            ExchangeSettings settings,
            BookOrderPool pool,
            DeferredOrders deferredOrders,
            Holder holder,
            DemandReporter reporter) {
        this.settings = settings;
        this.pool = pool;
        this.deferredOrders = deferredOrders;
        this.holder = holder;
        this.reporter = reporter;
    }

    public void beginEntry(long logTimeNs) {
        nowNs = logTimeNs;
    }

    public long getReportCount() {
        return reporter.getReportCount();
    }

    /** Takes {@code lots} for the order if every slice has them idle. */
    public boolean tryTakeLots(BookOrder order, int lots) {
        long weightedLots = toWeightedLots(order, lots);
        LimitDemand member = getDemand(order, MEMBER_LIMIT);
        LimitDemand group = countLimits(order) > GROUP_LIMIT ? getDemand(order, GROUP_LIMIT) : null;
        if ((group != null && group.getSlice().getIdle() < weightedLots)
                || !holder.tryTake(member.getSlice(), weightedLots)) {
            return false;
        }
        reporter.recordMiss(member, order.getGateway(), order.getEpoch(), weightedLots, nowNs);
        if (group != null && holder.tryTake(group.getSlice(), weightedLots)) {
            reporter.recordMiss(group, order.getGateway(), order.getEpoch(), weightedLots, nowNs);
        }
        return true;
    }

    /** Reserves {@code quantity} lots if every slice has them idle, and no order waits for that slice. */
    boolean tryReserveLots(int account, int contract, boolean isBuy, int quantity) {
        long weightedLots = toWeightedLots(contract, quantity);
        for (int limit = 0; limit < countLimits(account); limit++) {
            Slice slice = getDemand(account, contract, isBuy, limit).getSlice();
            if (slice.getIdle() < weightedLots || holder.isAwaitingCredit(slice)) {
                return false;
            }
        }
        for (int limit = 0; limit < countLimits(account); limit++) {
            Slice slice = getDemand(account, contract, isBuy, limit).getSlice();
            holder.tryTake(slice, weightedLots);
            holder.addProvisional(slice, weightedLots, holder.getEpoch());
        }
        return true;
    }

    /** Gives the lots of a reservation to {@code order}. */
    void assignReservedLots(BookOrder order) {
        long weightedLots = toWeightedLots(order, order.getQuantity());
        for (int limit = 0; limit < countLimits(order); limit++) {
            LimitDemand demand = getDemand(order, limit);
            holder.addProvisional(demand.getSlice(), -weightedLots, holder.getEpoch());
            reporter.recordMiss(demand, order.getGateway(), order.getEpoch(), weightedLots, nowNs);
        }
    }

    void releaseReservedLots(int account, int contract, boolean isBuy, int quantity) {
        long weightedLots = toWeightedLots(contract, quantity);
        for (int limit = 0; limit < countLimits(account); limit++) {
            Slice slice = getDemand(account, contract, isBuy, limit).getSlice();
            holder.addProvisional(slice, -weightedLots, holder.getEpoch());
            holder.unreserveCredit(slice, weightedLots);
        }
    }

    /** Takes {@code lots} for the waiting order, counting what it has reserved. Returns false after claiming the rest. */
    public boolean takeOrClaimLots(LotWait wait, int lots) {
        BookOrder order = wait.order;
        long weightedLots = toWeightedLots(order, lots);
        for (int limit = 0; limit < countLimits(order); limit++) {
            Slice slice = getDemand(order, limit).getSlice();
            long missingLots = weightedLots - wait.reservedLots[limit];
            if (missingLots <= 0) {
                holder.unreserveCredit(slice, -missingLots);
            } else if (!holder.tryTake(slice, missingLots)) {
                releaseReserved(wait, limit);
                wait.claimId = --lastClaimId;
                wait.claimedLimit = limit;
                wait.claimedLots = weightedLots;
                waitsByClaimId.put(wait.claimId, wait);
                // The slice lacks the lots, and no denial of a limit is remembered, so the claim is parked.
                holder.claimCredit(slice, weightedLots, wait.claimId, wait.deadlineNs);
                return false;
            }
            wait.reservedLots[limit] = weightedLots;
        }
        for (int limit = 0; lots > 0 && limit < countLimits(order); limit++) {
            wait.reservedLots[limit] = 0;
            reporter.recordMiss(getDemand(order, limit), order.getGateway(), order.getEpoch(), weightedLots, nowNs);
        }
        return true;
    }

    public void releaseLots(BookOrder order, int lots) {
        endLots(order, lots, /* isFilled= */ false);
    }

    /** Follows a fill of {@code quantity}, which the order's filled quantity includes. */
    public void spendLots(BookOrder order, int quantity) {
        endLots(order, order.countFilledEngineLots(quantity), /* isFilled= */ true);
    }

    /** Releases all that an ending order holds, and drops its waiting replaces. */
    public void releaseOrder(BookOrder order) {
        releaseLots(order, order.getEngineLots());
        LotWait wait = findWait(order);
        if (wait != null) {
            if (waitsByClaimId.remove(wait.claimId) != null) {
                holder.abandonClaim(wait.claimId);
            }
            releaseReserved(wait, MEMBER_LIMIT);
            while (!wait.versions.isEmpty()) {
                removeVersion(wait);
            }
            endWait(wait);
        }
    }

    public @Nullable LotWait findWait(BookOrder order) {
        return waitsBySlot.isEmpty() ? null : waitsBySlot.get(order.getSlot());
    }

    public LotWait startWait(BookOrder order) {
        LotWait wait = new LotWait(new BookOrder(pool).moveTo(order.getSlot()));
        waitsBySlot.put(order.getSlot(), wait);
        return wait;
    }

    public void addVersion(LotWait wait, LotWait.Version version) {
        wait.versions.add(version);
        deferredOrders.addWaitingRequest(wait.order, version.sequence());
    }

    public LotWait.Version removeVersion(LotWait wait) {
        LotWait.Version version = wait.versions.remove();
        deferredOrders.removeRequest(wait.order, version.sequence());
        return version;
    }

    public void endWait(LotWait wait) {
        waitsBySlot.remove(wait.order.getSlot());
    }

    /** Returns the wait whose claim has ended. It reserves the lots if they were granted, and otherwise none. */
    public LotWait endClaim(long claimId, boolean isGranted) {
        LotWait wait = Objects.requireNonNull(waitsByClaimId.remove(claimId));
        if (isGranted) {
            wait.reservedLots[wait.claimedLimit] = wait.claimedLots;
        } else {
            releaseReserved(wait, MEMBER_LIMIT);
        }
        return wait;
    }

    public long getClaimedResource(LotWait wait) {
        return getDemand(wait.order, wait.claimedLimit).getSlice().getResource();
    }

    public OrderLots copyLots(BookOrder order) {
        LotWait wait = findWait(order);
        List<OrderLots.Version> versions = new ArrayList<>();
        if (!order.isUndecided()) {
            versions.add(new OrderLots.Version(order.getQuantity(), order.getGatewayQuantity(), order.isOpening()));
        }
        if (wait != null) {
            wait.versions.forEach(version -> versions.add(
                    new OrderLots.Version(version.quantity(), version.gatewayQuantity(), version.isOpening())));
        }
        long weightedLots = toWeightedLots(order, order.getEngineLots());
        long reservedLots = wait == null ? 0 : wait.reservedLots[MEMBER_LIMIT];
        return new OrderLots(
                order.getGateway(),
                order.getKey(),
                order.getEpoch(),
                order.getAccount(),
                order.getContract(),
                order.isBuy(),
                !order.isUndecided(),
                order.getFilledQuantity(),
                versions,
                weightedLots + reservedLots,
                weightedLots,
                /* undecidedCents= */ 0,
                /* reservableRequestId= */ 0);
    }

    /** Includes the undecided orders, which are nowhere else. Between entries every wait has a claim. */
    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastClaimId);
        reporter.writeSnapshot(output);
        Snapshots.writeEach(output, waitsByClaimId.values(), wait -> {
            output.writeBoolean(wait.order.isUndecided());
            if (wait.order.isUndecided()) {
                wait.order.writeSnapshot(output);
            } else {
                output.writeInt(wait.order.getGateway());
                output.writeLong(wait.order.getKey());
            }
            wait.writeSnapshot(output);
        });
    }

    public void readSnapshot(DataInput input, BookOrderTable orders) throws IOException {
        lastClaimId = input.readLong();
        reporter.readSnapshot(input);
        Snapshots.readEach(input, () -> {
            boolean isUndecided = input.readBoolean();
            BookOrder order = isUndecided
                    ? BookOrder.readSnapshot(input, orders)
                    : Objects.requireNonNull(orders.findOrder(input.readInt(), input.readLong()));
            order.setUndecided(isUndecided);
            LotWait wait = startWait(order);
            wait.readSnapshot(input);
            wait.versions.forEach(version -> deferredOrders.addWaitingRequest(wait.order, version.sequence()));
            waitsByClaimId.put(wait.claimId, wait);
        });
    }

    private void endLots(BookOrder order, int lots, boolean isFilled) {
        for (int limit = 0; lots > 0 && limit < countLimits(order); limit++) {
            LimitDemand demand = getDemand(order, limit);
            reporter.recordEnd(demand, toWeightedLots(order, lots));
            if (!isFilled) {
                holder.releaseCredit(demand.getSlice(), toWeightedLots(order, lots), holder.getEpoch());
            }
        }
    }

    private void releaseReserved(LotWait wait, int firstLimit) {
        for (int limit = firstLimit; limit < countLimits(wait.order); limit++) {
            holder.unreserveCredit(getDemand(wait.order, limit).getSlice(), wait.reservedLots[limit]);
            wait.reservedLots[limit] = 0;
        }
    }

    private int countLimits(BookOrder order) {
        return countLimits(order.getAccount());
    }

    private int countLimits(int account) {
        return settings.getReferenceData().getAccountGroup(account) == ReferenceData.NO_GROUP ? 1 : 2;
    }

    private long toWeightedLots(BookOrder order, int lots) {
        return toWeightedLots(order.getContract(), lots);
    }

    private long toWeightedLots(int contract, int lots) {
        return (long) lots * settings.getReferenceData().getContract(contract).weight();
    }

    private LimitDemand getDemand(BookOrder order, int limit) {
        return getDemand(order.getAccount(), order.getContract(), order.isBuy(), limit);
    }

    private LimitDemand getDemand(int account, int contract, boolean isBuy, int limit) {
        ReferenceData referenceData = settings.getReferenceData();
        int product = referenceData.getContract(contract).product();
        return reporter.getDemand(
                limit == MEMBER_LIMIT
                        ? ResourceIds.getMemberLimit(referenceData.getAccountMember(account), product, isBuy)
                        : ResourceIds.getGroupLimit(referenceData.getAccountGroup(account), product, isBuy));
    }
}
