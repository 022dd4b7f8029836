package io.tidemark.engine.limits;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.protocol.FixedMessage;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.lots.LotReservation;
import io.tidemark.protocol.wire.LotsReservedEncoder;
import io.tidemark.protocol.wire.ReservationReleaseDecoder;
import io.tidemark.protocol.wire.ReservationRequestDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.channel.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Reserves lots for orders that their gateways are still committing. A reservation ends with its order, with the gateway's
 * release, or with its fence.
 *
 * <p>No reservation is made while an order waits for the same slices. So a matching order that is still undecided when the
 * gateway learns of the reservation arrives here after it, and both ends give it to that order.
 */
public final class LotReservations {
    /** Bounds the searches, and what a lost gateway holds until its fence. */
    private static final int MAX_COUNT_PER_GATEWAY = 128;

    private final ExchangeSettings settings;
    private final EngineLots lots;
    private final int[] firstUnfencedEpochs;
    private final Outbox outbox;

    /** The first {@link #countsByGateway} rows of each gateway are open reservations. The next one is the key of a search. */
    private final Row[][] rowsByGateway;

    private final int[] countsByGateway;
    private final ReservationRequestDecoder request = new ReservationRequestDecoder();
    private final ReservationReleaseDecoder release = new ReservationReleaseDecoder();
    private final FixedMessage<LotsReservedEncoder> reserved;

    private static final class Row {
        long requestId;
        int epoch;
        int account;
        int contract;
        boolean isBuy;
        int quantity;

        boolean matchesRow(Row other) {
            return requestId == other.requestId
                    && epoch == other.epoch
                    && account == other.account
                    && contract == other.contract
                    && isBuy == other.isBuy
                    && quantity == other.quantity;
        }
    }

    public LotReservations(ExchangeSettings settings, EngineLots lots, int[] firstUnfencedEpochs, Outbox outbox) {
        this.settings = settings;
        this.lots = lots;
        this.firstUnfencedEpochs = firstUnfencedEpochs;
        this.outbox = outbox;
        rowsByGateway = new Row[firstUnfencedEpochs.length][MAX_COUNT_PER_GATEWAY + 1];
        for (Row[] rows : rowsByGateway) {
            Arrays.setAll(rows, index -> new Row());
        }
        countsByGateway = new int[firstUnfencedEpochs.length];
        reserved = new FixedMessage<>(new LotsReservedEncoder(), outbox);
    }

    /** A request that is not granted gets no response, because its order is decided on arrival anyway. */
    public void onRequest(DirectBuffer buffer, int offset) {
        int gateway = Messages.wrapDecoder(request, buffer, offset).gateway();
        Row row = setNextRow(
                gateway,
                request.requestId(),
                request.epoch(),
                request.account(),
                request.contract(),
                request.sideRaw() == Side.BUY.value(),
                request.quantity());
        ReferenceData referenceData = settings.getReferenceData();
        if (row.epoch >= firstUnfencedEpochs[gateway]
                && countsByGateway[gateway] < MAX_COUNT_PER_GATEWAY
                && outbox.isResponsive(gateway)
                && row.account < referenceData.getAccountCount()
                && row.contract < referenceData.getContractCount()
                && !referenceData.isRegrouping(row.account)
                && lots.tryReserveLots(row.account, row.contract, row.isBuy, row.quantity)) {
            countsByGateway[gateway]++;
            reserved.getEncoder()
                    .requestId(row.requestId)
                    .epoch(row.epoch)
                    .account(row.account)
                    .contract(row.contract)
                    .quantity(row.quantity)
                    .side(row.isBuy ? Side.BUY : Side.SELL);
            reserved.sendTo(gateway);
        }
    }

    /** Returns whether a reservation covers the undecided {@code order}, which its gateway then accepts without a response. */
    public boolean tryAssignLots(BookOrder order, long requestId) {
        Row key = setNextRow(
                order.getGateway(),
                requestId,
                order.getEpoch(),
                order.getAccount(),
                order.getContract(),
                order.isBuy(),
                order.getQuantity());
        boolean isReserved = tryRemoveRow(order.getGateway(), key);
        if (isReserved) {
            lots.assignReservedLots(order);
        }
        return isReserved;
    }

    public void onRelease(int gateway, DirectBuffer buffer, int offset) {
        if (Messages.wrapDecoder(release, buffer, offset).epoch() >= firstUnfencedEpochs[gateway]) {
            Row key = setNextRow(
                    gateway,
                    release.requestId(),
                    release.epoch(),
                    release.account(),
                    release.contract(),
                    release.sideRaw() == Side.BUY.value(),
                    release.quantity());
            Invariant.check(tryRemoveRow(gateway, key), "a released reservation is open", gateway, key.requestId);
            lots.releaseReservedLots(key.account, key.contract, key.isBuy, key.quantity);
        }
    }

    public void releaseFencedEpochs(int gateway) {
        for (int index = countsByGateway[gateway] - 1; index >= 0; index--) {
            Row row = rowsByGateway[gateway][index];
            if (row.epoch < firstUnfencedEpochs[gateway]) {
                removeRow(gateway, index);
                lots.releaseReservedLots(row.account, row.contract, row.isBuy, row.quantity);
            }
        }
    }

    public List<LotReservation> listReservations() {
        List<LotReservation> reservations = new ArrayList<>();
        for (int gateway = 0; gateway < rowsByGateway.length; gateway++) {
            for (int index = 0; index < countsByGateway[gateway]; index++) {
                Row row = rowsByGateway[gateway][index];
                reservations.add(new LotReservation(
                        gateway, row.requestId, row.epoch, row.account, row.contract, row.isBuy, row.quantity));
            }
        }
        return reservations;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, listReservations(), reservation -> {
            output.writeInt(reservation.gateway());
            output.writeLong(reservation.requestId());
            output.writeInt(reservation.epoch());
            output.writeInt(reservation.account());
            output.writeInt(reservation.contract());
            output.writeBoolean(reservation.isBuy());
            output.writeInt(reservation.quantity());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            int gateway = input.readInt();
            setNextRow(
                    gateway,
                    input.readLong(),
                    input.readInt(),
                    input.readInt(),
                    input.readInt(),
                    input.readBoolean(),
                    input.readInt());
            countsByGateway[gateway]++;
        });
    }

    private Row setNextRow(
            int gateway, long requestId, int epoch, int account, int contract, boolean isBuy, int quantity) {
        Row row = rowsByGateway[gateway][countsByGateway[gateway]];
        row.requestId = requestId;
        row.epoch = epoch;
        row.account = account;
        row.contract = contract;
        row.isBuy = isBuy;
        row.quantity = quantity;
        return row;
    }

    private boolean tryRemoveRow(int gateway, Row key) {
        for (int index = 0; index < countsByGateway[gateway]; index++) {
            if (rowsByGateway[gateway][index].matchesRow(key)) {
                removeRow(gateway, index);
                return true;
            }
        }
        return false;
    }

    private void removeRow(int gateway, int index) {
        Row[] rows = rowsByGateway[gateway];
        Row removed = rows[index];
        rows[index] = rows[--countsByGateway[gateway]];
        rows[countsByGateway[gateway]] = removed;
    }
}
