package io.tidemark.simulation;

import static io.tidemark.protocol.admin.AccountLimit.Values.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A lot's margin in dollars equals its price. Account 1 holds a calendar spread of 20 lots, whose requirement is 200. */
class AccountLimitTest extends ScriptedTest {
    private static final int HEDGER = 1;
    private static final int MINI = 2;
    private static final int OTHER_PRODUCT = 3;

    AccountLimitTest() {
        super(createBooks());
    }

    private static Exchange createBooks() {
        ReferenceData data = ReferenceData.builder()
                .addProduct("P", "0.1", "1", 100_000, 100_000)
                .addProduct("Q", "0.1", "0", 100_000, 100_000)
                .addContract("C0", "P", 0, "10", "0.01", "100", "50", "150", "0", 10)
                .addContract("C1", "P", 1, "10", "0.01", "100", "50", "150", "0", 10)
                .addContract("MINI", "P", 1, "1", "0.01", "100", "50", "150", "0", 1)
                .addContract("D0", "Q", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addMember("M0", "1000000")
                .addMember("M1", "1000000")
                .addAccount("A0", "M0", 0, "")
                .addAccount("A1", "M0", 1, "")
                .addAccount("A2", "M0", 2, "")
                .addAccount("A3", "M1", 2, "")
                .build();
        return new Exchange(
                data,
                CarriedPositions.builder(data)
                        .add(HEDGER, 0, 20, 0)
                        .add(HEDGER, 1, 0, 20)
                        .add(COUNTERPARTY, 0, 0, 20)
                        .add(COUNTERPARTY, 1, 20, 0)
                        .build());
    }

    @BeforeEach
    void checkSnapshots() {
        exchange.enableSnapshotChecks();
    }

    @Test
    void creditCapsMarginAndFreezesToTheCent() {
        assertSucceeds(
                createLimit("A0", Kind.CREDIT, 500_00), createSell(COUNTERPARTY, 2, "100"), createBuy(0, 2, "100"));
        var bid = createBuy(0, 2, "90");
        assertSucceeds(bid);

        assertResponse(createBuy(0, 1, "100.01"), Reason.ACCOUNT_CREDIT_LIMIT);
        assertResponse(createReplace(bid, 4, "90"), Reason.ACCOUNT_CREDIT_LIMIT);
        assertSucceeds(createReplace(bid, 3, "90"));
        assertResponse(createReplace(bid, 3, "101"), Reason.ACCOUNT_CREDIT_LIMIT);
        assertSucceeds(createBuy(2, 100, "90"), createCancel(bid), createBuy(0, 3, "90"));
    }

    @Test
    void higherMarkOrMarginRateUsesCreditAtOnce() {
        assertSucceeds(
                createLimit("A0", Kind.CREDIT, 1_300_00), createSell(COUNTERPARTY, 10, "100"), createBuy(0, 10, "100"));
        assertSucceeds(createOrder(0, OTHER_PRODUCT, Side.BUY, Effect.OPEN, 1, "90"), createMark("112"));

        assertResponse(createOrder(0, OTHER_PRODUCT, Side.BUY, Effect.OPEN, 1, "90"), Reason.ACCOUNT_CREDIT_LIMIT);
        assertSucceeds(createMark("80"), createOrder(0, OTHER_PRODUCT, Side.BUY, Effect.OPEN, 1, "90"));
        assertSucceeds(createCommand(new Command.SetMarginRate("P", 1_300)));
        assertResponse(createOrder(0, OTHER_PRODUCT, Side.BUY, Effect.OPEN, 1, "90"), Reason.ACCOUNT_CREDIT_LIMIT);
    }

    @Test
    void noLimitBlocksOrCancelsACloseThatLowersTheRequirement() {
        assertSucceeds(createSell(COUNTERPARTY, 10, "100"), createBuy(HEDGER, 10, "100"));
        var close = createClosingSell(HEDGER, 4, "120");
        assertSucceeds(close);

        assertSucceeds(createLimits(
                null,
                new AccountLimit.Update(
                        "A1",
                        null,
                        AccountLimit.Values.create(kind -> kind == Kind.SELF_MATCH_ID ? 1L : 0L, List.of()))));

        assertSucceeds(createClosingSell(HEDGER, 4, "120"), createReplace(close, 6, "121"));
        assertThat(describeEvents(close)).containsExactly("accepted 4", "replaced 6");
    }

    @Test
    void closesThatTogetherBreakAHedgeNeedCredit() {
        assertSucceeds(
                createSell(COUNTERPARTY, 5, "100"),
                createBuy(HEDGER, 5, "100"),
                createLimit("A1", Kind.CREDIT, 700_00));
        assertSucceeds(createClosingSell(HEDGER, 5, "120"), createClosingSell(HEDGER, 5, "120"));

        assertResponse(createClosingSell(HEDGER, 5, "120"), Reason.ACCOUNT_CREDIT_LIMIT);
    }

    @Test
    void closeOfOneLegPassesAsFarAsTheCreditCoversItsRise() {
        assertSucceeds(createLimit("A1", Kind.CREDIT, 200_00 + 5 * 90_00));

        assertResponse(createClosingSell(HEDGER, 6, "120"), Reason.ACCOUNT_CREDIT_LIMIT);
        var close = createClosingSell(HEDGER, 5, "120");
        assertSucceeds(close, createLimit("A1", Kind.CREDIT, 600_00));

        assertThat(describeEvents(close)).contains("cancelled 5 account_credit_limit");
        assertSucceeds(createCommand(new Command.SetCloseExemption("M0", true)), createClosingSell(HEDGER, 20, "120"));
    }

    @Test
    void positionLimitCountsWeightedLotsOfOneSideOfAProduct() {
        assertSucceeds(createLimits(
                null,
                new AccountLimit.Update("A0", null, NONE.withLimit(Kind.MAX_LONG, 2)),
                new AccountLimit.Update(
                        "A0", "P", NONE.withLimit(Kind.MAX_LONG, 35).withLimit(Kind.MAX_SHORT, 10))));
        assertSucceeds(
                createSell(COUNTERPARTY, 2, "100"),
                createBuy(0, 2, "100"),
                createOrder(0, 1, Side.BUY, Effect.OPEN, 1, "90"));

        assertResponse(createOrder(0, MINI, Side.BUY, Effect.OPEN, 6, "90"), Reason.ACCOUNT_POSITION_LIMIT);
        assertSucceeds(createOrder(0, MINI, Side.BUY, Effect.OPEN, 5, "90"), createSell(0, 1, "120"));
        assertResponse(createSell(0, 1, "120"), Reason.ACCOUNT_POSITION_LIMIT);
        assertResponse(createOrder(0, OTHER_PRODUCT, Side.BUY, Effect.OPEN, 3, "90"), Reason.ACCOUNT_POSITION_LIMIT);
        assertSucceeds(createOrder(0, OTHER_PRODUCT, Side.SELL, Effect.OPEN, 50, "120"));
    }

    static Stream<Arguments> listOrderLimits() {
        return Stream.of(
                Arguments.of(NONE.withLimit(Kind.MAX_ORDER_QUANTITY, 4), Reason.ACCOUNT_ORDER_SIZE),
                Arguments.of(NONE.withLimit(Kind.MAX_ORDER_VALUE, 4_999_99), Reason.MAX_ORDER_VALUE),
                Arguments.of(NONE.withLimit(Kind.MAX_LONG, 49), Reason.ACCOUNT_POSITION_LIMIT),
                Arguments.of(NONE.withLimit(Kind.CREDIT, 499_99), Reason.ACCOUNT_CREDIT_LIMIT),
                Arguments.of(NONE.withProducts(List.of("Q")), Reason.PRODUCT_NOT_ALLOWED),
                Arguments.of(NONE.withCloseOnly(true), Reason.CLOSE_ONLY));
    }

    @ParameterizedTest
    @MethodSource("listOrderLimits")
    void limitBindsLiveAndNewOrdersUntilItIsRemoved(AccountLimit.Values values, Reason reason) {
        var bid = createBuy(0, 5, "90");
        assertSucceeds(bid);

        assertResponse(createLimits("M0", new AccountLimit.Update("A0", null, values)), Reason.NONE);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();
        assertResponse(createBuy(0, 5, "90"), reason);
        assertThat(describeEvents(bid)).contains("cancelled 5 " + Codes.getCode(reason));
        assertSucceeds(
                createLimits("M0", new AccountLimit.Update("A0", null, null, List.of(Kind.values()))),
                createBuy(0, 5, "90"));
        assertThat(listRows()).isEmpty();
    }

    @Test
    void automaticOrderCannotOpenByAReplaceWhileCloseOnly() {
        assertSucceeds(createLimits(null, new AccountLimit.Update("A1", "P", NONE.withCloseOnly(true))));
        var close = createOrder(HEDGER, 0, Side.SELL, Effect.AUTO, 20, "120");
        assertSucceeds(close);

        assertResponse(createReplace(close, 21, "120"), Reason.CLOSE_ONLY);
        assertSucceeds(createOrder(HEDGER, OTHER_PRODUCT, Side.SELL, Effect.AUTO, 1, "120"));
    }

    @Test
    void stricterLevelBindsAndNeitherChangesTheOther() {
        assertSucceeds(createLimits(
                null,
                new AccountLimit.Update(
                        "A0", null, NONE.withLimit(Kind.MAX_ORDER_QUANTITY, 5).withProducts(List.of("P")))));
        var ownLimits = new AccountLimit.Update(
                "A0",
                "P",
                NONE.withLimit(Kind.MAX_ORDER_QUANTITY, 9)
                        .withLimit(Kind.MAX_SHORT, 10)
                        .withProducts(List.of("P", "Q")));
        assertSucceeds(createLimits("M0", ownLimits));

        assertResponse(createBuy(0, 6, "90"), Reason.ACCOUNT_ORDER_SIZE);
        assertResponse(createSell(0, 2, "120"), Reason.ACCOUNT_POSITION_LIMIT);
        assertResponse(createOrder(0, OTHER_PRODUCT, Side.BUY, Effect.OPEN, 1, "90"), Reason.PRODUCT_NOT_ALLOWED);
        assertSucceeds(createLimits("M0", new AccountLimit.Update("A0", "P", null, List.of(Kind.values()))));
        assertResponse(createBuy(0, 6, "90"), Reason.ACCOUNT_ORDER_SIZE);
        assertThat(listRows())
                .containsExactly(new AccountLimit.Row(
                        "A0",
                        "M0",
                        null,
                        null,
                        NONE.withLimit(Kind.MAX_ORDER_QUANTITY, 5).withProducts(List.of("P"))));
    }

    @Test
    void loweredCreditKeepsTheOldestOrdersOfThousands() {
        var oldest = createBuy(0, 1, "90");
        assertSucceeds(oldest);
        Stream.generate(() -> createBuy(0, 1, "90")).limit(2_500).forEach(exchange::sendRequest);
        exchange.waitUntilQuiescent();

        assertResponse(createLimit("A0", Kind.CREDIT, 799_00), Reason.NONE);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isEqualTo(7);
        assertThat(describeEvents(oldest)).containsExactly("accepted 1");
    }

    @Test
    void fillThatOvertakesTheCancelLeadsToAnotherReview() {
        var older = createBuy(0, 2, "90");
        var newer = createBuy(0, 2, "100");
        assertSucceeds(older, newer);
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        assertResponse(createSell(COUNTERPARTY, 2, "100"), Reason.NONE);

        Call command = exchange.sendRequest(createLimit("A0", Kind.MAX_LONG, 30));
        runForMs(100);
        assertThat(command.isAnswered()).isFalse();
        healFaults();

        assertThat(command.getReason()).isEqualTo(Reason.NONE);
        assertThat(describeEvents(newer)).contains("filled 2");
        assertThat(describeEvents(older)).contains("cancelled 2 account_position_limit");
    }

    @Test
    void transferNeedsTheReceiversCreditButPassesCloseOnly() {
        assertSucceeds(createLimits(
                null,
                new AccountLimit.Update(
                        "A0", null, NONE.withLimit(Kind.CREDIT, 500_00).withCloseOnly(true))));

        assertResponse(
                createCommand(new Command.TransferPosition("A1", "A0", "C0", true, 6, null)), Reason.INVALID_FIELD);
        assertSucceeds(createCommand(new Command.TransferPosition("A1", "A0", "C0", true, 5, null)));
    }

    static Stream<Arguments> listInvalidUpdates() {
        AccountLimit.Values credit = NONE.withLimit(Kind.CREDIT, 1);
        return Stream.of(
                Arguments.of(new AccountLimit.Update("A3", null, credit), "member 'M0' has no account 'A3'"),
                Arguments.of(new AccountLimit.Update("A1", "X", credit), "account 'A1': unknown product 'X'"),
                Arguments.of(
                        new AccountLimit.Update("A1", null, NONE.withProducts(List.of("X"))),
                        "account 'A1': unknown product 'X'"),
                Arguments.of(new AccountLimit.Update("A1", null, NONE), "account 'A1': no limit is set or removed"),
                Arguments.of(
                        new AccountLimit.Update("A1", null, NONE.withLimit(Kind.CREDIT, -1)),
                        "account 'A1': credit -0.01 must be between"),
                Arguments.of(
                        new AccountLimit.Update("A1", null, credit, List.of(Kind.CREDIT)),
                        "account 'A1': credit is given two different values"),
                Arguments.of(
                        new AccountLimit.Update("A0", "P", credit),
                        "account 'A0': credit is given two different values"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidUpdates")
    void invalidUpdateNamesItsCauseAndChangesNothing(AccountLimit.Update update, String expectedError) {
        var validUpdate = new AccountLimit.Update("A0", null, NONE.withLimit(Kind.CREDIT, 2));

        assertRejected(new Command.SetAccountLimits("M0", List.of(validUpdate, update)), expectedError);

        assertThat(listRows()).isEmpty();
    }

    private SimulatedRequest createLimit(String account, Kind kind, long value) {
        return createLimits(null, new AccountLimit.Update(account, null, NONE.withLimit(kind, value)));
    }

    private SimulatedRequest createLimits(@Nullable String owner, AccountLimit.Update... updates) {
        return createCommand(new Command.SetAccountLimits(owner, List.of(updates)));
    }

    private List<AccountLimit.Row> listRows() {
        return exchange.getLedger(0)
                .listAccountLimits(new LedgerRequest.ListAccountLimits(null, null, Page.Cursor.START))
                .rows();
    }
}
