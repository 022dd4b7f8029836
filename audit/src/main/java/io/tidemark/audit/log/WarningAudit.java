package io.tidemark.audit.log;

import io.tidemark.audit.log.state.LoanBook;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.protocol.wire.MarginCallStatusDecoder;
import io.tidemark.protocol.wire.WarningChangeDecoder;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.warning.LimitKey;
import io.tidemark.reference.warning.Warning;
import io.tidemark.reference.warning.WarningLevels;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** Checks the warnings that a shard sends against their own figures, the lots that the fills give, and its margin calls. */
final class WarningAudit {
    private record Change(int level, long logTimeNs) {}

    private final LoanBook loanBook;
    private final Map<LimitKey, Change> latestChanges = new HashMap<>();

    // By member, whether this entry's warning and its status state a margin call.
    private final Map<Integer, Boolean> announcedCalls = new TreeMap<>();
    private final Map<Integer, Boolean> enforcedCalls = new TreeMap<>();

    WarningAudit(LoanBook loanBook) {
        this.loanBook = loanBook;
    }

    /** Receives the shard's messages to one gateway. */
    void observeSent(DirectBuffer buffer, int offset, long logTimeNs) {
        if (Messages.getTemplateId(buffer, offset) == MarginCallStatusDecoder.TEMPLATE_ID) {
            MarginCallStatusDecoder status = Messages.wrapDecoder(new MarginCallStatusDecoder(), buffer, offset);
            enforcedCalls.put(status.member(), status.inMarginCall() == Flag.TRUE);
        } else if (Messages.getTemplateId(buffer, offset) == WarningChangeDecoder.TEMPLATE_ID) {
            checkWarning(Warning.decodeChange(buffer, offset), logTimeNs);
        }
    }

    void endEntry() {
        enforcedCalls.forEach((member, isInMarginCall) -> {
            if (!isInMarginCall.equals(announcedCalls.get(member))) {
                throw new Violation(
                        AuditedPromise.WARNINGS,
                        "the margin call of member " + member + " has changed without a warning");
            }
        });
        enforcedCalls.clear();
        announcedCalls.clear();
    }

    private void checkWarning(Warning warning, long logTimeNs) {
        LimitKey key = warning.key();
        Change previous = latestChanges.put(key, new Change(warning.level(), logTimeNs));
        if (key.kind() == LimitKind.MARGIN_CALL) {
            announcedCalls.put(key.owner(), warning.level() > 0);
            return;
        }
        boolean isFall = previous != null && warning.level() < previous.level();
        boolean isRise = previous != null && warning.level() > previous.level();
        check(
                warning.level() >= WarningLevels.computeReachedLevel(warning.used(), warning.limit()),
                warning,
                "is below its use");
        check(
                warning.level()
                        <= (isRise
                                ? WarningLevels.computeReachedLevel(warning.used(), warning.limit())
                                : WarningLevels.computeRetainedLevel(warning.used(), warning.limit())),
                warning,
                "is above its use");
        check(
                previous == null
                        || isRise
                        || (isFall && logTimeNs - previous.logTimeNs() >= WarningLevels.MIN_DURATION_NS),
                warning,
                "repeats a level, or falls too soon");
        if (key.product() != LimitKey.NO_PRODUCT) {
            long resource = ResourceIds.getLimit(
                    LimitScope.fromScope(key.scope()),
                    key.owner(),
                    key.product(),
                    key.kind() == LimitKind.LONG_POSITION);
            check(warning.used() >= loanBook.getLoans(resource).heldLots, warning, "omits held lots");
        }
    }

    private static void check(boolean condition, Warning warning, String violation) {
        if (!condition) {
            throw new Violation(AuditedPromise.WARNINGS, warning + " " + violation);
        }
    }
}
