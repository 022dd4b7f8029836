package io.tidemark.benchmarks.scenario;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.client.desk.MemberFigures;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.workload.history.HistoryRow;
import java.util.List;
import java.util.stream.IntStream;

/** The members' figures computed from scratch, from the exchange files and the fills of a history without transfers. */
final class ExpectedCorrection {
    private final ReferenceData referenceData;
    private final PositionStore positions;
    private final PortfolioCalculator calculator;

    ExpectedCorrection(Exchange exchange) {
        referenceData = exchange.referenceData();
        positions = exchange.createPositionStore(account -> true);
        calculator = new PortfolioCalculator(referenceData);
    }

    void addFill(HistoryRow fill) {
        int contract = referenceData.requireContract(fill.contract());
        AuditedEvent.fromRow(fill, referenceData.requireAccount(fill.account()), contract)
                .applyFill(positions, referenceData);
    }

    void setMark(int contract, long price) {
        calculator.setMark(contract, price);
    }

    /** Returns the number of {@code members} with a figure that is off by a cent or more. */
    long countDifferences(List<MemberFigures> members) {
        long[] requirements = new long[referenceData.getMemberCount()];
        long[] profits = new long[requirements.length];
        for (int account = 0; account < referenceData.getAccountCount(); account++) {
            requirements[referenceData.getAccountMember(account)] += calculator.computeRequirement(positions, account);
            profits[referenceData.getAccountMember(account)] += calculator.computeProfit(positions, account);
        }
        return IntStream.range(0, requirements.length)
                .filter(member -> !hasFigures(
                        members.get(member),
                        referenceData.getMember(member).equityCents(),
                        requirements[member],
                        MarginMath.roundDownToCents(profits[member])))
                .count();
    }

    private static boolean hasFigures(MemberFigures actual, long cash, long requirement, long profit) {
        return actual.requirement() == requirement
                && actual.collected() + actual.pendingMargin() == requirement
                && actual.markedEquity() == cash + profit
                && actual.recordedEquity() - actual.pendingLoss() == Math.max(0, cash + Math.min(0, profit))
                && actual.marginCall() == Math.max(0, requirement - cash - profit);
    }
}
