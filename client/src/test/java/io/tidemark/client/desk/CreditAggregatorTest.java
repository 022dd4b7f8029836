package io.tidemark.client.desk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.AdminCaller;
import io.tidemark.client.OutcomeUnknownException;
import io.tidemark.client.desk.MemberCredit.Holding;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.HeldFunds;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerFunds.Loan;
import io.tidemark.protocol.admin.Page;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CreditAggregatorTest {
    private static final GroupLayout LAYOUT = new GroupLayout(3, 1, 1);

    @Test
    void reportsAreCappedAtTheLoanAndAnUnreachableGatewaysLoanCountsAsFrozen() throws IOException {
        List<Loan> loans = List.of(new Loan(0, 100, 0), new Loan(1, 100, 0), new Loan(2, 70, 0), new Loan(3, 5, 5));
        var funds = new LedgerFunds("M", 0, 1_000, 1_000, 1_000, 200, 200, 0, 0, 0, 525, loans, 900, 0);
        var cluster = new FixedResults(Map.of(
                0,
                List.of(new HeldFunds(0, 30, 60)),
                1,
                List.of(new HeldFunds(0, 50, 120)),
                LAYOUT.getShardGroup(0),
                new Page<>(List.of(funds), null)));

        MemberCredit credit = new MemberQueries(cluster).getCredit("M");

        assertThat(credit.holdings())
                .containsExactly(
                        new Holding("gateway-0", 30, 60, 10, 0),
                        new Holding("gateway-1", 0, 100, 0, 0),
                        new Holding("gateway-2", 0, 0, 0, 70),
                        new Holding("engine-0", 0, 0, 0, 5));
        assertThat(credit.figures())
                .returns(900L - 200 - 230, MemberFigures::withdrawable)
                .returns(230L, MemberFigures::frozen)
                .returns(570L, MemberFigures::available)
                .returns(75L, MemberFigures::inDoubt);
    }

    @Test
    void fundsThatTheShardBlocksCountAsFrozenAndStayInThePool() throws IOException {
        var funds = new LedgerFunds("M", 0, 1_000, 1_000, 1_000, 200, 200, 0, 0, 0, 800, List.of(), 1_000, 300);
        var cluster = new FixedResults(Map.of(LAYOUT.getShardGroup(0), new Page<>(List.of(funds), null)));

        MemberCredit credit = new MemberQueries(cluster).getCredit("M");

        assertThat(credit.pool()).isEqualTo(1_000 - 200);
        assertThat(credit.figures()).returns(300L, MemberFigures::frozen).returns(500L, MemberFigures::available);
    }

    /** Each group answers every request with its one result, or times out if it has none. */
    private record FixedResults(Map<Integer, Object> resultsByGroup) implements AdminCaller {
        @Override
        public GroupLayout getLayout() {
            return LAYOUT;
        }

        @Override
        public <R> CompletableFuture<R> call(int group, AdminRequest<R> request, Duration timeout) {
            return resultsByGroup.containsKey(group)
                    ? CompletableFuture.completedFuture(
                            AdminJson.readResult(AdminJson.write(resultsByGroup.get(group)), request))
                    : CompletableFuture.failedFuture(new OutcomeUnknownException("timeout", null));
        }
    }
}
