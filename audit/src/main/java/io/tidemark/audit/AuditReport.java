package io.tidemark.audit;

import io.tidemark.audit.archive.ArchiveCoverage;
import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.audit.log.CheckedInterval;
import io.tidemark.audit.promise.Activity;
import io.tidemark.audit.promise.AuditedPromise;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The result of an audit that found no violation.
 *
 * @param activity what the logs contain
 * @param archive absent if no shard has applied an entry of this release
 * @param falseRejects absent without a history that explains everything in the logs
 * @param notes what could not be checked, and why
 */
public record AuditReport(
        int groupCount,
        long entryCount,
        Activity activity,
        CheckedInterval interval,
        Optional<ArchiveCoverage> archive,
        Set<AuditedPromise> uncheckedPromises,
        Optional<FalseRejectReport> falseRejects,
        List<String> notes) {}
