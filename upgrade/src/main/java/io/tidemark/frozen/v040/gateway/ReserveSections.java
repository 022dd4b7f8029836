package io.tidemark.frozen.v040.gateway;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.frozen.v040.escrow.Holder;
import io.tidemark.frozen.v040.margin.PositionStore;
import io.tidemark.frozen.v040.margin.ReferenceData;
import io.tidemark.frozen.v040.protocol.base.Snapshots;
import io.tidemark.frozen.v040.protocol.wire.Reason;
import java.io.ByteArrayOutputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;

/**
 * Writes the gateway's sections that hold the state of its close reserves. No positions are confirmed yet: the first entry does that, and
 * computes all cached figures.
 */
final class ReserveSections {
    /** The offset of {@code isReserveEstimated} in a request's bytes. */
    private static final int REQUEST_ESTIMATE_OFFSET = 2 + 10 * Long.BYTES + Short.BYTES;

    private interface SectionWriter {
        void writeSection(DataOutput output) throws IOException;
    }

    private ReserveSections() {}

    /** Omits the suspensions of closes. */
    static void writeCreditCheck(Gateway gateway, DataOutput output) throws IOException {
        BitSet members = getField(getField(gateway, "credit", CreditCheck.class), "membersInMarginCall", BitSet.class);
        Snapshots.writeEach(output, members.stream().boxed().toList(), output::writeInt);
    }

    /** Omits each order's {@code securesLoss} and {@code unfrozenLotLoss}. */
    static void writeOrders(Gateway gateway, DataOutput output) throws IOException {
        OrderTable orders = getField(gateway, "orders", OrderTable.class);
        output.writeInt(getField(orders, "capacity", Integer.class));
        output.writeLong(getField(orders, "lastOrderNumber", Long.class));
        output.writeInt(getField(orders, "highestUsedSlot", Integer.class));
        Snapshots.writeEach(output, getField(orders, "freeSlots", IntArrayList.class), output::writeInt);
        Snapshots.writeEach(output, orders.listOrders(), order -> {
            byte[] bytes = toBytes(order::writeSnapshot);
            int averageLength = order.filledQuantity > 0 ? Long.BYTES + Integer.BYTES : 0;
            int lossOffset = bytes.length - averageLength - (order.isOpening ? 0 : Long.BYTES);
            // isExempt, wasCreditUnavailable and reservedOpeningLots lie between the two fields.
            int keptLength = 2 + Integer.BYTES;
            output.writeLong(order.key);
            output.write(bytes, 0, lossOffset - keptLength - 1);
            output.write(bytes, lossOffset - keptLength, keptLength);
            output.write(bytes, bytes.length - averageLength, averageLength);
            output.writeInt(/* userNumber, cancelUserNumber */ 0);
        });
    }

    /** Omits each request's {@code unfrozenLotLoss}. */
    static void writePendingRequests(Gateway gateway, DataOutput output) throws IOException {
        output.writeInt(
                getField(getField(gateway, "pendingRequests", UnconfirmedRequests.class), "count", Integer.class));
        for (Order order : getField(gateway, "orders", OrderTable.class).listOrders()) {
            for (UnconfirmedRequest pending = order.firstPending; pending != null; pending = pending.next) {
                output.writeLong(order.key);
                output.writeUTF(pending.kind.name());
                output.writeLong(pending.requestId);
                output.writeShort(/* userNumber */ 0);
                output.writeInt(pending.quantity);
                Snapshots.writeLongs(output, pending.price, pending.freezePrice, pending.lotMargin);
                output.writeInt(pending.gatewayQuantity);
                output.writeLong(pending.provisionalCents);
                output.writeBoolean(pending.isOpening);
                output.writeBoolean(pending.isConditional);
            }
        }
    }

    /** Omits each request's {@code isReserveEstimated}. */
    static void writeParkedRequests(Gateway gateway, DataOutput output) throws IOException {
        ParkedRequests parked = getField(gateway, "parkedRequests", ParkedRequests.class);
        output.writeLong(parked.getNextDeadlineNs());
        Snapshots.writeEach(output, listElements(parked, "parkedAccounts"), element -> {
            var account = (AccountState) element;
            output.writeInt(account.index);
            var queue = Objects.requireNonNull(account.queue);
            Snapshots.writeEach(output, queue.listRequests(), request -> {
                byte[] bytes = toBytes(request::writeSnapshot);
                output.write(bytes, 0, REQUEST_ESTIMATE_OFFSET);
                output.write(bytes, REQUEST_ESTIMATE_OFFSET + 1, bytes.length - REQUEST_ESTIMATE_OFFSET - 1);
                output.writeShort(/* userNumber */ 0);
            });
            output.writeLong(queue.progressTimeNs);
        });
    }

