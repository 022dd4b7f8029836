package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/** File names that consist of a prefix and a zero-padded number, and so sort numerically. */
record NumberedFiles(String prefix) {
    private static final int DIGIT_COUNT = 18;

    String formatName(long number) {
        String digits = Long.toString(number);
        return prefix + "0".repeat(DIGIT_COUNT - digits.length()) + digits;
    }

    /** Returns the numbers of the existing files in ascending order. */
    List<Long> listNumbers(Disk disk) throws IOException {
        return disk.listFiles().stream()
                .filter(Pattern.compile(prefix + "[0-9]{" + DIGIT_COUNT + "}").asMatchPredicate())
                .map(name -> Long.valueOf(name.substring(prefix.length())))
                .toList();
    }
}
