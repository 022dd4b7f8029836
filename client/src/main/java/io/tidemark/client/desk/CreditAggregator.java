package io.tidemark.client.desk;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.HeldFunds;
import io.tidemark.protocol.admin.LedgerFunds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the shards' figures with what the holders report, since no group knows a member's total frozen amount. The
 * reads are not simultaneous, so each holder's report is capped at its loan, and the parts always sum to the equity.
 */
final class CreditAggregator {
    private final GroupLayout layout;
    private final Map<Integer, Map<Integer, HeldFunds>> reportsByHolder = new HashMap<>();

    private CreditAggregator(GroupLayout layout, Map<Integer, List<HeldFunds>> reports) {
        this.layout = layout;
        reports.forEach((holder, rows) -> reportsByHolder.put(
                holder, rows.stream().collect(Collectors.toMap(HeldFunds::memberIndex, row -> row))));
    }

    /** Joins the {@code shardRows} of {@code member}, or of all members if it is null, with the holders' reports, in index order. */
    static List<MemberCredit> readCredit(GroupCalls calls, @Nullable String member, List<LedgerFunds> shardRows)
            throws IOException {
        List<LedgerFunds> funds = shardRows.stream()
                .sorted(Comparator.comparingInt(LedgerFunds::memberIndex))
                .toList();
        IntStream holders = funds.stream()
                .flatMap(row -> row.loans().stream())
                .filter(loan -> loan.inDoubt() < loan.outstanding())
                .mapToInt(LedgerFunds.Loan::group)
                .distinct();
        var aggregator = new CreditAggregator(
                calls.getLayout(), calls.callReachable(holders, new AdminRequest.GetHeldFunds(member)));
        return funds.stream().map(aggregator::locateCredit).toList();
    }

    private MemberCredit locateCredit(LedgerFunds funds) {
        List<MemberCredit.Holding> holdings = new ArrayList<>();
        long frozen = funds.blocked();
        long inDoubt = 0;
        for (LedgerFunds.Loan loan : funds.loans()) {
            MemberCredit.Holding holding = splitLoan(funds.memberIndex(), loan);
            holdings.add(holding);
            inDoubt += holding.inDoubt();
            if (layout.getRole(loan.group()) == Role.GATEWAY) {
                frozen += holding.frozen() + holding.inDoubt();
            }
        }
        var figures = new MemberFigures(
                funds.member(),
                funds.recordedEquity(),
                funds.markedEquity(),
                frozen,
                funds.collected(),
                funds.requirement(),
                funds.marginCall(),
                funds.recordedEquity() - frozen - funds.collected(),
                funds.pendingLoss(),
                funds.pendingMargin(),
                funds.cash(),
                inDoubt,
                Math.max(0, funds.withdrawableEquity() - funds.requirement() - frozen));
        return new MemberCredit(figures, funds.pool(), holdings);
    }

    private MemberCredit.Holding splitLoan(int member, LedgerFunds.Loan loan) {
        String holder = layout.getGroupName(loan.group());
        Map<Integer, HeldFunds> reports = reportsByHolder.get(loan.group());
        if (reports == null) {
            return new MemberCredit.Holding(holder, 0, 0, 0, loan.outstanding());
        }
        HeldFunds report = reports.getOrDefault(member, new HeldFunds(member, 0, 0));
        long reachable = loan.outstanding() - loan.inDoubt();
        long frozen = Math.min(report.frozen(), reachable);
        long idle = Math.min(report.idle(), reachable - frozen);
        return new MemberCredit.Holding(holder, idle, frozen, reachable - frozen - idle, loan.inDoubt());
    }
}
