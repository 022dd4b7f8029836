package io.tidemark.trail.file;

import com.github.luben.zstd.ZstdCompressCtx;
import io.tidemark.client.core.Directory;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.reference.csv.CsvWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayList;

/** The uncommitted events of one part, as they arrived. The receiving thread only copies them, and another one formats and compresses. */
public final class PartBuffer {
    /** Bounds what a search decompresses for one row. */
    static final int MAX_FRAME_ROW_COUNT = 4_096;

    static final int MAX_FRAME_LENGTH = MAX_FRAME_ROW_COUNT * 1_024;

    private static final int COMPRESSION_LEVEL = 1;
    private static final int SLOT_LENGTH = AccountEventDecoder.BLOCK_LENGTH + Integer.BYTES;

    private final LocalDate date;
    private final int part;
    private final ExpandableArrayBuffer events = new ExpandableArrayBuffer();
    private final List<Directory.Account> accounts = new ArrayList<>();
    private final List<String> users = new ArrayList<>();

    public PartBuffer(LocalDate date, int part) {
        this.date = date;
        this.part = part;
    }

    /** {@code user} is empty if the event has none. */
    public void addEvent(int gateway, AccountEventDecoder event, Directory.Account account, String user) {
        int offset = accounts.size() * SLOT_LENGTH;
        events.putInt(offset + AccountEventDecoder.BLOCK_LENGTH, gateway);
        events.putBytes(offset, event.buffer(), event.offset(), AccountEventDecoder.BLOCK_LENGTH);
        accounts.add(account);
        users.add(user);
    }

    String getDataFile() {
        return TrailLayout.getDataFile(date, part);
    }

    String getIndexFile() {
        return TrailLayout.getIndexFile(date, part);
    }

    /** Writes whole frames to {@code data}, the first with a header row if {@code isNewFile}, and their records to {@code index}. */
    void encodeFrames(
            List<Directory.Contract> contracts,
            boolean isNewFile,
            ByteArrayOutputStream data,
            ByteArrayOutputStream index)
            throws IOException {
        var event = new AccountEventDecoder();
        var text = new ByteArrayOutputStream();
        var orderHashes = new LongArrayList();
        try (var compressor = new ZstdCompressCtx()) {
            compressor.setLevel(COMPRESSION_LEVEL).setChecksum(true);
            for (int firstRow = 0; firstRow < accounts.size(); firstRow += MAX_FRAME_ROW_COUNT) {
                try (var writer = new CsvWriter(text, isNewFile && firstRow == 0 ? TrailRow.COLUMNS : List.of())) {
                    for (int row = firstRow; row < Math.min(accounts.size(), firstRow + MAX_FRAME_ROW_COUNT); row++) {
                        event.wrap(
                                events,
                                row * SLOT_LENGTH,
                                AccountEventDecoder.BLOCK_LENGTH,
                                AccountEventDecoder.SCHEMA_VERSION);
                        int gateway = events.getInt(row * SLOT_LENGTH + AccountEventDecoder.BLOCK_LENGTH);
                        String contract = event.contract() < 0
                                ? ""
                                : contracts.get(event.contract()).name();
                        TrailRow.writeEvent(event, gateway, accounts.get(row), users.get(row), contract, writer);
                        orderHashes.addLong(
                                FrameIndex.hashOrder(accounts.get(row).name(), event.orderId()));
                    }
                }
                byte[] frame = compressor.compress(text.toByteArray());
                data.writeBytes(frame);
                index.writeBytes(FrameIndex.encodeRecord(frame.length, orderHashes));
                text.reset();
                orderHashes.clear();
            }
        }
    }
}
