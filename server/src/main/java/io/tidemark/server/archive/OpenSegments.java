package io.tidemark.server.archive;

import io.tidemark.replication.io.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** The files that one query has read last. They stay open until it ends, because an index can take megabytes. */
final class OpenSegments implements Closeable {
    /** A day's statements start in one segment, and rarely span more. */
    private static final int MAX_FILE_COUNT = 4;

    private final Disk disk;
    private final Map<Integer, SegmentFile> filesByNumber = new LinkedHashMap<>();

    OpenSegments(Disk disk) {
        this.disk = disk;
    }

    SegmentFile getFile(int number, long fingerprint) throws IOException {
        SegmentFile file = filesByNumber.get(number);
        if (file == null) {
            if (filesByNumber.size() == MAX_FILE_COUNT) {
                close();
            }
            file = SegmentFile.open(disk, SegmentFile.formatName(number), number, fingerprint);
            filesByNumber.put(number, file);
        }
        return file;
    }

    @Override
    public void close() throws IOException {
        for (SegmentFile file : filesByNumber.values()) {
            file.close();
        }
        filesByNumber.clear();
    }
}
