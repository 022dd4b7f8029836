package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.warning.LimitKey;
import io.tidemark.reference.warning.WarningAudience;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Account limits and protections together with corrections, moves and replaces. A lot's value is ten times its price. */
class LimitInteractionTest extends ScriptedTest {
    @BeforeEach
    void fundMember() {
        exchange.enableSnapshotChecks();
        assertSucceeds(createDeposit("1000000"));
    }

    /** B1050. */
    @ParameterizedTest
    @CsvSource({"MAX_LONG,10,account_position_limit", "CREDIT,100000,account_credit_limit"})
    void bustBeyondAnAccountLimitCancelsTheOrdersThatNoLongerFit(Kind kind, long limit, String reason) {
        assertSucceeds(createLimit(kind, limit), createSell(COUNTERPARTY, 6, "100"), createBuy(0, 6, "100"));
        assertSucceeds(createBuy(COUNTERPARTY, 6, "100"), createClosingSell(0, 6, "100"));
        long tradeId = exchange.getEvents().stream()
                .mapToLong(AuditedEvent::tradeId)
                .max()
                .orElseThrow();
        var olderBid = createBuy(0, 4, "99");
        var newerBid = createBuy(0, 6, "99");
        assertSucceeds(olderBid, newerBid);

        assertSucceeds(createCommand(new Command.BustTrade(
                tradeId,
                /* tradingDay= */ 1,
                "C0",
                6,
                Prices.parse("100"),
                new Command.TradeSide("A3", Effect.OPEN),
                new Command.TradeSide("A0", Effect.CLOSE))));

        assertThat(describeEvents(olderBid)).containsExactly("accepted 4");
        assertThat(describeEvents(newerBid)).containsExactly("accepted 6", "cancelled 6 " + reason);
    }

    /** B1051. After the lower margin rate, the order's freeze covers the higher price. */
    @Test
    void replaceThatNeedsNoFundsCannotExceedTheAccountsOrderValue() {
        var offer = createSell(0, 5, "100");
        assertSucceeds(
                createLimit(Kind.MAX_ORDER_VALUE, 5_000_00), offer, createCommand(new Command.SetMarginRate("P", 500)));

        assertResponse(createReplace(offer, 5, "140"), Reason.MAX_ORDER_VALUE);
        assertSucceeds(createReplace(offer, 3, "140"), createMark("120"), createReplace(offer, 2, "140"));
    }

    /** B1052. */
    @Test
    void movedAccountHasItsUseAndItsWarningsOnlyAtItsNewGateway() {
        assertSucceeds(createLimit(Kind.MAX_LONG, 10), createSell(COUNTERPARTY, 9, "100"), createBuy(0, 9, "100"));
        runForMs(1_000);
        LimitKey key = LimitKey.createForLots(Scope.ACCOUNT, 0, 0, /* isLong= */ true);
        WarningAudience source = exchange.getGateway(0).getWarnings().audience;
        long version = source.getVersion();
        assertThat(source.isVisible(key, member -> true, /* accounts= */ null)).isTrue();

        assertSucceeds(createCommand(new Command.MoveAccount("A0", 1)));
        runForMs(1_000);

        assertThat(readRows(new UsageQuery.ListUsage("M0", "A0", /* product= */ null, Page.Cursor.START)))
                .containsExactly("account A0 credit 900.00", "account A0 long_position P 9");
        assertThat(readRows(new UsageQuery.ListWarnings("M0", /* history= */ false, Page.Cursor.START)))
                .containsExactly("account A0 long_position P 9");
        assertThat(source.isVisible(key, member -> true, /* accounts= */ null)).isFalse();
        assertThat(source.getVersion()).isGreaterThan(version);
    }

    /** B1053. */
    @Test
    void previewNamesAnUnavailableEngine() {
        var query = new UsageQuery.PreviewOrder("M0", "A0", "C0", Side.BUY, Effect.OPEN, 1, Prices.parse("100"));
        assertThat(query.readResult(exchange.getGateway(0).getView()).reason()).isEqualTo(Reason.NONE);

        exchange.getCluster().blockGroupLink(exchange.getLayout().getEngineGroup(0), 0);
        runForMs(3_000);

        assertThat(query.readResult(exchange.getGateway(0).getView()).reason()).isEqualTo(Reason.ENGINE_UNAVAILABLE);
        assertResponse(createBuy(0, 1, "100"), Reason.ENGINE_UNAVAILABLE);
    }

    private Stream<String> readRows(UsageQuery<Page<LimitUse>> query) {
        return IntStream.range(0, exchange.getLayout().gatewayCount())
                .boxed()
                .flatMap(
                        gateway -> query.readResult(exchange.getGateway(gateway).getView()).rows().stream())
                .map(row -> row.formatName() + " " + row.used());
    }

    private SimulatedRequest createLimit(Kind kind, long limit) {
        return createCommand(new Command.SetAccountLimits(
                null, List.of(new AccountLimit.Update("A0", null, AccountLimit.Values.NONE.withLimit(kind, limit)))));
    }
}
