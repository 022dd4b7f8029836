package io.tidemark.audit;

import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.audit.promise.Activity;
import java.util.List;
import java.util.Optional;

/**
 * The result of an audit that found no violation.
 *
 * @param activity what the logs contain
 * @param falseRejects absent without a history that explains everything in the logs
 * @param notes what could not be checked, and why
 */
public record AuditReport(
        int groupCount,
        long entryCount,
        Activity activity,
        Optional<FalseRejectReport> falseRejects,
        List<String> notes) {}
