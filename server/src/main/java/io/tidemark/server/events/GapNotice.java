package io.tidemark.server.events;

import static java.util.stream.Collectors.groupingBy;

import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.query.GatewayReader;
import io.tidemark.gateway.query.LiveOrder;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.user.AccountScope;
import io.tidemark.protocol.wire.AccountSnapshotEncoder;
import io.tidemark.protocol.wire.ResumeGapEncoder;
import io.tidemark.reference.exchange.PositionStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;

/** Encodes what a client receives in place of events that are no longer retained. */
final class GapNotice {
    private GapNotice() {}

    /** Returns a {@code ResumeGap} up to the position of {@code gateway}, and the state of each selected account. */
    static EventChunk encodeGap(Gateway gateway, long firstMissedPosition, AccountScope scope) {
        GatewayReader state = gateway.getView();
        PositionStore positions = state.getPositions();
        var buffer = new ExpandableArrayBuffer();
        List<byte[]> frames = new ArrayList<>();
        IntStream.range(0, gateway.getReferenceData().getMemberCount())
                .filter(scope::includesMember)
                .forEach(member -> {
                    Map<Integer, List<LiveOrder>> orders =
                            state.listLiveOrders(member).stream().collect(groupingBy(LiveOrder::account));
                    for (int account : IntStream.of(state.listAccounts(member))
                            .filter(scope::includesAccount)
                            .toArray()) {
                        frames.add(encodeAccount(
                                buffer, state, positions, account, orders.getOrDefault(account, List.of())));
                    }
                });
        frames.add(
                0,
                Messages.encode(
                        new ResumeGapEncoder(),
                        gap -> gap.firstMissedPosition(firstMissedPosition)
                                .nextPosition(gateway.getEventPosition())
                                .accountCount(frames.size())));
        return new EventChunk(frames, gateway.getEventPosition(), /* isGap= */ true);
    }

    /** {@code buffer} is scratch space. This may run on the event loop, so it allocates only the frame. */
    private static byte[] encodeAccount(
            ExpandableArrayBuffer buffer,
            GatewayReader state,
            PositionStore positions,
            int account,
            List<LiveOrder> orders) {
        AccountSnapshotEncoder snapshot = Messages.wrapEncoder(new AccountSnapshotEncoder(), buffer, 0);
        snapshot.account(account).lastSequence(state.getLastSequence(account));
        writeOrders(snapshot, orders);
        writePositions(snapshot, positions, account);
        return Arrays.copyOf(buffer.byteArray(), Messages.HEADER_LENGTH + snapshot.encodedLength());
    }

    private static void writeOrders(AccountSnapshotEncoder snapshot, List<LiveOrder> orders) {
        var rows = snapshot.ordersCount(orders.size());
        for (LiveOrder order : orders) {
            rows.next()
                    .orderId(order.orderId())
                    .quantity(order.quantity())
                    .filledQuantity(order.filledQuantity())
                    .price(order.price())
                    .frozenAmount(order.frozen())
                    .contract(order.contract())
                    .side(order.side())
                    .effect(order.effect())
                    .timeInForce(order.timeInForce());
        }
    }

    private static void writePositions(AccountSnapshotEncoder snapshot, PositionStore positions, int account) {
        var rows = snapshot.positionsCount(positions.getEntryCount(account));
        for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
            rows.next()
                    .longLots(positions.getEntryLongLots(account, entry))
                    .shortLots(positions.getEntryShortLots(account, entry))
                    .contract(positions.getEntryContract(account, entry));
        }
    }
}
