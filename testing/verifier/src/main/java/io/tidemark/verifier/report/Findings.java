package io.tidemark.verifier.report;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The result of a verification: how often each promise was checked, and the first violations of each. */
public final class Findings {
    private static final int MAX_EXAMPLE_COUNT = 3;

    private static final class Tally {
        final List<String> examples = new ArrayList<>();
        long checkCount;
        long violationCount;
    }

    private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);
    private final List<String> notes = new ArrayList<>();

    public Findings() {
        EnumSet.allOf(Promise.class).forEach(this::getTally);
    }

    public List<Promise> listViolatedPromises() {
        return tallies.keySet().stream()
                .filter(promise -> getTally(promise).violationCount > 0)
                .toList();
    }

    /** Returns the promises that the input gave no opportunity to violate. */
    public List<Promise> listUncheckedPromises() {
        return tallies.keySet().stream()
                .filter(promise -> getTally(promise).checkCount == 0)
                .toList();
    }

    /** Returns what could not be checked. */
    public List<String> getNotes() {
        return List.copyOf(notes);
    }

    public String formatReport() {
        StringBuilder report = new StringBuilder();
        tallies.forEach((promise, tally) -> {
            report.append(String.format(
                    Locale.ROOT,
                    "%-24s %,13d checks %,9d violations%s%n",
                    promise.name().toLowerCase(Locale.ROOT),
                    tally.checkCount,
                    tally.violationCount,
                    tally.checkCount == 0 ? "  NOT CHECKED" : ""));
            tally.examples.forEach(
                    example -> report.append("    ").append(example).append('\n'));
        });
        notes.forEach(note -> report.append("Note: ").append(note).append('\n'));
        return report.toString();
    }

    /** Records a violation unless {@code holds}, and returns {@code holds}. {@code evidence} is formatted only then. */
    public boolean checkRule(Promise promise, boolean holds, String rule, Object evidence) {
        Tally tally = getTally(promise);
        tally.checkCount++;
        if (!holds && tally.violationCount++ < MAX_EXAMPLE_COUNT) {
            tally.examples.add("expected that " + rule + ": " + evidence);
        }
        return holds;
    }

    public void addNote(String note) {
        notes.add(note);
    }

    private Tally getTally(Promise promise) {
        return tallies.computeIfAbsent(promise, key -> new Tally());
    }
}
