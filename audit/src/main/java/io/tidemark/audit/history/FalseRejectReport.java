package io.tidemark.audit.history;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.protocol.Codes;
import io.tidemark.workload.history.HistoryRow;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;

/**
 * The result of a {@link FalseRejectCounter}.
 *
 * @param countsByMember by name, in the order of {@code members.csv}
 * @param unusableDepositReject the first rejection that shows that a deposit was not usable within 1 second
 * @param unavailableDepositReject the first rejection with {@code credit_unavailable} that would show it, if no group was
 *     unreachable
 */
public record FalseRejectReport(
        Map<String, RejectCounts> countsByMember,
        Optional<HistoryRow> unusableDepositReject,
        Optional<HistoryRow> unavailableDepositReject) {
    /** Throws a {@link Violation} if a deposit was not usable in time. */
    public void checkDeposits() {
        unusableDepositReject.ifPresent(row -> {
            throw new Violation(AuditedPromise.DEPOSIT_USABLE, describeDepositReject(row));
        });
    }

    /** Returns why the history cannot show that all deposits were usable in time, if it cannot. */
    public Optional<String> findDepositNote() {
        return unavailableDepositReject.map(row -> describeDepositReject(row)
                + ". That is a violation unless a group that the order needs was cut off or had no majority");
    }

    private static String describeDepositReject(HistoryRow row) {
        return "order %d of account %s was rejected with %s, although a deposit acknowledged over 1 s before covers it"
                .formatted(row.orderId(), row.account(), Codes.getCode(row.reason()));
    }

    public RejectCounts getTotal() {
        Collection<RejectCounts> counts = countsByMember.values();
        return new RejectCounts(
                counts.stream().mapToLong(RejectCounts::orderCount).sum(),
                counts.stream().mapToLong(RejectCounts::falseRejectCount).sum(),
                counts.stream().mapToLong(RejectCounts::contendedRejectCount).sum());
    }
}
