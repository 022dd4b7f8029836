package io.tidemark.workload.replay;

import static io.tidemark.workload.history.HistoryRow.ABSENT;
import static io.tidemark.workload.history.HistoryRow.keepIf;

import io.tidemark.client.core.Directory;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Records one thread's history in a {@link LongSpool} without allocating, and converts it to rows after the replay. A
 * record starts with its kind, the time since the previous record and its tape row.
 */
final class HistoryRecorder implements Closeable {
    private static final int SENT = 0;
    private static final int RESULT = 1;
    private static final int EVENT = 2;
    /** A request, its response and its share of the fills, divided by the spool's spill threshold. */
    private static final int MEMORY_BYTES_PER_ROW = 80;

    private static final int CHUNK_LENGTH = 256 << 10;

    private final Tape tape;
    private final ReplayOptions options;
    private final Directory directory;
    private final LongSpool spool;
    private long lastWrittenNs;
    private long lastReadNs;

    HistoryRecorder(
            Tape tape,
            ReplayOptions options,
            Directory directory,
            Path spillDirectory,
            int rowCount,
            long maxMemoryBytes)
            throws IOException {
        this.tape = tape;
        this.options = options;
        this.directory = directory;
        spool = new LongSpool(
                spillDirectory, Math.min((long) rowCount * MEMORY_BYTES_PER_ROW, maxMemoryBytes), CHUNK_LENGTH);
    }

    void recordSent(long nowNs, int row) {
        beginRecord(SENT, nowNs, row);
    }

    void recordResult(long nowNs, int row, Reason reason) {
        if (tape.getAction(row) != Action.MARK) {
            beginRecord(RESULT, nowNs, row);
            spool.appendLong(reason.value());
        }
    }

    void recordEvent(long nowNs, int row, AccountEventDecoder event) {
        beginRecord(EVENT, nowNs, row);
        spool.appendLong(event.eventTypeRaw());
        spool.appendLong(event.account());
        spool.appendLong(event.sequence());
        spool.appendLong(event.orderId());
        spool.appendLong(event.tradeId());
        spool.appendLong(event.contract());
        spool.appendLong(event.sideRaw());
        spool.appendLong(event.effectRaw());
        spool.appendLong(event.quantity());
        spool.appendLong(event.price());
        spool.appendLong(event.amount());
        spool.appendLong(event.reasonRaw());
        spool.appendLong(event.timeInForceRaw());
        spool.appendLong(event.freezePrice());
    }

    boolean hasRows() {
        return spool.hasRemaining();
    }

    /** The replay started at the Unix time {@code startTimeUs}, when {@code System.nanoTime} was {@code startNs}. */
    HistoryRow readRow(long startTimeUs, long startNs) throws IOException {
        int kind = (int) spool.readLong();
        lastReadNs += spool.readLong();
        int row = (int) spool.readLong();
        long timeUs = startTimeUs + (lastReadNs - startNs) / 1_000;
        long scheduledUs =
                row == ReplayTarget.Listener.NO_ROW ? ABSENT : startTimeUs + options.getScheduledNs(tape, row) / 1_000;
        if (kind == EVENT) {
            return readEvent(timeUs, scheduledUs);
        }
        Action action = tape.getAction(row);
        Reason reason = kind == SENT ? Reason.NONE : Reason.get(readEnumValue());
        HistoryType type =
                kind == SENT ? HistoryType.fromAction(action) : HistoryType.fromResponse(action, reason != Reason.NONE);
        return HistoryRow.fromTape(tape, row, type, reason, timeUs, scheduledUs, this::findMemberName);
    }

    @Override
    public void close() throws IOException {
        spool.close();
    }

    private void beginRecord(int kind, long nowNs, int row) {
        spool.appendLong(kind);
        spool.appendLong(nowNs - lastWrittenNs);
        spool.appendLong(row);
        lastWrittenNs = nowNs;
    }

    private HistoryRow readEvent(long timeUs, long scheduledUs) throws IOException {
        HistoryType type = HistoryType.fromEvent(EventType.get(readEnumValue()));
        Directory.Account account = Objects.requireNonNull(directory.findAccount((int) spool.readLong()));
        return new HistoryRow(
                timeUs,
                type,
                account.name(),
                account.member().name(),
                /* sequence= */ spool.readLong(),
                /* orderId= */ spool.readLong(),
                /* tradeId= */ keepIf(type == HistoryType.FILLED, spool.readLong()),
                readContractName(),
                Side.get(readEnumValue()),
                readEffect(),
                /* quantity= */ keepIf(type != HistoryType.CANCEL_REJECTED, spool.readLong()),
                /* price= */ spool.readLong(),
                /* amount= */ spool.readLong(),
                Reason.get(readEnumValue()),
                TimeInForce.get(readEnumValue()),
                scheduledUs,
                /* freezePrice= */ spool.readLong());
    }

    private String findMemberName(String accountName) {
        Directory.Account account = directory.findAccount(accountName);
        return account == null ? "" : account.member().name();
    }

    private String readContractName() throws IOException {
        int contract = (int) spool.readLong();
        return contract < 0 ? "" : directory.getContracts().get(contract).name();
    }

    /** A received row has no effect if the order was rejected before {@code auto} was resolved. */
    private Effect readEffect() throws IOException {
        Effect effect = Effect.get(readEnumValue());
        return effect == Effect.AUTO ? Effect.NULL_VAL : effect;
    }

    private short readEnumValue() throws IOException {
        return (short) spool.readLong();
    }
}
