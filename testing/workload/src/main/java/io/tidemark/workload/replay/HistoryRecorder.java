package io.tidemark.workload.replay;

import static io.tidemark.workload.history.HistoryRow.ABSENT;
import static io.tidemark.workload.history.HistoryRow.keepIf;
import static io.tidemark.workload.replay.driver.ReplayTarget.Listener.NO_ROW;

import io.tidemark.client.core.Directory;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Records one thread's history in a {@link LongSpool} without allocating, and converts it to rows after the replay. A
 * record starts with its kind, the time since the previous record, and the distance of its tape row from the previous one of
 * that kind. An event stores only the fields that differ from those of the request that it answers.
 */
final class HistoryRecorder implements Closeable {
    private static final int SENT = 0;
    private static final int RESULT = 1;
    private static final int RESPONSE_EVENT = 2;
    private static final int OTHER_EVENT = 3;
    private static final int KIND_COUNT = 4;

    // The indexes of an event's fields.
    private static final int TYPE = 0;
    private static final int SEQUENCE = 1;
    private static final int EFFECT = 2;
    private static final int AMOUNT = 3;
    private static final int ACCOUNT = 4;
    private static final int ORDER_ID = 5;
    private static final int TRADE_ID = 6;
    private static final int CONTRACT = 7;
    private static final int SIDE = 8;
    private static final int QUANTITY = 9;
    private static final int PRICE = 10;
    private static final int REASON = 11;
    private static final int TIME_IN_FORCE = 12;
    private static final int FREEZE_PRICE = 13;
    private static final int FIELD_COUNT = 14;

    /** A request, its response and its share of the fills take 22 bytes in a short run, and more as the numbers grow. */
    private static final int MEMORY_BYTES_PER_ROW = 32;

    private static final int CHUNK_LENGTH = 256 << 10;

