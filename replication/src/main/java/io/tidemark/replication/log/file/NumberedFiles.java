package io.tidemark.replication.log.file;

import io.tidemark.replication.io.Disk;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/** File names that consist of a prefix and a zero-padded number, and so sort numerically. */
public record NumberedFiles(String prefix) {
    private static final int DIGIT_COUNT = 18;

    public String formatName(long number) {
        String digits = Long.toString(number);
        return prefix + "0".repeat(DIGIT_COUNT - digits.length()) + digits;
    }

    /** Returns the numbers of the existing files in ascending order. */
    public List<Long> listNumbers(Disk disk) throws IOException {
        return disk.listFiles().stream()
                .filter(Pattern.compile(prefix + "[0-9]{" + DIGIT_COUNT + "}").asMatchPredicate())
                .map(name -> Long.valueOf(name.substring(prefix.length())))
                .toList();
    }
}
