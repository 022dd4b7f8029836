package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.OrderPreview;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.warning.LimitExcess;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.warning.LimitKey;
import io.tidemark.simulation.check.WarningCheck;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Warnings, the figures of rejections, and previews. */
class WarningTest extends ScriptedTest {
    private static final LimitKey FUNDS = LimitKey.createForMoney(Scope.MEMBER, MEMBER, LimitKind.FUNDS);
    private static final LimitKey MARGIN_CALL = LimitKey.createForMoney(Scope.MEMBER, MEMBER, LimitKind.MARGIN_CALL);
    private static final LimitKey GROUP_LONG = LimitKey.createForLots(Scope.GROUP, 0, 0, /* isLong= */ true);

    @Test
    void fundsFrozenOnSeveralGatewaysCrossBothThresholdsWithinASecond() {
        assertSucceeds(createBuy(0, 3, "100"), createBuy(1, 3, "100"));
        assertLevelAfterASecond(FUNDS, 0);
        assertResponse(createBuy(2, 1, "100"), Reason.NONE);
        assertLevelAfterASecond(FUNDS, 70);
        assertResponse(createBuy(0, 2, "100"), Reason.NONE);
        assertLevelAfterASecond(FUNDS, 90);
        assertThat(describeHistory("M0"))
                .containsExactly("member M0 funds 90 900.00/1000.00", "member M0 funds 70 700.00/1000.00");
    }

    @Test
    void filledLotsNeverCountAsBothWorkingAndHeld() {
        assertSucceeds(createBuy(0, 6, "100"), createBuy(FIRST_GROUP_ACCOUNT + 1, 12, "100"));
        runForMs(1_000);
        assertSucceeds(createSell(COUNTERPARTY, 18, "100"));
        runForMs(2_000);
        assertThat(describeHistory(null)).isEmpty();
        assertThat(new WarningCheck(exchange).verifyWarnings()).isZero();
    }

    @Test
    void groupLimitCountsHeldAndWorkingLotsOnBothEngines() {
        assertSucceeds(createSell(COUNTERPARTY, 8, "100"), createBuy(FIRST_GROUP_ACCOUNT, 8, "100"));
        var order = createOrder(FIRST_GROUP_ACCOUNT + 1, 1, Side.BUY, Effect.OPEN, 6, "99");
        assertResponse(order, Reason.NONE);
        assertLevelAfterASecond(GROUP_LONG, 70);
        assertResponse(createReplace(order, 10, "99"), Reason.NONE);
        assertLevelAfterASecond(GROUP_LONG, 90);
        assertThat(describeHistory("M2"))
                .containsExactly("group G long_position P 90 18/20", "group G long_position P 70 14/20");
        assertThat(describeHistory("M0")).isEmpty();
    }

    @Test
    void lowerLimitWarnsWithoutAnOrder() {
        assertSucceeds(createBuy(COUNTERPARTY, 9, "100"));
        assertSucceeds(createCommand(new Command.SetPositionLimit(Scope.MEMBER, null, "P", 10)));
        assertLevelAfterASecond(LimitKey.createForLots(Scope.MEMBER, 1, 0, /* isLong= */ true), 90);
    }

    @Test
    void accountLimitsWarnAfterAnOrderAMarkAndTheirRemoval() {
        assertSucceeds(
                changeLimits(AccountLimit.Values.NONE
                        .withLimit(AccountLimit.Kind.CREDIT, 500_00)
                        .withLimit(AccountLimit.Kind.MAX_LONG, 4)),
                createSell(COUNTERPARTY, 3, "100"));
        assertResponse(createBuy(0, 3, "100"), Reason.NONE);
        assertAccountWarningsAfterASecond("account A0 long_position P 70");
        assertRejectionFigures(createBuy(0, 2, "100"), Reason.ACCOUNT_POSITION_LIMIT, 3, 2);
        assertThat(previewOrder("A0", createBuy(0, 2, "100")).reason()).isEqualTo(Reason.ACCOUNT_POSITION_LIMIT);

        assertResponse(createMark("150"), Reason.NONE);
        assertAccountWarningsAfterASecond("account A0 credit 90", "account A0 long_position P 70");
        assertRejectionFigures(createBuy(0, 1, "150"), Reason.ACCOUNT_CREDIT_LIMIT, 450_00, 150_00);
        assertThat(previewOrder("A0", createBuy(0, 1, "150")).reason()).isEqualTo(Reason.ACCOUNT_CREDIT_LIMIT);

        runForMs(5_000);
        assertSucceeds(changeLimits(null, AccountLimit.Kind.CREDIT, AccountLimit.Kind.MAX_LONG));
        assertAccountWarningsAfterASecond();
    }

    @Test
    void smallOscillationWarnsOnce() {
        assertSucceeds(createWithdrawal("100"), createBuy(0, 6, "100"));
        oscillateUse(/* quantity= */ 1, /* durationSeconds= */ 12);
        assertThat(describeHistory("M0")).containsExactly("member M0 funds 70 700.00/900.00");
    }

    @Test
    void largeOscillationEndsAWarningOnceInFiveSeconds() {
        oscillateUse(/* quantity= */ 9, /* durationSeconds= */ 12);
        assertThat(describeHistory("M0")).hasSizeBetween(3, 5);
        assertThat(new WarningCheck(exchange).verifyWarnings()).isZero();
    }

