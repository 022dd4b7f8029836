package io.tidemark.gateway.move;

import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.GatewayCounters;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MessageHeaderEncoder;
import io.tidemark.protocol.wire.MoveNoticeEncoder;
import io.tidemark.reference.exchange.PositionStore;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes the arrivals and departures of accounts into the stream of events. */
public final class MoveNotices {
    private static final int LENGTH = Messages.HEADER_LENGTH + AccountEventEncoder.BLOCK_LENGTH;
    private static final int NO_CONTRACT = -1;

    private final GatewayCounters counters;
    private final GatewayListener listener;

    public MoveNotices(GatewayCounters counters, GatewayListener listener) {
        this.counters = counters;
        this.listener = listener;
    }

    long getEventPosition() {
        return counters.eventCount;
    }

    void emitDeparture(AccountState account) {
        emitNotice(
                account,
                Messages.encode(
                        new MoveNoticeEncoder(),
                        departure -> departure
                                .isDeparture(Flag.TRUE)
                                .lastSequence(account.lastSequence)
                                .account(account.index)
                                .contract(NO_CONTRACT)));
    }

    void emitArrival(AccountState account, PositionStore lots, int sourceGateway, long sourcePosition, int moveCount) {
        int entryCount = lots.getEntryCount(account.index);
        IntStream.range(0, Math.max(1, entryCount))
                .forEach(entry -> emitNotice(
                        account,
                        Messages.encode(
                                new MoveNoticeEncoder(),
                                arrival -> arrival.lastSequence(account.lastSequence)
                                        .sourcePosition(sourcePosition)
                                        .longLots(entryCount == 0 ? 0 : lots.getEntryLongLots(account.index, entry))
                                        .shortLots(entryCount == 0 ? 0 : lots.getEntryShortLots(account.index, entry))
                                        .sourceGateway(sourceGateway)
                                        .moveCount(moveCount)
                                        .remainingCount(Math.max(0, entryCount - entry - 1))
                                        .account(account.index)
                                        .contract(
                                                entryCount == 0
                                                        ? NO_CONTRACT
                                                        : lots.getEntryContract(account.index, entry)))));
    }

    private void emitNotice(AccountState account, byte[] message) {
        var buffer = new UnsafeBuffer(Arrays.copyOf(message, LENGTH));
        new MessageHeaderEncoder().wrap(buffer, 0).blockLength(AccountEventEncoder.BLOCK_LENGTH);
        listener.onMoveNotice(counters.eventCount++, account.member.index, buffer, 0, LENGTH);
    }
}
