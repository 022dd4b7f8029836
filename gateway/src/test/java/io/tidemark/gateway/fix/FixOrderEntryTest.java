package io.tidemark.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.wire.CloseDayEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RemoveOrderDecoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FixOrderEntryTest extends GatewayFixture {
    private final FixTestConnection trader = new FixTestConnection(this, MEMBER, "TRADER").logOn("");

    @Test
    void reportsFollowAnOrderThroughFillsAReplaceAndACancel() {
        trader.sendOrder("a", 5, "110");
        fillOrder(-1, 1, 100);
        trader.sendMessage("G", "11=b|41=a|55=MINI|54=1|40=2|38=6|44=105|");
        runEngine();
        fillOrder(-1, 2, 105);
        trader.sendMessage("F", "11=c|41=b|55=MINI|54=1|");
        runEngine();

        trader.expectMessages(
                "35=8|37=ACCOUNT:-1|17=ACCOUNT:1|150=0|39=0|11=a|1=ACCOUNT|38=5|44=110|151=5|14=0|77=O|59=0",
                "17=ACCOUNT:2|150=F|39=1|11=a|32=1|31=100|151=4|14=1|6=100|527=1",
                "17=ACCOUNT:3|150=5|39=1|11=b|41=a|38=6|44=105|151=5",
                "17=ACCOUNT:4|150=F|11=b|151=3|14=3|6=103.333333333",
                "17=ACCOUNT:5|150=4|39=4|11=c|41=b|151=0|14=3|58=cancel_requested");
    }

    /** B526. */
    @Test
    void reportsReturnTheRoutingFieldsOfTheirRequestOrOrder() {
        FixTestConnection dropCopy = new FixTestConnection(this, MEMBER, "COPY").logOn("9406=Y|");
        String terms = "|1=ACCOUNT|55=MINI|54=1|40=2|38=5|44=100|";
        trader.sendMessage("D", "115=FUND1|50=ANN|57=DESK|142=US|11=a" + terms);
        trader.sendMessage("D", "115=FUND2|11=a" + terms);
        trader.sendMessage("D", "115=FUND3|11=x|59=1" + terms);
        trader.sendMessage("G", "11=b|41=a" + terms.replace("38=5", "38=4"));
        runEngine();
        fillOrder(-1, 1, 100);
        trader.sendMessage("H", "50=BOB|11=b|55=MINI|54=1|");
        trader.sendMessage("F", "50=EVE|11=c|41=b|55=MINI|54=1|");
        runEngine();
        trader.sendMessage("F", "50=JOE|11=d|41=unknown|55=MINI|54=1|");
        trader.sendMessage("q", "50=KIM|11=e|530=7|");
        runEngine();

        String orderFields = "128=FUND1|57=ANN|50=DESK|143=US|";
        assertThat(trader.readMessages())
                .map(message -> message.replaceFirst("^35=(.)\\|34=\\d+\\|(.*?)\\b(37|11)=.*", "$1 $2"))
                .containsExactly(
                        "8 " + orderFields,
                        "8 128=FUND2|",
                        "8 128=FUND3|",
                        "8 " + orderFields,
                        "8 " + orderFields,
                        "8 57=BOB|",
                        "8 57=EVE|",
                        "9 57=JOE|",
                        "r 57=KIM|");
        assertThat(dropCopy.readMessages()).hasSize(6).allMatch(message -> message.matches("35=8\\|34=\\d+\\|37=.*"));
    }

    @Test
    void logonResponseReturnsTheRoutingFields() {
        var connection = new FixTestConnection(this, MEMBER, "OTHER");

        connection.sendLogon("50=ANN|").expectMessages("35=A|57=ANN");
    }

    @Test
    void orderWithLongRoutingFieldsIsRejected() {
        String id = "x".repeat(64);

        trader.sendMessage("D", "115=%1$s|116=%1$s|50=%1$s|11=a|1=ACCOUNT|55=MINI|54=1|40=1|38=1|".formatted(id));

        trader.expectMessages("35=3|371=50|128=" + id + "|129=" + id + "|57=" + id);
    }

    /** B531. */
    @Test
    void rejectNamesTheGatewayOnlyOfAnOwnAccount() {
        FixTestConnection other = new FixTestConnection(this, OTHER_MEMBER, "OTHER").logOn("");
        String order = "11=a|1=REMOTE_ACCOUNT|55=MINI|54=1|40=1|38=1|";

        trader.sendMessage("D", order);
        trader.sendMessage("q", "11=b|530=7|1=REMOTE_ACCOUNT|");
        other.sendMessage("D", order);

        String text = "|58=account REMOTE_ACCOUNT is on gateway-1, so send its requests to that gateway's FIX port";
        trader.expectMessages("150=8|103=15" + text, "35=r|531=0" + text);
        other.expectMessages("150=8|103=15|58=unknown_account");
    }

    @Test
    void cancelPassesTheLimitOfUnansweredRequests() {
        // This test's own fixture would spend minutes on the final responses to all replaces.
        GatewayFixture fixture = new GatewayFixture() {};
        FixTestConnection session = new FixTestConnection(fixture, MEMBER, "TRADER").logOn("");
        int orderCount = 1_024;
        fixture.setMark(1);
        session.sendMessages(orderCount, "D", index -> "11=o" + index + "|1=ACCOUNT|55=MINI|54=1|40=2|38=1|44=1|");
        fixture.runLedger();
        fixture.runEngine();
        session.sendMessages(
                131_072, "G", index -> "11=r" + index + "|41=o" + index % orderCount + "|55=MINI|54=1|40=2|38=1|44=1|");
        session.skipMessages();

        session.sendMessage("G", "11=excess|41=o0|55=MINI|54=1|40=2|38=1|44=1|");
        session.sendMessage("F", "11=cancel|41=o0|55=MINI|54=1|");

        session.expectMessages("35=9|11=excess|58=overloaded");
        assertThat(fixture.engine.listUnreadTemplateIds()).contains(RemoveOrderDecoder.TEMPLATE_ID);
    }

    @Test
    void absentPositionEffectIsAutomatic() {
        trader.sendMessage("D", "11=a|1=HOLDING_ACCOUNT|55=MINI|54=2|40=2|38=10|44=100|");
        trader.sendMessage("D", "11=b|1=HOLDING_ACCOUNT|55=MINI|54=2|40=1|38=1|");
        trader.sendMessage("D", "11=c|1=HOLDING_ACCOUNT|55=MINI|54=2|40=2|38=1|44=100|77=C|");

        trader.expectMessages("150=0|77=C", "150=0|77=O|40=1|59=3", "150=8|103=3|58=insufficient_position");
    }

    @ParameterizedTest
    @CsvSource({
        "1=ACCOUNT|55=MINI|38=101|44=100, 103=3|58=insufficient_funds",
        "1=ACCOUNT|55=LIMITED|38=31|44=100, 103=3|58=member_position_limit",
        "1=ACCOUNT|55=MINI|38=1|44=100.5, 103=99|58=invalid_price",
        "1=ACCOUNT|55=MINI|38=-1|44=100, 103=13|58=invalid_quantity",
        "1=ACCOUNT|55=OTHER|38=1|44=100, 103=1|58=unknown_contract|55=OTHER",
        "1=OTHER_ACCOUNT|55=MINI|38=1|44=100, 103=15|58=unknown_account|37=NONE",
        "1=REMOTE_ACCOUNT|55=MINI|38=1|44=100, 103=15",
    })
    void rejectedOrderCarriesTheReasonCode(String fields, String expectedFields) {
        trader.sendMessage("D", "11=a|54=1|40=2|" + fields + "|");
        runLedger();

        trader.expectMessages("35=8|150=8|39=8|11=a|151=0|" + expectedFields);
    }

    @ParameterizedTest
    @CsvSource({
        "40=2|38=1, 371=44|373=1",
        "40=2|38=1|44=, 371=44|373=4",
        "40=2|38=1|44=1e2, 371=44|373=6",
        "40=2|38=1.5|44=100, 371=38|373=6",
        "40=2|38=18446744073709551617|44=100, 371=38|373=6",
        "40=2|38=1|38=2|44=100, 371=38|373=13",
        "40=1|38=1|44=100, 371=44|373=5",
        "40=2|38=+1|44=100, 371=38|373=6",
        "40=2|38=1|44=100|126=20270101, 371=126|373=6",
        "40=2|38=1|44=100|59=Z, 371=59|373=5",
        "40=Z|38=1|44=100, 371=40|373=5",
    })
    void malformedOrderIsRejectedByTagAndChangesNothing(String fields, String expectedFields) {
        trader.sendMessage("D", "11=a|1=ACCOUNT|55=MINI|54=1|" + fields + "|");
        trader.sendOrder("a", 1, "100");

        trader.expectMessages("35=3|45=2|" + expectedFields, "150=0|17=ACCOUNT:1");
    }

    @ParameterizedTest
    @CsvSource({
        "54=1|40=3|38=1|99=100, 40",
        "54=1|40=2|38=1|44=100|59=1, 59",
        "54=1|40=2|38=9|44=100|111=1, 111",
        "54=1|40=2|38=9|44=100|210=1, 210",
        "54=1|40=2|38=9|44=100|1138=1, 1138",
        "54=1|40=2|38=9|44=100|2362=1, 2362",
        "54=1|40=2|38=9|44=100|8000=1, 8000",
        "54=5|40=2|38=1|44=100, 54",
        "54=1|40=2|38=1|44=100|77=R, 77",
    })
    void validButUnsupportedOrderGetsAnExecutionReport(String fields, int tag) {
        trader.sendMessage("D", "11=a|1=ACCOUNT|55=MINI|" + fields + "|");
        trader.sendOrder("a", 1, "100");
        trader.sendMessage("G", "11=b|41=a|55=MINI|" + fields + "|");

        trader.expectMessages(
                "35=8|11=a|150=8|39=8|103=11|58=tag " + tag + " or its value is not supported",
                "150=0|17=ACCOUNT:1",
                "35=9|11=b|39=0|102=99|58=invalid_field");
    }

    @Test
    void replaceMayRepeatButNotChangeTheSelfMatchFields() {
        String terms = "55=MINI|54=1|40=2|38=2|44=100|";
        trader.sendMessage("D", "11=a|1=ACCOUNT|" + terms + "7928=0|");
        trader.sendMessage("D", "11=a|1=ACCOUNT|" + terms + "7928=7|8000=N|");
        trader.sendMessage("G", "11=b|41=a|" + terms + "7928=7|");
        trader.sendMessage("G", "11=c|41=a|" + terms + "7928=7|8000=N|");
        runEngine();

        trader.expectMessages("35=3|371=7928", "11=a|150=0", "35=9|11=b|58=invalid_field", "11=c|150=5");
    }

    @ParameterizedTest
    @CsvSource({"530=3|", "530=7|54=5|", "530=7|1=OTHER_ACCOUNT|"})
    void refusedMassCancelHasARejectReason(String fields) {
        trader.sendMessage("q", "11=a|" + fields);

        trader.expectMessages("35=r|531=0|532=0");
    }

    @Test
    void rejectOfARepeatedClOrdIdHasTheStatusOfTheFirstOrder() {
        trader.sendOrder("a", 5, "100");
        fillOrder(-1, 2, 100);
        trader.skipMessages();

        trader.sendOrder("a", 9, "101");

        trader.expectMessages("150=8|103=6|11=a|37=ACCOUNT:-1|39=1|38=5|44=100|14=2|151=3");
    }

    @Test
    void clOrdIdIsUsedOnceATradingDay() {
        trader.sendOrder("a", 1, "100");
        trader.sendOrder("a", 2, "100");
        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(1));
        trader.sendMessage("D", "97=Y|11=a|1=ACCOUNT|55=MINI|54=1|40=2|38=1|44=100|");
        removeOrder(-1, Reason.EXPIRED);
        trader.sendOrder("a", 1, "100");
        fillOrder(-2, 1, 100);
        trader.sendOrder("a", 1, "100");

        trader.expectMessages(
                "150=0",
                "150=8|103=6|17=#0:1",
                "150=I|39=0",
                "150=C|39=C",
                "150=0|37=ACCOUNT:-2",
                "39=2",
                "150=8|103=6|17=#0:2");
    }

    @Test
    void refusedCancelsAndReplacesLeaveTheOrderUnderItsClOrdId() {
        trader.sendOrder("a", 1, "100");
        trader.sendMessage("F", "11=b|41=unknown|55=MINI|54=1|");
        trader.sendMessage("F", "11=a|41=a|55=MINI|54=1|");
        trader.sendMessage("F", "11=c|41=a|55=MINI|54=2|");
        trader.sendMessage("G", "11=d|41=a|55=MINI|54=1|40=2|38=1|44=201|");
        trader.sendMessage("F", "11=e|41=a|55=MINI|54=1|");
        fillOrder(-1, 1, 100);
        trader.sendMessage("F", "11=f|41=a|55=MINI|54=1|");

        trader.expectMessages(
                "150=0",
                "35=9|11=b|37=NONE|39=8|434=1|102=1",
                "35=9|11=a|39=0|102=6",
                "35=9|11=c|102=99|58=invalid_field",
                "35=9|11=d|41=a|434=2|58=price_limit",
                "35=8|11=a|39=2",
                "35=9|11=e|39=2|102=0",
                "35=9|11=f|39=2|102=0");
    }

    @Test
    void chainedReplacesMayBeInFlightTogether() {
        trader.sendOrder("a", 1, "100");
        trader.sendMessage("G", "11=b|41=a|55=MINI|54=1|40=2|38=2|44=100|");
        trader.sendMessage("G", "11=c|41=b|55=MINI|54=1|40=2|38=3|44=100|");
        runEngine();

        trader.expectMessages("150=0", "150=5|11=b|41=a|38=2", "150=5|11=c|41=b|38=3");
    }

    @Test
    void statusCoversParkedEndedAndUnknownOrders() {
        trader.sendOrder("a", 80, "100");
        trader.sendMessage("H", "11=a|55=MINI|54=1|790=first|");
        trader.sendMessage("F", "11=b|41=a|55=MINI|54=1|");
        trader.sendMessage("H", "11=a|55=MINI|54=1|");
        trader.sendMessage("H", "11=c|55=MINI|54=1|");

        trader.expectMessages(
                "150=I|17=0|39=A|151=80|790=first",
                "150=8|11=a|58=cancel_requested",
                "35=9|11=b|102=0",
                "150=I|39=8|37=ACCOUNT:-1",
                "150=I|39=8|37=NONE|103=5");
    }

    @Test
    void massCancelCoversTheMembersOrdersOfBothProtocols() {
        trader.sendOrder("a", 1, "100");
        placeOrder(ACCOUNT, 1, 1, 100);
        placeOrder(OTHER_ACCOUNT, 2, 1, 100);

        trader.sendMessage("q", "11=b|530=1|55=OTHER|");
        trader.sendMessage("q", "11=c|530=7|1=OTHER_ACCOUNT|");
        assertThat(engine.listUnreadTemplateIds()).isEmpty();
        trader.sendMessage("q", "11=d|530=7|");
        runEngine();

        trader.expectMessages(
                "150=0", "35=r|531=0|532=1", "35=r|531=0|58=unknown_account", "150=4|11=a", "35=r|11=d|531=7");
        expectEvents("cancelled -1 x1 10.00 cancel_requested", "cancelled 1 x1 10.00 cancel_requested");
    }

    @Test
    void binaryClientSeesAndCancelsAFixOrderButCannotReuseItsId() {
        trader.sendOrder("a", 1, "100");
        assertThat(view.listOrders(new GatewayQuery.ListOrders("MEMBER", null, Page.Cursor.START))
                        .rows())
                .hasSize(1);

        sendOrder(ACCOUNT, -1, 1, 100);
        sendCancel(ACCOUNT, -1);
        runEngine();

        expectEvents("accepted -1 x1 10.00", "rejected -1 invalid_order_id", "cancelled -1 x1 10.00 cancel_requested");
        trader.expectMessages("150=0", "150=4|11=a");
    }

    @Test
    void dropCopyRepeatsTheMembersExecutionsAndCannotTrade() {
        FixTestConnection dropCopy = new FixTestConnection(this, MEMBER, "COPY").logOn("9406=Y|");

        trader.sendOrder("a", 1, "100");
        placeOrder(ACCOUNT, 1, 5, 100);
        fillOrder(1, 2, 99);
        sendOrder(ACCOUNT, 2, 1, 100, order -> order.contract(9));
        placeOrder(OTHER_ACCOUNT, 3, 1, 100);
        dropCopy.sendOrder("b", 1, "100");

        trader.expectMessages("17=ACCOUNT:1");
        dropCopy.expectMessages(
                "797=Y|17=ACCOUNT:1|11=a",
                "797=Y|17=ACCOUNT:2|37=ACCOUNT:1|150=0",
                "150=F|38=5|44=100|31=99|14=2|151=3|6=99",
                "150=8|58=unknown_contract",
                "35=j|372=D|380=6");
    }

    @Test
    void dropCopyHasTheRejectsWithoutAnAccountEventAndTheOrigClOrdId() {
        FixTestConnection dropCopy = new FixTestConnection(this, MEMBER, "COPY").logOn("9406=Y|");

        trader.sendMessage("D", "11=a|1=ACCOUNT|55=MINI|54=1|40=2|38=1|44=100|59=1|");
        trader.sendMessage("D", "11=b|1=NOBODY|55=MINI|54=1|40=2|38=1|44=100|");
        trader.sendOrder("c", 2, "100");
        trader.sendOrder("c", 2, "100");
        trader.sendMessage("G", "11=d|41=c|55=MINI|54=1|40=2|38=1|44=100|");
        runEngine();

        dropCopy.expectMessages(
                "797=Y|150=8|103=11|11=a|17=#0:1",
                "797=Y|150=8|103=15|11=b|17=#0:2",
                "797=Y|150=0|11=c",
                "797=Y|150=8|103=6|11=c|17=#0:3",
                "797=Y|150=5|11=d|41=c");
    }

    @Test
    void statusRequestDoesNotMistakeAnOrderOfAnEarlierDayForTodays() {
        trader.sendOrder("a", 1, "100");
        fillOrder(-1, 1, 100);
        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(1));
        trader.skipMessages();

        trader.sendMessage("H", "11=a|55=MINI|54=1|");
        trader.sendMessage("H", "11=a|55=MINI|54=2|");
        trader.sendMessage("D", "11=a|1=ACCOUNT|55=MINI|54=1|40=2|38=1|44=100|59=1|");
        trader.sendMessage("H", "11=a|55=MINI|54=1|");

        trader.expectMessages("150=I|39=2", "150=I|39=8|14=0", "150=8|103=11", "150=I|39=8|14=0|37=NONE");
    }

    @Test
    void dropCopyAveragesTheFillsThatPrecedeItsLogon() {
        placeOrder(ACCOUNT, 1, 5, 100);
        fillOrder(1, 1, -100);
        FixTestConnection dropCopy = new FixTestConnection(this, MEMBER, "COPY").logOn("9406=Y|");

        fillOrder(1, 2, 10);

        dropCopy.expectMessages("150=F|14=3|6=-26.666666666");
    }

    @Test
    void evictingAnEarlierDaysUseOfAClOrdIdKeepsTheCurrentOne() {
        trader.sendOrder("a", 0, "100");
        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(1));
        trader.sendOrder("a", 1, "100");
        trader.sendMessages(33_000, "D", index -> "11=" + index + "|1=ACCOUNT|55=MINI|54=1|40=1|38=0|");
        trader.skipMessages();

        // These take the instances that the eviction has released.
        trader.sendOrder("b", 2, "100");
        trader.sendOrder("c", 3, "100");
        trader.sendMessage("H", "11=a|55=MINI|54=1|");

        trader.expectMessages("150=0|11=b|38=2", "150=0|11=c|38=3", "150=I|11=a|37=ACCOUNT:-2|39=0");
    }

    @Test
    void evictedClOrdIdIsNotExecutedAgainUntilTheNextDay() {
        String terms = "|1=ACCOUNT|55=MINI|54=1|40=2|38=1|44=100|";
        trader.sendOrder("a", 1, "100");
        removeOrder(-1, Reason.EXPIRED);
        trader.sendMessages(33_000, "D", index -> "11=" + index + "|1=ACCOUNT|55=MINI|54=1|40=1|38=0|");
        trader.skipMessages();

        trader.sendMessage("D", "97=Y|11=a" + terms);
        trader.sendMessage("D", "11=a" + terms);
        trader.sendMessage("D", "97=Y|11=new" + terms);
        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(1));
        trader.sendMessage("D", "11=a" + terms);

        trader.expectMessages("35=j|379=a|380=0", "35=j|379=a|380=0", "150=0|11=new", "150=0|11=a");
    }

    @Test
    void repeatedMassCancelSparesNewerOrders() {
        trader.sendMessage("q", "11=all|530=7|");
        trader.sendOrder("a", 1, "100");

        trader.sendMessage("q", "97=Y|11=all|530=7|");
        trader.sendMessage("q", "11=all|530=7|");
        runEngine();

        trader.expectMessages("35=r|531=7", "150=0", "531=0|58=duplicate_order_id", "531=0|58=duplicate_order_id");
    }

    @Test
    void sessionThatWasForgottenCannotResendARequest() {
        trader.sendOrder("a", 1, "100");
        fillOrder(-1, 1, 100);
        trader.completeLogout();
        for (int index = 0; index < 16; index++) {
            new FixTestConnection(this, MEMBER, "S" + index).logOn("").disconnect();
        }

        FixTestConnection returned = new FixTestConnection(this, MEMBER, "TRADER").logOn("141=Y|");
        returned.sendMessage("D", "97=Y|11=a|1=ACCOUNT|55=MINI|54=1|40=2|38=1|44=100|");

        returned.sendOrder("a", 1, "100");
        returned.expectMessages("35=j|379=a|380=0", "35=j|379=a|380=0");
        FixTestConnection newcomer = new FixTestConnection(this, MEMBER, "NEW").logOn("");
        newcomer.sendMessage("D", "97=Y|11=a|1=ACCOUNT|55=MINI|54=1|40=2|38=1|44=100|");
        newcomer.expectMessages("150=0");
    }

    @Test
    void busySessionLosesItsOwnOldestHistoryAndIsToldOnAResend() {
        trader.sendOrder("a", 0, "100");
        FixTestConnection busy = new FixTestConnection(this, MEMBER, "BUSY").logOn("");
        String longId = "x".repeat(58);

        busy.sendMessages(
                65_000, "D", index -> "11=" + longId + index + "|1=ACCOUNT|55=" + longId + "|54=1|40=1|38=1|");
        busy.skipMessages();
        busy.sendMessage("2", "7=1|16=0|");
        busy.sendMessages(2, "H", index -> "11=" + longId + index * 64_999 + "|55=MINI|54=1|");
        trader.sendOrder("a", 1, "100");

        busy.expectMessages("35=B|148=resend_gap", "35=1", "35=j|372=H", "150=I|37=ACCOUNT:-65001");
        trader.expectMessages("58=invalid_quantity", "58=duplicate_order_id");
    }

    @Test
    void clOrdIdOfAnUnansweredRequestIsNotFreedByTheNextDay() {
        trader.sendOrder("a", 1, "100");
        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(1));
        trader.sendOrder("parked", 90, "100");
        trader.sendMessage("G", "11=b|41=a|55=MINI|54=1|40=2|38=50|44=100|");
        removeOrder(-1, Reason.EXPIRED);
        trader.skipMessages();

        trader.sendOrder("b", 1, "100");
        runLedger();

        trader.expectMessages("11=b|150=8|103=6", "11=parked|150=0", "35=9|11=b|58=unknown_order");
    }
}