    @Test
    void marginCallAndItsEndHaveNoDelay() {
        assertSucceeds(createSell(COUNTERPARTY, 6, "100"), createBuy(0, 6, "100"));
        assertResponse(createMark("90"), Reason.NONE);
        assertLevelAfterASecond(MARGIN_CALL, 100);
        assertResponse(createDeposit("140"), Reason.NONE);
        assertLevelAfterASecond(MARGIN_CALL, 0);
        assertThat(describeHistory("M0"))
                .startsWith("member M0 margin_call 0 540.00/540.00", "member M0 margin_call 100 540.00/400.00");
    }

    @Test
    void rejectionsStateTheUseAndTheNeedBeforeAnyReport() {
        assertResponse(createBuy(0, 7, "100"), Reason.NONE);
        assertRejectionFigures(createBuy(1, 4, "100"), Reason.INSUFFICIENT_FUNDS, 700_00, 400_00);
        var order = createBuy(FIRST_GROUP_ACCOUNT, 17, "100");
        assertResponse(order, Reason.NONE);
        assertRejectionFigures(createBuy(FIRST_GROUP_ACCOUNT + 1, 5, "100"), Reason.GROUP_POSITION_LIMIT, 17, 5);
        assertRejectionFigures(createReplace(order, 21, "100"), Reason.GROUP_POSITION_LIMIT, 17, 4);
        assertRejectionFigures(
                createBuy(COUNTERPARTY, 51, "100"), Reason.MEMBER_POSITION_LIMIT, LimitExcess.UNKNOWN_USE, 51);
    }

    @Test
    void previewEqualsTheFreezeOfTheOrder() {
        assertSucceeds(createSell(COUNTERPARTY, 2, "100"), createBuy(0, 2, "100"));
        assertSucceeds(
                createOrder(COUNTERPARTY, 1, Side.BUY, Effect.OPEN, 2, "100"),
                createOrder(0, 1, Side.SELL, Effect.OPEN, 2, "100"));
        runForMs(1_000);
        for (var order :
                List.of(createClosingSell(0, 1, "100"), createClosingSell(0, 1, "80"), createBuy(0, 2, "110"))) {
            OrderPreview preview = previewOrder("A0", order);
            long frozen = exchange.getFrozenFunds(MEMBER);
            assertSucceeds(order);
            assertThat(preview.reason()).isEqualTo(Reason.NONE);
            assertThat(exchange.getFrozenFunds(MEMBER) - frozen)
                    .as("the freeze of %s", order)
                    .isEqualTo(preview.freeze() + preview.closeReserve());
            exchange.executeRequest(createCancel(order));
            runForMs(1_000);
        }
    }

    @Test
    void previewNamesAFailingCheckAndHidesOtherAccounts() {
        assertThat(previewOrder("A0", createClosingSell(0, 1, "100")).reason()).isEqualTo(Reason.INSUFFICIENT_POSITION);
        assertThat(previewOrder("A0", createBuy(0, 1, "151")).reason()).isEqualTo(Reason.PRICE_LIMIT);
        assertThatThrownBy(() -> previewOrder("A4", createBuy(0, 1, "100"))).hasMessage("unknown account 'A4'");
    }

    private OrderPreview previewOrder(String account, SimulatedRequest.NewOrder order) {
        return new UsageQuery.PreviewOrder(
                        "M0",
                        account,
                        "C" + order.contract(),
                        order.side(),
                        order.effect(),
                        order.quantity(),
                        order.price())
                .readResult(exchange.getGateway(0).getView());
    }

    private SimulatedRequest changeLimits(AccountLimit.@Nullable Values values, AccountLimit.Kind... removedKinds) {
        return createCommand(new Command.SetAccountLimits(
                null, List.of(new AccountLimit.Update("A0", null, values, List.of(removedKinds)))));
    }

    private void assertAccountWarningsAfterASecond(String... expected) {
        runForMs(1_000);
        assertThat(new UsageQuery.ListWarnings("M0", /* history= */ false, Page.Cursor.START)
                        .readResult(exchange.getGateway(0).getView())
                        .rows())
                .map(row -> row.formatName() + " " + row.level())
                .containsExactly(expected);
    }

    private void oscillateUse(long quantity, int durationSeconds) {
        for (int second = 0; second < durationSeconds; second++) {
            var order = createBuy(1, quantity, "100");
            assertResponse(order, Reason.NONE);
            runForMs(500);
            exchange.executeRequest(createCancel(order));
            runForMs(500);
        }
    }

    private void assertRejectionFigures(SimulatedRequest request, Reason reason, long used, long needed) {
        assertResponse(request, reason);
        AuditedEvent event = exchange.getEvents().get(exchange.getEvents().size() - 1);
        assertThat(List.of(event.tradeId(), event.amount())).containsExactly(used, needed);
    }

    private void assertLevelAfterASecond(LimitKey key, int level) {
        runForMs(1_000);
        for (int gateway = 0; gateway < exchange.getLayout().gatewayCount(); gateway++) {
            assertThat(exchange.getGateway(gateway).getWarnings().board.getLevel(key))
                    .as("%s at gateway %d", key, gateway)
                    .isEqualTo(level);
        }
    }

    private List<String> describeHistory(@Nullable String member) {
        var query = new UsageQuery.ListWarnings(member, /* history= */ true, Page.Cursor.START);
        return IntStream.range(0, exchange.getLayout().shardCount())
                .boxed()
                .flatMap(shard -> query.readResult(exchange.getLedger(shard)).rows().stream())
                .map(row -> row.formatName() + " " + row.level() + " " + row.used() + "/" + row.limit())
                .toList();
    }
}
