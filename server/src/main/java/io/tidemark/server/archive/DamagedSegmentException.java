package io.tidemark.server.archive;

import java.io.IOException;

/** A segment's file is missing or fails a checksum, so it must be copied from a peer. */
public final class DamagedSegmentException extends IOException {
    private static final long serialVersionUID = 1;

    private final int segment;

    DamagedSegmentException(int segment, String problem) {
        super("archive file " + SegmentFile.formatName(segment) + " " + problem);
        this.segment = segment;
    }

    int getSegment() {
        return segment;
    }
}