    private final Tape tape;
    private final ReplayOptions options;
    private final Directory directory;
    private final LongSpool spool;
    private final long[] writtenFields = new long[FIELD_COUNT];
    private final int[] lastWrittenRows = new int[KIND_COUNT];
    private final long originNs = System.nanoTime();
    private long lastWrittenNs = originNs;
    private long recordCount;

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
        beginRecord(row == NO_ROW ? OTHER_EVENT : RESPONSE_EVENT, nowNs, row);
        long[] fields = writtenFields;
        fields[TYPE] = event.eventTypeRaw();
        fields[SEQUENCE] = event.sequence();
        fields[EFFECT] = event.effectRaw();
        // A history has no column for the figures of a rejection, which can be lots.
        fields[AMOUNT] = event.eventTypeRaw() == EventType.REJECTED.value()
                        || event.eventTypeRaw() == EventType.REPLACE_REJECTED.value()
                ? 0
                : event.amount();
        fields[ACCOUNT] = event.account();
        fields[ORDER_ID] = event.orderId();
        fields[TRADE_ID] = event.tradeId();
        fields[CONTRACT] = event.contract();
        fields[SIDE] = event.sideRaw();
        fields[QUANTITY] = event.quantity();
        fields[PRICE] = event.price();
        fields[REASON] = event.reasonRaw();
        fields[TIME_IN_FORCE] = event.timeInForceRaw();
        // The usual values, absent and equal to the price, become -1 and 0. Both steps are reversible.
        fields[FREEZE_PRICE] = swapValues(event.freezePrice() ^ event.price(), ABSENT ^ event.price());
        xorWithRequest(row, fields);
        int presenceMask = 0;
        for (int index = 0; index < FIELD_COUNT; index++) {
            presenceMask |= fields[index] == 0 ? 0 : 1 << index;
        }
        spool.appendLong(presenceMask);
        for (int mask = presenceMask; mask != 0; mask &= mask - 1) {
            spool.appendLong(fields[Integer.numberOfTrailingZeros(mask)]);
        }
    }

    long getRecordCount() {
        return recordCount;
    }

    long getLastRecordNs() {
        return lastWrittenNs;
    }

    /** The replay started at the Unix time {@code startTimeUs}, when {@code System.nanoTime} was {@code startNs}. */
    Reader openReader(long startTimeUs, long startNs) {
        return new Reader(startTimeUs, startNs);
    }

    @Override
    public void close() throws IOException {
        spool.close();
    }

    private void beginRecord(int kind, long nowNs, int row) {
        spool.appendLong((nowNs - lastWrittenNs) * KIND_COUNT + kind);
        spool.appendLong(row - lastWrittenRows[kind]);
        lastWrittenNs = nowNs;
        lastWrittenRows[kind] = row;
        recordCount++;
    }

    private void xorWithRequest(int row, long[] fields) {
        if (row != NO_ROW) {
            fields[ACCOUNT] ^= tape.getAccount(row);
            fields[ORDER_ID] ^= tape.getOrderId(row);
            fields[CONTRACT] ^= tape.getContract(row);
            fields[QUANTITY] ^= tape.getQuantity(row);
            fields[PRICE] ^= tape.getPrice(row);
        }
    }

    /** Maps {@code value} to -1 if it equals {@code other}, and -1 to {@code other}. */
    private static long swapValues(long value, long other) {
        if (value == other) {
            return -1;
        }
        return value == -1 ? other : value;
    }

    /** One pass over the records. */
    final class Reader {
        private final LongSpool.Reader values = spool.openReader();
        private final long[] fields = new long[FIELD_COUNT];
        private final int[] lastRows = new int[KIND_COUNT];
        private final UnaryOperator<String> memberOfAccount = this::findMemberName;
        private final long startTimeUs;
        private final long startNs;
        private long lastReadNs = originNs;
        private @Nullable HistoryRow nextRow;
        private CompletableFuture<List<HistoryRow>> lastRead = CompletableFuture.completedFuture(List.of());

        private Reader(long startTimeUs, long startNs) {
            this.startTimeUs = startTimeUs;
            this.startNs = startNs;
        }

        /** Reads the rows before {@code endTimeUs} that follow those of the previous call, on another thread. */
        CompletableFuture<List<HistoryRow>> readUntilAsync(long endTimeUs) {
            lastRead = lastRead.thenApplyAsync(previousRows -> readUntil(endTimeUs));
            return lastRead;
        }

        private List<HistoryRow> readUntil(long endTimeUs) {
            List<HistoryRow> rows = new ArrayList<>();
            HistoryRow row = nextRow == null ? readRow() : nextRow;
            for (; row != null && row.timeUs() < endTimeUs; row = readRow()) {
                rows.add(row);
            }
            nextRow = row;
            return rows;
        }

        private @Nullable HistoryRow readRow() {
            if (!values.hasRemaining()) {
                return null;
            }
            long header = values.readLong();
            int kind = Math.floorMod(header, KIND_COUNT);
            lastReadNs += Math.floorDiv(header, KIND_COUNT);
            lastRows[kind] += (int) values.readLong();
            int row = lastRows[kind];
            long timeUs = startTimeUs + (lastReadNs - startNs) / 1_000;
            long scheduledUs = row == NO_ROW ? ABSENT : startTimeUs + options.getScheduledNs(tape, row) / 1_000;
            if (kind == RESPONSE_EVENT || kind == OTHER_EVENT) {
                return readEvent(row, timeUs, scheduledUs);
            }
            Action action = tape.getAction(row);
            Reason reason = kind == SENT ? Reason.NONE : Reason.get((short) values.readLong());
            HistoryType type = kind == SENT
                    ? HistoryType.fromAction(action)
                    : HistoryType.fromResponse(action, reason != Reason.NONE);
            return HistoryRow.fromTape(tape, row, type, reason, timeUs, scheduledUs, memberOfAccount);
        }

        private HistoryRow readEvent(int row, long timeUs, long scheduledUs) {
            Arrays.fill(fields, 0);
            for (int mask = (int) values.readLong(); mask != 0; mask &= mask - 1) {
                fields[Integer.numberOfTrailingZeros(mask)] = values.readLong();
            }
            xorWithRequest(row, fields);
            HistoryType type =
                    HistoryType.fromEvent(EventType.get((short) fields[TYPE]), Reason.get((short) fields[REASON]));
            Directory.Account account = Objects.requireNonNull(directory.findAccount((int) fields[ACCOUNT]));
            Effect effect = Effect.get((short) fields[EFFECT]);
            return new HistoryRow(
                    timeUs,
                    type,
                    account.name(),
                    account.member().name(),
                    fields[SEQUENCE],
                    fields[ORDER_ID],
                    keepIf(type == HistoryType.FILLED, fields[TRADE_ID]),
                    fields[CONTRACT] < 0
                            ? ""
                            : directory
                                    .getContracts()
                                    .get((int) fields[CONTRACT])
                                    .name(),
                    Side.get((short) fields[SIDE]),
                    // An order that was rejected before auto was resolved has no effect.
                    effect == Effect.AUTO ? Effect.NULL_VAL : effect,
                    keepIf(type != HistoryType.CANCEL_REJECTED, fields[QUANTITY]),
                    fields[PRICE],
                    fields[AMOUNT],
                    Reason.get((short) fields[REASON]),
                    TimeInForce.get((short) fields[TIME_IN_FORCE]),
                    scheduledUs,
                    swapValues(fields[FREEZE_PRICE], ABSENT ^ fields[PRICE]) ^ fields[PRICE]);
        }

        private String findMemberName(String accountName) {
            Directory.Account account = directory.findAccount(accountName);
            return account == null ? "" : account.member().name();
        }
    }
}