    /** Writes the sections from the sampled margins to the pending upgrade. */
    static void writeReserves(Gateway gateway, DataOutput output) throws IOException {
        writeMargins(gateway.getReferenceData(), output);
        AccountStates accounts = getField(gateway, "accounts", AccountStates.class);
        int epoch = getField(gateway, "holder", Holder.class).getEpoch();
        new PositionStore().writeTo(output);
        for (AccountState account : accounts.getAccounts()) {
            writeReserve(account, /* isFenced= */ account.closeReserveEpoch != epoch, output);
        }
        Snapshots.writeLongs(
                output, /* bisectionChargeEndNs */
                new long[accounts.getMembers().size()]);
        output.writeInt(/* scheduledCount */ 0);
        output.writeLong(/* scheduleDeadlineNs */ Long.MAX_VALUE);
        getField(gateway, "reserves", CloseReserves.class).getExits().writeSnapshot(output);
        writeCloseCancels(getField(gateway, "closeCancels", CloseCancels.class), output);
        writeReviews(getField(gateway, "reserveReviews", ReserveReviews.class), output);
        output.writeBoolean(/* isUpgradePending */ true);
        Snapshots.writeBits(output, /* unfundedMembers */ new BitSet());
        Snapshots.writeBits(output, /* unprovenMembers */ new BitSet());
    }

    private static void writeMargins(ReferenceData data, DataOutput output) throws IOException {
        Snapshots.writeLongs(output, /* minMargins, maxMargins */ new long[2 * data.getContractCount()]);
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            output.writeLong(data.getContract(contract).lowerLimit());
        }
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            output.writeLong(data.getContract(contract).upperLimit());
        }
        Snapshots.writeLongs(output, /* marks */ new long[data.getContractCount()]);
        Snapshots.writeLongs(
                output, /* changeTimeNs, version, periodicSampleNs, earliestSampleNs, expiryNs */ new long[5]);
        output.writeInt(/* staleCount */ 0);
        output.writeBoolean(/* hasNewMarks */ false);
    }

    private static void writeReserve(AccountState account, boolean isFenced, DataOutput output) throws IOException {
        long reserve = isFenced ? 0 : account.closeReserve;
        long unfundedReserve = isFenced ? 0 : account.unfundedReserve;
        boolean isUsed = reserve > 0 || unfundedReserve > 0 || account.claimedCloseReserve > 0;
        output.writeBoolean(isUsed);
        if (isUsed) {
            long revokedReserve = Math.min(reserve, account.revokedReserve);
            Snapshots.writeLongs(
                    output,
                    reserve, /* withheldCredit */
                    0,
                    unfundedReserve, /* carriedDeficit */
                    0,
                    revokedReserve, /* lossHold */
                    0);
            Snapshots.writeLongs(
                    output, /* heldDeficit, marginVersion, hedgeCredit, linearSlack, orderedBound */ new long[5]);
            output.writeLong(/* hedgedProducts */ -1);
            Snapshots.writeLongs(
                    output, /* bisectedOrderKey */ 0, account.claimedCloseReserve, account.reserveDeadlineNs);

            output.writeInt(/* fencedOrderCount */ 0);
            output.write(
                    /* isLarge, isLinear, isRelaxed, isDeficitDue, hasUnconfirmedLots, followsEarlierRequest */ new byte
                            [6]);
            Snapshots.writeLongs(output, /* baseNeed */ Long.MAX_VALUE, /* addedBound */ 0);
        }
    }

    /** Each review starts again. */
    private static void writeCloseCancels(CloseCancels cancels, DataOutput output) throws IOException {
        Snapshots.writeEach(output, listElements(cancels, "reviews"), review -> {
            output.writeInt(getField(review, "account", AccountState.class).index);
            output.writeInt(/* keyCount */ 0);
            new PositionStore().writeTo(output);
            new PositionStore().writeTo(output);
            new PositionStore().writeTo(output);
            output.writeLong(getField(review, "maxCents", Long.class));
            output.writeShort(getField(review, "reason", Reason.class).value());
            output.writeBoolean(/* isRepeatDue */ true);
        });
    }

    private static void writeReviews(ReserveReviews reviews, DataOutput output) throws IOException {
        output.writeLong(/* startupEndNs */ 0);
        output.writeLong(getField(reviews, "passTimeNs", Long.class));
        output.writeInt(getField(reviews, "nextAccountIndex", Integer.class));
        output.writeInt(/* staleCount */ 0);
        writeAwaitedParties(reviews, output);
        Snapshots.writeEach(output, listElements(reviews, "pendingAcks"), ack -> {
            output.writeInt(getField(ack, "group", Integer.class));
            output.writeLong(getField(ack, "changeNumber", Long.class));
            writeAwaitedParties(ack, output);
        });
    }

    private static void writeAwaitedParties(Object owner, DataOutput output) throws IOException {
        Snapshots.writeEach(
                output,
                listElements(owner, "unfundedAccounts"),
                account -> output.writeInt(((AccountState) account).index));
        Snapshots.writeEach(output, listElements(owner, "revokedMembers"), member -> output.writeInt((Integer) member));
    }

    private static List<Object> listElements(Object owner, String field) {
        Collection<?> elements = getField(owner, field, Collection.class);
        return new ArrayList<>(elements);
    }

    private static byte[] toBytes(SectionWriter writer) throws IOException {
        var bytes = new ByteArrayOutputStream();
        writer.writeSection(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }
}
