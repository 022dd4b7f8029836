package io.tidemark.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.verifier.report.Findings;
import io.tidemark.verifier.report.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test shows that a correct history passes, and then plants one violation in it. */
class VerifierTest {
    private final HistoryBuilder script = new HistoryBuilder();

    @TempDir
    Path directory;

    @Test
    void moneySpentAtTwoGatewaysIsFound() throws IOException {
        script.placeOrder("A1", 6, "");
        script.placeOrder("A2", 4, "contract=X2");
        assertPlantedViolation(() -> script.placeOrder("A2", 1, ""), Promise.MARGIN_WITHIN_EQUITY);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "scope,id,product,limit\nMember,B,X,40\n",
                "scope,id,product,limit\nmember, B ,X,40\n",
                "\uFEFFScope,ID,,,Product,Limit\n\nMEMBER,B,,,X,40\n"
            })
    void limitOverrideAppliesInAnySpelling(String content) throws IOException {
        script.exchangeFiles.put("limits.csv", content);
        script.placeOrder("B1", 40, "");
        assertPlantedViolation(() -> script.placeOrder("B1", 1, ""), Promise.POSITION_LIMITS);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "limits.csv|scope,id,product,limit/account,B,X,4|scope 'account'",
                "limits.csv|scope,id,product,limit/member,G,X,4|id 'G'",
                "limits.csv|scope,id,product,limit/group,B,X,4|id 'B'",
                "limits.csv|scope,id,product,limit/member,B,Y,4|product 'Y'",
                "accounts.csv|account,member,gateway,group/A1,Z,0,|member 'Z'",
                "accounts.csv|account,member,gateway,group/\"A1\",A,0,|quote",
                "accounts.csv|account,member,gateway,group/A2,A,0,|account 'A1'"
            })
    void inputThatWouldEscapeTheChecksIsRefused(String fileName, String lines, String expectedMessage) {
        script.exchangeFiles.put(fileName, lines.replace('/', '\n'));
        script.placeOrder("A1", 11, "");

        assertThatThrownBy(() -> script.createVerifier(directory, Duration.ZERO))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"side=sell", "contract=X2", "effect=close"})
    void eventWithOtherTermsThanItsOrderIsFound(String field) throws IOException {
        Map<String, String> order = script.placeOrder("A1", 1, "");
        assertPlantedViolation(
                () -> script.receiveRow(
                        script.sendRequest(order, "type=cancel"), "type=cancelled reason=cancel_requested " + field),
                Promise.MATCHING);
    }

    /** B833. The client's own responses have no sequence number. */
    @Test
    void clientThatReportsALiveOrderAsUnknownIsFound() throws IOException {
        Map<String, String> liveOrder = script.placeOrder("A1", 1, "");
        Map<String, String> refusedOrder = script.sendOrder("A1", 1, "");
        script.receiveRow(refusedOrder, "type=rejected reason=overloaded sequence=");
        String response = "type=cancel_rejected reason=unknown_order sequence=";
        script.receiveRow(script.sendRequest(refusedOrder, "type=cancel"), response);

        assertPlantedViolation(
                () -> script.receiveRow(script.sendRequest(liveOrder, "type=cancel"), response), Promise.DURABILITY);
    }

    @Test
    void iocOrderThatIsAcceptedForTheDayIsFound() throws IOException {
        assertPlantedViolation(
                () -> script.receiveRow(
                        script.sendOrder("A1", 1, "time_in_force=ioc"),
                        "type=accepted freeze_price=100 amount=10 time_in_force=day"),
                Promise.MATCHING);
    }

    @Test
    void transferThatIsAcknowledgedWithAnotherAmountIsFound() throws IOException {
        assertPlantedViolation(
                () -> script.receiveRow(
                        script.sendRequest(Map.of(), "type=withdraw member=A order_id=1 amount=70"),
                        "type=withdrawn amount=7"),
                Promise.EXACTLY_ONCE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"expired", "filled"})
    void expiryOfPartOfAPositionIsFoundUnderEitherType(String type) throws IOException {
        script.buyLots("A1", 6);
        String fields = "type=" + type + " reason=expired order_id=0 contract=X1 effect=close scheduled_us= price=100 ";
        script.receiveRow(Map.of("account", "A1"), fields + "side=sell quantity=6");
        assertPlantedViolation(
                () -> script.receiveRow(Map.of("account", "B1"), fields + "side=buy quantity=5"), Promise.EXACTLY_ONCE);
    }

    @Test
    void markOfAnUnknownContractHasNoEffect() throws IOException {
        script.sendRequest(Map.of(), "type=mark contract=NOTHING price=100");
        script.placeOrder("A1", 10, "");
        assertPlantedViolation(() -> script.placeOrder("A2", 1, ""), Promise.MARGIN_WITHIN_EQUITY);
    }

    @Test
    void collectedMarginSpentAgainIsFound() throws IOException {
        script.buyLots("A1", 6);
        script.placeOrder("A2", 4, "");
        assertPlantedViolation(() -> script.placeOrder("A2", 1, ""), Promise.MARGIN_WITHIN_EQUITY);
    }

    @Test
    void orderIdsMustIncreaseInTheOrderSentButNotInTheOrderAccepted() throws IOException {
        Map<String, String> overtaken = script.sendOrder("A1", 1, "order_id=7");
        script.placeOrder("A1", 1, "order_id=9");
        script.acceptOrder(overtaken);
        assertPlantedViolation(() -> script.placeOrder("A1", 1, "order_id=8"), Promise.EXACTLY_ONCE);
    }

    @Test
    void unfundedReplaceIsFound() throws IOException {
        Map<String, String> order = script.placeOrder("A1", 6, "");
        script.receiveRow(script.sendRequest(order, "type=replace quantity=10"), "type=replaced amount=100");
        assertPlantedViolation(
                () -> script.receiveRow(
                        script.sendRequest(order, "type=replace quantity=11"), "type=replaced amount=110"),
                Promise.MARGIN_WITHIN_EQUITY);
    }

    @Test
    void marginIsReusableFromTheSendingOfItsCancelAndNotBefore() throws IOException {
        Map<String, String> cancel = script.sendRequest(script.placeOrder("A1", 10, ""), "type=cancel");
        Map<String, String> second = script.placeOrder("A2", 10, "");
        script.confirmCancel(cancel);
        assertPlantedViolation(
                () -> {
                    script.placeOrder("A1", 10, "");
                    script.confirmCancel(script.sendRequest(second, "type=cancel"));
                },
                Promise.MARGIN_WITHIN_EQUITY);

        assertThat(script.createVerifier(directory, Duration.ofMillis(2))
                        .finishVerification()
                        .listViolatedPromises())
                .as("with a clock skew that exceeds the overlap")
                .isEmpty();
    }

    @Test
    void reclaimedSliceSpentByTheWokenGatewayIsFound() throws IOException {
        Map<String, String> lostOrder = script.placeOrder("A1", 10, "");
        script.placeOrder("A2", 10, "");
        script.receiveRow(lostOrder, "type=cancelled reason=gateway_fenced scheduled_us=");
        assertPlantedViolation(
                () -> script.receiveRow(
                        script.placeOrder("A1", 1, ""), "type=cancelled reason=gateway_fenced scheduled_us="),
                Promise.MARGIN_WITHIN_EQUITY);
    }

    @Test
    void sliceSpentAfterAnAcknowledgedWithdrawalIsFound() throws IOException {
        script.transferFunds("A", 1, -60);
        script.placeOrder("A1", 4, "");
        assertPlantedViolation(() -> script.placeOrder("A2", 1, ""), Promise.MARGIN_WITHIN_EQUITY);
    }

    @Test
    void withdrawalOfFrozenMoneyIsFound() throws IOException {
        script.placeOrder("A1", 4, "");
        script.transferFunds("A", 1, -60);
        assertPlantedViolation(() -> script.transferFunds("A", 2, -1), Promise.MARGIN_WITHIN_EQUITY);
    }

    @Test
    void retriedDepositAppliedTwiceIsFound() throws IOException {
        script.transferFunds("P", 1, 10);
        script.transferFunds("P", 1, 10);
        script.placeOrder("P1", 1, "");
        assertPlantedViolation(() -> script.placeOrder("P1", 1, ""), Promise.MARGIN_WITHIN_EQUITY);
    }

    @Test
    void memberLimitExceededAcrossEnginesIsFound() throws IOException {
        script.buyLots("B2", 10);
        script.placeOrder("B1", 20, "contract=X2");
        assertPlantedViolation(() -> script.placeOrder("B1", 1, ""), Promise.POSITION_LIMITS);
    }

    @Test
    void groupLimitExceededAcrossMembersIsFound() throws IOException {
        script.placeOrder("B2", 10, "");
        script.placeOrder("C2", 5, "contract=X2");
        script.placeOrder("C2", 15, "side=sell");
        assertPlantedViolation(() -> script.placeOrder("C2", 1, ""), Promise.POSITION_LIMITS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"halt,,,,", "halt,X,,,", "expire,X1,100,,", "price_limits,X1,,101,150"})
    void tradeAfterAChangeThatForbidsItIsFound(String change) throws IOException {
        script.buyLots("A1", 1);
        script.applyChange(change);
        assertPlantedViolation(() -> script.buyLots("A1", 1, /* tradeId= */ 3), Promise.MATCHING);
    }

    @Test
    void tradeBeforeItsListingIsFound() throws IOException {
        script.buyLots("A1", 1);
        assertPlantedViolation(() -> script.applyChange("list,X1,,,"), Promise.MATCHING);
    }

    @ParameterizedTest
    @CsvSource({"halted, halt, resume, X", "unknown_contract, price_limits, list, X1"})
    void rejectionAfterTheChangeThatEndsItsCauseIsFound(String reason, String start, String end, String name)
            throws IOException {
        script.applyChange(start + "," + name + ",,50,150");
        script.receiveRow(script.sendOrder("A1", 1, ""), "type=rejected reason=" + reason);
        script.applyChange(end + "," + name + ",,,");
        assertPlantedViolation(
                () -> script.receiveRow(script.sendOrder("A1", 1, ""), "type=rejected reason=" + reason),
                Promise.MATCHING);
    }

    @Test
    void settlementHaltsOnlyAContractWithoutAPrice() throws IOException {
        rejectOrderDuringSettlement("contract=X2");
        assertPlantedViolation(() -> rejectOrderDuringSettlement("contract=X1"), Promise.MATCHING);
    }

    @Test
    void haltAfterASettlementIsFound() throws IOException {
        script.applyChange("settle,X1,100,50,150");
        script.advanceTimeMs(1);
        assertPlantedViolation(
                () -> script.receiveRow(script.sendOrder("A1", 1, "contract=X2"), "type=rejected reason=halted"),
                Promise.MATCHING);
    }

    @Test
    void expiryAndSettledGainFreeExactlyTheirFunds() throws IOException {
        script.buyLots("A1", 10);
        script.applyChange("expire,X1,102,,");
        script.applyChange("profit,A,20,,");
        script.placeOrder("A2", 12, "contract=X2");
        assertPlantedViolation(() -> script.placeOrder("A2", 1, "contract=X2"), Promise.MARGIN_WITHIN_EQUITY);
    }

    @Test
    void twoClosesOfOnePositionAreFound() throws IOException {
        script.buyLots("A1", 3);
        script.placeOrder("A1", 3, "side=sell effect=close");
        assertPlantedViolation(
                () -> script.placeOrder("A1", 1, "side=sell effect=close"), Promise.CLOSE_WITHIN_POSITION);
    }

    @Test
    void forgottenOrderIsFound() throws IOException {
        Map<String, String> order = script.placeOrder("A1", 1, "");
        assertPlantedViolation(
                () -> script.receiveRow(
                        script.sendRequest(order, "type=cancel"), "type=cancel_rejected reason=unknown_order"),
                Promise.DURABILITY);
    }

    @Test
    void iocOrderThatNeverEndsIsFound() throws IOException {
        assertPlantedViolation(() -> script.placeOrder("A1", 1, "time_in_force=ioc"), Promise.DURABILITY);
    }

    @Test
    void fillLostOnOneSideIsFound() throws IOException {
        Map<String, String> order = script.placeOrder("A1", 2, "");
        assertPlantedViolation(() -> script.fillOrder(order, 1, 1), Promise.DURABILITY);
    }

    @Test
    void fillAppliedTwiceIsFound() throws IOException {
        Map<String, String> order = script.placeOrder("A1", 2, "");
        script.fillOrder(script.placeOrder("B1", 1, "side=sell"), 1, 1);
        script.fillOrder(order, 1, 1);
        assertPlantedViolation(() -> script.fillOrder(order, 1, 1), Promise.EXACTLY_ONCE);
    }

    @Test
    void secondAnswerToOneRequestIsFound() throws IOException {
        Map<String, String> order = script.placeOrder("A1", 1, "");
        assertPlantedViolation(
                () -> script.receiveRow(order, "type=rejected reason=duplicate_order_id"), Promise.EXACTLY_ONCE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"contract=X2", "side=sell", "effect=close", "quantity=2", "price=99", "time_in_force=ioc"})
    void duplicateMayBeRejectedBeforeTheFirstOrderIsAccepted(String otherTerm) throws IOException {
        Map<String, String> first = script.sendOrder("A1", 1, "");
        Map<String, String> duplicate =
                script.sendRequest(first, "scheduled_us=" + first.get("scheduled_us") + " " + otherTerm);
        script.receiveRow(duplicate, "type=rejected reason=duplicate_order_id");
        script.acceptOrder(first);

        assertThat(listViolations(Verifier::checkDepositTime)).isEmpty();
    }

    @Test
    void orderIdMayRepeatOnlyAfterASettlement() throws IOException {
        script.receiveRow(
                script.placeOrder("A1", 1, "order_id=7"), "type=cancelled scheduled_us= reason=expired amount=10");
        script.applyChange("settle,X1,100,50,150");
        script.advanceTimeMs(1);
        script.receiveRow(
                script.placeOrder("A1", 1, "order_id=7"), "type=cancelled scheduled_us= reason=expired amount=10");

        assertPlantedViolation(() -> script.placeOrder("A1", 1, "order_id=7"), Promise.EXACTLY_ONCE);
    }

    @Test
    void unansweredRequestIsFound() throws IOException {
        assertPlantedViolation(() -> script.sendOrder("A1", 1, ""), Promise.EVERY_REQUEST_ANSWERED);
    }

    @Test
    void fillAfterTheCancelIsFound() throws IOException {
        Map<String, String> order = script.placeOrder("A1", 1, "");
        script.confirmCancel(script.sendRequest(order, "type=cancel"));
        assertPlantedViolation(() -> script.fillOrder(order, 1, 1), Promise.EVENT_ORDER);
    }

    @Test
    void depositUnusableAfterOneSecondIsFound() throws IOException {
        String rejection = "type=rejected reason=insufficient_funds freeze_price=100";
        script.transferFunds("P", 1, 10);
        script.advanceTimeMs(990);
        script.receiveRow(script.sendOrder("P1", 1, ""), rejection);
        script.advanceTimeMs(10);
        script.receiveRow(script.sendOrder("P1", 2, ""), rejection);
        assertPlantedViolation(
                () -> script.receiveRow(script.sendOrder("P1", 1, ""), rejection), Promise.DEPOSIT_USABLE);
    }

    @Test
    void depositIsUncheckedUntilItCertainlyCoversAnOrder() throws IOException {
        script.transferFunds("P", 1, 10);
        script.advanceTimeMs(1_000);
        script.receiveRow(script.sendOrder("P1", 2, ""), "type=rejected reason=insufficient_funds freeze_price=100");
        assertThat(verifyScript(Verifier::checkDepositTime).formatReport())
                .containsPattern("deposit_usable.*NOT CHECKED");

        script.placeOrder("P1", 1, "");
        assertThat(verifyScript(Verifier::checkDepositTime).listUncheckedPromises())
                .contains(Promise.CREDIT_RECLAIMED)
                .doesNotContain(Promise.DEPOSIT_USABLE);
    }

    @ParameterizedTest
    @CsvSource({
        "accepted, amount, 19.99, MARGIN_FORMULA",
        "accepted, freeze_price, 99, MARGIN_FORMULA",
        "accepted, contract, X2, MATCHING",
        "filled, amount, 9.99, MARGIN_FORMULA",
        "filled, price, 99.99, MATCHING",
        "cancelled, quantity, 2, EXACTLY_ONCE",
        "cancelled, sequence, 4, EVENT_ORDER",
        "cancelled, sequence, 2, EVENT_ORDER"
    })
    void wrongFieldIsFound(String type, String column, String value, Promise expected) throws IOException {
        Map<String, String> order = script.placeOrder("A1", 2, "");
        script.fillOrder(script.placeOrder("B1", 1, "side=sell"), 1, 1);
        Map<String, Map<String, String>> events = Map.of(
                "accepted",
                order,
                "filled",
                script.fillOrder(order, 1, 1),
                "cancelled",
                script.confirmCancel(script.sendRequest(order, "type=cancel quantity=1")));
        assertPlantedViolation(() -> events.get(type).put(column, value), expected);
    }

    @ParameterizedTest
    @CsvSource({
        "cash, EXACTLY_ONCE",
        "marked_equity, EXACTLY_ONCE",
        "requirement, EXACTLY_ONCE",
        "frozen, DURABILITY",
        "collected, MARGIN_FORMULA",
        "recorded_equity, MARGIN_FORMULA",
        "margin_call, MARGIN_FORMULA",
        "available, CREDIT_RECLAIMED",
        "in_doubt, CREDIT_RECLAIMED"
    })
    void finalFigureThatIsOneCentOffIsFound(String figure, Promise expected) throws IOException {
        script.buyLots("A1", 3);
        script.placeOrder("A2", 2, "");
        script.transferFunds("A", 1, 5);
        String members = List.of(
                        formatFigures("A", 105, 20, 30),
                        formatFigures("B", 1_000, 0, 30),
                        formatFigures("C", 1_000, 0, 0),
                        formatFigures("P", 0, 0, 0))
                .toString();

        assertThat(listViolations(verifier -> verifier.checkFigures(members))).isEmpty();
        String wrongMembers = members.replaceFirst("(\"" + figure + "\": \"[0-9]+)", "$1.01");
        assertThat(listViolations(verifier -> verifier.checkFigures(wrongMembers)))
                .contains(expected);
    }

    @Test
    void excessFreezeIsFoundOnceTheAccountNoLongerHoldsBothSides() throws IOException {
        script.exchangeFiles.put(
                "products.csv", "product,margin_rate,calendar_charge,member_limit,group_limit\nX,0.1,21,30,15\n");
        script.exchangeFiles.put("positions.csv", "account,contract,long,short\nA1,X1,1,0\nA1,X2,0,1\n");
        Map<String, String> sell = script.placeOrder("B1", 1, "contract=X2 side=sell");
        script.fillOrder(script.placeOrder("A1", 1, "contract=X2 effect=close"), 1, 1);
        script.fillOrder(sell, 1, 1);
        script.placeOrder("A1", 2, "");
        String members = List.of(
                        formatFigures("A", 100, 20, 10),
                        formatFigures("B", 1_000, 0, 10),
                        formatFigures("C", 1_000, 0, 0),
                        formatFigures("P", 0, 0, 0))
                .toString();

        assertThat(listViolations(verifier -> verifier.checkFigures(members))).isEmpty();
        String wrongMembers = members.replace("\"frozen\": \"20", "\"frozen\": \"20.01");
        assertThat(listViolations(verifier -> verifier.checkFigures(wrongMembers)))
                .contains(Promise.DURABILITY);
    }

    /** The sell raises the scan from 5 to 15 by its own margin, and adds one calendar charge. */
    @Test
    void reserveOfAnOpeningOrderBetweenMonthsOfUnequalMarginsIsAccepted() throws IOException {
        script.exchangeFiles.compute(
                "contracts.csv",
                (name, text) -> Objects.requireNonNull(text).replace("X1,X,0,1,1,100,", "X1,X,0,1,1,50,"));
        script.exchangeFiles.put("positions.csv", "account,contract,long,short\nA1,X1,3,0\nA1,X2,0,2\n");
        script.placeOrder("A1", 1, "contract=X2 side=sell");
        String members = List.of(
                        formatFigures("A", 100, 11, 7),
                        formatFigures("B", 1_000, 0, 0),
                        formatFigures("C", 1_000, 0, 0),
                        formatFigures("P", 0, 0, 0))
                .toString();

        assertThat(listViolations(verifier -> verifier.checkFigures(members))).isEmpty();
    }

    /** One lot needs 3.00 at a price of 30, and 5.00 at the former lower limit. */
    @ParameterizedTest
    @ValueSource(strings = {"price_limits,%s,,20,150", "settle,%s,100,20,150"})
    void marginBeyondTheFirstPriceLimitsCountsAtItsPrice(String change) throws IOException {
        script.applyChange(change.formatted("X1"));
        script.applyChange(change.formatted("X2"));
        tradeLotsAtThirty("A1", 25);

        assertThat(listViolations(Verifier::checkDepositTime)).isEmpty();
    }

    @Test
    void markBeyondTheFirstPriceLimitsIsNotJudgedByThem() throws IOException {
        script.exchangeFiles.put("positions.csv", "account,contract,long,short\nB1,X1,2,0\nB2,X1,0,2\nC2,X2,1,0\n");
        script.applyChange("price_limits,X1,,20,150");
        script.applyChange("price_limits,X2,,20,150");
        tradeLotsAtThirty("A1", 20);
        String members = List.of(
                        formatFigures("A", 100, 0, 60),
                        formatFigures("B", 1_000, 0, 62),
                        formatFigures("C", 930, 0, 3).replace("\"cash\": \"930", "\"cash\": \"1000"),
                        formatFigures("P", 0, 0, 0))
                .toString();

        assertThat(listViolations(verifier -> verifier.checkFigures(members))).isEmpty();
    }

    @Test
    void valuationNeedsMarksBehindTheLastOrderThatCanMoveOne() throws IOException {
        script.sendRequest(Map.of(), "type=mark contract=X1 price=100");
        script.sendRequest(Map.of(), "type=mark contract=X2 price=100");
        script.receiveRow(script.sendOrder("B1", 20, "price=110"), "type=accepted freeze_price=110 amount=220");
        String members = List.of(
                        formatFigures("A", 100, 0, 1),
                        formatFigures("B", 1_000, 220, 0),
                        formatFigures("C", 1_000, 0, 0),
                        formatFigures("P", 0, 0, 0))
                .toString();
        Findings findings = verifyScript(verifier -> verifier.checkFigures(members));
        assertThat(findings.listViolatedPromises()).isEmpty();
        assertThat(findings.getNotes()).singleElement().asString().contains("a mark of every contract");

        script.sendRequest(Map.of(), "type=mark contract=X1 price=100");
        script.sendRequest(Map.of(), "type=mark contract=X2 price=100");
        assertThat(listViolations(verifier -> verifier.checkFigures(members))).contains(Promise.EXACTLY_ONCE);
    }

    private void tradeLotsAtThirty(String account, int lots) {
        String amounts = "freeze_price=30 amount=" + 3 * lots;
        var sell = script.receiveRow(script.sendOrder("B1", lots, "side=sell price=30"), "type=accepted " + amounts);
        var buy = script.receiveRow(script.sendOrder(account, lots, "price=30"), "type=accepted " + amounts);
        List.of(buy, sell).forEach(order -> script.receiveRow(order, "type=filled scheduled_us= trade_id=1"));
    }

    private static String formatFigures(String member, int cash, int frozen, int requirement) {
        return """
                {"member": "%1$s", "cash": "%2$d", "recorded_equity": "%2$d", "marked_equity": "%2$d", "frozen": "%3$d",
                 "collected": "%4$d", "requirement": "%4$d", "available": "%5$d", "margin_call": "0",
                 "pending_loss": "0", "pending_margin": "0", "in_doubt": "0"}
                """.formatted(member, cash, frozen, requirement, cash - frozen - requirement);
    }

    /** Only X1 has a settlement price. */
    private void rejectOrderDuringSettlement(String orderFields) {
        var order = script.sendOrder("A1", 1, orderFields);
        script.applyChange("settle,X1,100,50,150");
        script.receiveRow(order, "type=rejected reason=halted");
    }

    private void assertPlantedViolation(Runnable violation, Promise expected) throws IOException {
        assertThat(listViolations(Verifier::checkDepositTime))
                .as("violations of the correct history")
                .isEmpty();
        violation.run();
        assertThat(listViolations(Verifier::checkDepositTime)).containsExactly(expected);
    }

    private List<Promise> listViolations(Consumer<Verifier> optionalCheck) throws IOException {
        return verifyScript(optionalCheck).listViolatedPromises();
    }

    private Findings verifyScript(Consumer<Verifier> optionalCheck) throws IOException {
        Verifier verifier = script.createVerifier(directory, Duration.ZERO);
        optionalCheck.accept(verifier);
        return verifier.finishVerification();
    }
}
