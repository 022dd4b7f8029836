package io.tidemark.audit.archive;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.archive.ArchiveDay;
import io.tidemark.ledger.archive.ArchiveSegment;
import io.tidemark.ledger.archive.ArchiveState;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.archive.DamagedSegmentException;
import io.tidemark.server.archive.SegmentFile;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** Checks one shard's archive files against its log and against each other, and reconciles the statements. It only reads. */
public final class ArchiveAudit {
    private static final int MAJORITY = ReplicaIds.REPLICA_COUNT / 2 + 1;

    private final Exchange opening;
    private final Ledger ledger;
    private final Map<Integer, Long> replayedChecksums = new HashMap<>();

    public ArchiveAudit(Exchange opening, Ledger ledger) {
        this.opening = opening;
        this.ledger = ledger;
    }

    /** Called after each replayed entry, so that every segment that the log seals can be compared with its files. */
    public void observeSealedSegments() {
        ArchiveState archive = ledger.getArchive();
        for (int number = archive.getStoredSegmentEnd(); number < archive.getSealedSegmentEnd(); number++) {
            if (!replayedChecksums.containsKey(number)) {
                replayedChecksums.put(number, computeChecksum(archive.getSegment(number)));
            }
        }
    }

    /**
     * Reads every retained segment from every replica, or throws a {@link Violation}. Returns nothing before the first entry.
     *
     * @param disksByNode the archive directories that exist, by the name of their node
     * @param notes receives a line for each replica that lacks segments
     */
    public Optional<ArchiveCoverage> checkArchive(Map<String, Disk> disksByNode, Consumer<String> notes) {
        ArchiveState archive = ledger.getArchive();
        if (!archive.isStarted()) {
            return Optional.empty();
        }
        var reconciliation = new Reconciliation(opening, ledger.getReferenceData(), archive.getFirstDay());
        Map<String, List<String>> problemsByNode = new TreeMap<>();
        for (ArchiveDay day : archive.listDays()) {
            for (int number = day.firstSegment(); number < archive.getSegmentEnd(day); number++) {
                reconciliation.addSegment(
                        number < archive.getStoredSegmentEnd()
                                ? readCopies(number, disksByNode, problemsByNode)
                                : archive.getSegment(number));
            }
            reconciliation.finishDay(day);
        }
        problemsByNode.forEach((node, problems) ->
                notes.accept("%s lacks %d archive segments: %s".formatted(node, problems.size(), problems.get(0))));
        return Optional.of(reconciliation.getCoverage());
    }

    private ArchiveSegment readCopies(
            int number, Map<String, Disk> disksByNode, Map<String, List<String>> problemsByNode) {
        ArchiveSegment segment = null;
        String reference = "the log";
        // Behind the retained log, only the state's fingerprint shows a file of another history.
        long fingerprint = replayedChecksums.containsKey(number)
                ? ArchiveSegment.NO_FINGERPRINT
                : ledger.getArchive().getFingerprint(number);
        List<String> damagedNodes = new ArrayList<>();
        for (Map.Entry<String, Disk> node : disksByNode.entrySet()) {
            try (SegmentFile file = SegmentFile.open(node.getValue(), number, fingerprint)) {
                segment = file.readSegment();
                long checksum = computeChecksum(segment);
                Long expectedChecksum = replayedChecksums.putIfAbsent(number, checksum);
                if (expectedChecksum == null) {
                    reference = node.getKey();
                } else if (expectedChecksum != checksum) {
                    throw new Violation(
                            AuditedPromise.DURABILITY,
                            "%s of %s differs from the records of %s"
                                    .formatted(SegmentFile.formatName(number), node.getKey(), reference));
                }
            } catch (DamagedSegmentException damage) {
                damagedNodes.add(node.getKey());
                problemsByNode
                        .computeIfAbsent(node.getKey(), name -> new ArrayList<>())
                        .add(damage.getMessage());
            } catch (IOException error) {
                throw new UncheckedIOException(node.getKey() + ": " + error.getMessage(), error);
            }
        }
        if (segment == null || disksByNode.size() - damagedNodes.size() < MAJORITY) {
            throw new Violation(
                    AuditedPromise.DURABILITY,
                    "%s is intact on only %d replicas; it is missing or damaged on %s"
                            .formatted(
                                    SegmentFile.formatName(number),
                                    disksByNode.size() - damagedNodes.size(),
                                    damagedNodes));
        }
        return segment;
    }

    private static long computeChecksum(ArchiveSegment segment) {
        var checksum = new CRC32C();
        try {
            segment.writeSnapshot(
                    new DataOutputStream(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum)));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return checksum.getValue();
    }
}
