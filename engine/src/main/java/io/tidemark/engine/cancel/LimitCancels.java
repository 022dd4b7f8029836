package io.tidemark.engine.cancel;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.engine.book.BookOrderPool;
import io.tidemark.engine.book.BookOrderTable;
import io.tidemark.engine.book.DeskOrders;
import io.tidemark.engine.book.SelectedOrders;
import io.tidemark.engine.matching.Matcher;
import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.escrow.batch.SlotScan;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.WorkingLotsCapDecoder;
import io.tidemark.protocol.wire.WorkingLotsTotalEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Serves a shard's caps on the working lots of a position limit. It sums the lots of the opening orders, cancels the newest until the
 * others fit the cap, and responds with the remaining sum. Both phases run in steps.
 */
public final class LimitCancels {
    private record Candidate(int gateway, long key, long weightedLots) {}

    private static final class Cap {
        final int shardGroup;
        final long resource;
        final long requestNumber;
        final long maxLots;

        /** Is empty if the shard only asks for the sum. */
        final NavigableMap<Long, Candidate> candidatesBySequence = new TreeMap<>();

        long workingLots;

        Cap(int shardGroup, long resource, long requestNumber, long maxLots) {
            this.shardGroup = shardGroup;
            this.resource = resource;
            this.requestNumber = requestNumber;
            this.maxLots = maxLots;
        }

        void writeSnapshot(DataOutput output) throws IOException {
            output.writeInt(shardGroup);
            Snapshots.writeLongs(output, resource, requestNumber, maxLots, workingLots);
            Snapshots.writeEach(output, candidatesBySequence.entrySet(), entry -> {
                Candidate candidate = entry.getValue();
                output.writeLong(entry.getKey());
                output.writeInt(candidate.gateway());
                Snapshots.writeLongs(output, candidate.key(), candidate.weightedLots());
            });
        }

        static Cap readSnapshot(DataInput input) throws IOException {
            var cap = new Cap(input.readInt(), input.readLong(), input.readLong(), input.readLong());
            cap.workingLots = input.readLong();
            Snapshots.readEach(
                    input,
                    () -> cap.candidatesBySequence.put(
                            input.readLong(), new Candidate(input.readInt(), input.readLong(), input.readLong())));
            return cap;
        }
    }

    private static final class Pass implements SlotScan.Pass {
        final Map<Long, Cap> capsByResource = new TreeMap<>();

        void addCap(Cap cap) {
            capsByResource.put(cap.resource, cap);
        }

        @Override
        public void writeSnapshot(DataOutput output) throws IOException {
            Snapshots.writeEach(output, capsByResource.values(), cap -> cap.writeSnapshot(output));
        }

        @Override
        public void readSnapshot(DataInput input) throws IOException {
            Snapshots.readEach(input, () -> addCap(Cap.readSnapshot(input)));
        }
    }

    private final ExchangeSettings settings;
    private final BookOrderTable orders;
    private final DeskOrders deskOrders;
    private final SelectedOrders selected;
    private final Matcher matcher;
    private final BatchScheduler pacer;
    private final MessageWriter writer;
    private final BookOrder order;
    private final SlotScan<Pass> scan = new SlotScan<>(Pass::new);

    /** The caps whose pass has ended. */
    private final Deque<Cap> summedCaps = new ArrayDeque<>();

    public LimitCancels(
            ExchangeSettings settings,
            BookOrderPool pool,
            BookOrderTable orders,
            DeskOrders deskOrders,
            SelectedOrders selected,
            Matcher matcher,
            BatchScheduler pacer,
            MessageWriter writer) {
        this.settings = settings;
        this.orders = orders;
        this.deskOrders = deskOrders;
        this.selected = selected;
        this.matcher = matcher;
        this.pacer = pacer;
        this.writer = writer;
        order = new BookOrder(pool);
    }

    public void onCap(int shardGroup, WorkingLotsCapDecoder message) {
        scan.getOrAddPass().addCap(new Cap(shardGroup, message.resource(), message.requestNumber(), message.maxLots()));
    }

    public boolean hasWork() {
        return scan.isActive() || !summedCaps.isEmpty();
    }

    public void runBatch() {
        if (summedCaps.isEmpty()) {
            scan.runBatch(
                    pacer,
                    orders.getLastSlot(),
                    this::visitSlot,
                    pass -> summedCaps.addAll(pass.capsByResource.values()));
        }
        while (!summedCaps.isEmpty() && pacer.hasBudget()) {
            if (summedCaps.getFirst().workingLots > summedCaps.getFirst().maxLots) {
                cancelNewestOrder(summedCaps.getFirst());
            } else {
                sendTotal(summedCaps.removeFirst());
            }
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        scan.writeSnapshot(output);
        Snapshots.writeEach(output, summedCaps, cap -> cap.writeSnapshot(output));
    }

    public void readSnapshot(DataInput input) throws IOException {
        scan.readSnapshot(input);
        Snapshots.readEach(input, () -> summedCaps.add(Cap.readSnapshot(input)));
    }

    /** An undecided order cannot trade, and gets no lots while the limit is exceeded. A bust needs none. */
    private void visitSlot(Pass pass, int slot) {
        if (!order.moveTo(slot).isLive()
                || !order.isOpening()
                || order.isUndecided()
                || deskOrders.getKind(order) == Reason.TRADE_BUSTED
                || selected.findReason(order) != Reason.NONE) {
            return;
        }
        ReferenceData data = settings.getReferenceData();
        Contract contract = data.getContract(order.getContract());
        int member = data.getAccountMember(order.getAccount());
        int group = data.getAccountGroup(order.getAccount());
        countOrder(pass, ResourceIds.getMemberLimit(member, contract.product(), order.isBuy()), contract);
        if (group != ReferenceData.NO_GROUP) {
            countOrder(pass, ResourceIds.getGroupLimit(group, contract.product(), order.isBuy()), contract);
        }
    }

    private void countOrder(Pass pass, long resource, Contract contract) {
        Cap cap = pass.capsByResource.get(resource);
        if (cap == null) {
            return;
        }
        long weightedLots = (long) (order.getQuantity() - order.getFilledQuantity()) * contract.weight();
        cap.workingLots += weightedLots;
        if (cap.maxLots != Long.MAX_VALUE) {
            cap.candidatesBySequence.put(
                    order.getSequence(), new Candidate(order.getGateway(), order.getKey(), weightedLots));
        }
    }

    private void cancelNewestOrder(Cap cap) {
        Candidate newest = cap.candidatesBySequence.pollLastEntry().getValue();
        cap.workingLots -= newest.weightedLots();
        pacer.spendOrder(newest.gateway());
        BookOrder liveOrder = orders.findOrder(newest.gateway(), newest.key());
        if (liveOrder != null && !matcher.cancelIfSelected(liveOrder)) {
            matcher.cancelOrder(
                    liveOrder,
                    ResourceIds.isGroupLimit(cap.resource)
                            ? Reason.GROUP_POSITION_LIMIT
                            : Reason.MEMBER_POSITION_LIMIT);
        }
    }

    private void sendTotal(Cap cap) {
        pacer.spendOrder(cap.shardGroup);
        writer.send(
                cap.shardGroup,
                writer.begin(new WorkingLotsTotalEncoder())
                        .resource(cap.resource)
                        .requestNumber(cap.requestNumber)
                        .workingLots(cap.workingLots));
    }
}
