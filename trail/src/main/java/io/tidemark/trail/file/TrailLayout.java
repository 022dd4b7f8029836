package io.tidemark.trail.file;

import java.time.LocalDate;

/** The names in a trail's directory. All events of one account and one UTC date are in one <em>part</em>. */
public final class TrailLayout {
    /** Of a cluster's trail, beside its topology file. */
    public static final String DIRECTORY_NAME = "trail";

    public static final int PART_COUNT = 16;

    static final String CHECKPOINT_FILE = "checkpoint.json";
    static final String GAP_FILE = "gaps.csv";
    static final String LOCK_FILE = "recorder.lock";

    private TrailLayout() {}

    /** The part follows from the name alone, so it survives a change of the account's gateway. */
    public static int getPart(String account) {
        return Math.floorMod(account.hashCode(), PART_COUNT);
    }

    static String getDataFile(LocalDate date, int part) {
        return "%s/part-%02d.csv.zst".formatted(date, part);
    }

    static String getIndexFile(LocalDate date, int part) {
        return "%s/part-%02d.index".formatted(date, part);
    }
}
