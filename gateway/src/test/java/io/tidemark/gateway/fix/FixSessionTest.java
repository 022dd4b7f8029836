package io.tidemark.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.wire.Reason;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FixSessionTest extends GatewayFixture {
    private final FixTestConnection trader = new FixTestConnection(this, MEMBER, "TRADER");

    @Test
    void sequenceNumbersAndMissedReportsSurviveALeaderChange() {
        trader.logOn("").sendOrder("a", 1, "100");
        applyEntry(Gateway::onLeaderChange);
        fillOrder(-1, 1, 100);

        FixTestConnection next = trader.reconnect().sendLogon("");
        next.sendMessage("2", "7=3|16=0|");

        next.expectMessages("35=A|34=4");
        assertThat(next.resendRanges).containsExactly("3-4");
    }

    @Test
    void messagesBehindAGapWaitForOneResendAndDuplicatesAreIgnored() {
        trader.nextSeqNum = 3;
        trader.sendLogon("");
        trader.sendOrder("second", 1, "100");
        trader.expectMessages("35=A", "35=2|7=1|16=0");

        trader.nextSeqNum = 1;
        trader.sendMessage("D", "43=Y|11=first|1=ACCOUNT|55=MINI|54=1|40=1|38=1|");
        trader.sendMessage("4", "43=Y|123=Y|36=4|");
        trader.nextSeqNum = 4;
        trader.sendMessage("D", "43=Y|122=" + trader.formatTime(0) + "|11=second|1=ACCOUNT|55=MINI|54=1|40=1|38=1|");

        trader.expectMessages("150=0|11=first", "150=0|11=second");
    }

    @Test
    void manyMessagesBehindAGapAreAppliedInStepsAndInOrder() {
        trader.logOn("").nextSeqNum++;
        trader.sendMessages(2_000, "1", index -> "112=" + index + "|");
        trader.expectMessages("35=2|7=2");

        trader.sendGapFill(2, 3);
        List<String> messages = trader.readMessages();
        assertThat(messages).hasSizeBetween(1, 300);
        trader.sendMessage("1", "112=2000|");
        advanceTime(Duration.ofMillis(10));

        messages.addAll(trader.readMessages());
        assertThat(messages)
                .map(message -> message.substring(message.indexOf("112=")))
                .isEqualTo(IntStream.rangeClosed(0, 2_000)
                        .mapToObj(index -> "112=" + index + "|")
                        .toList());
    }

    @Test
    void resendRequestIsServedAlthoughItStandsBehindAGap() {
        trader.logOn("").nextSeqNum = 5;

        trader.sendMessage("2", "7=1|16=0|");

        assertThat(trader.resendRanges).containsExactly("1-1");
        trader.expectMessages("35=2|7=2");
    }

    @Test
    void sequenceResetMayOnlyMoveForward() {
        trader.logOn("");

        trader.sendMessage("4", "36=1|");
        trader.sendMessage("4", "36=10|");
        trader.nextSeqNum = 10;
        trader.sendMessage("1", "112=ping|");

        trader.expectMessages("35=3|371=36", "35=0|112=ping");
    }

    @Test
    void lowSequenceNumberEndsTheSessionUnlessTheLogonResetsIt() {
        trader.logOn("").nextSeqNum = 1;
        trader.sendOrder("a", 1, "100");
        trader.expectMessages("35=5|58=MsgSeqNum too low, expecting 2 but received 1");
        trader.nextSeqNum = 1;

        trader.reconnect().sendLogon("").expectMessages("35=5");
        trader.reconnect().sendLogon("141=Y|").expectMessages("35=A|34=1|141=Y");

        expectEvents();
    }

    @ParameterizedTest
    @CsvSource({
        "35=0|49=OTHER|56=TIDEMARK|34=2|52=%s|, 35=3|373=9;35=5",
        "35=0|49=TRADER|56=TIDEMARK|52=%s|, 35=5",
        "8=FIX.4.2|35=0|49=TRADER|56=TIDEMARK|34=2|52=%s|, 35=5",
        "35=0|49=TRADER|56=TIDEMARK|34=2|52=20010101-00:00:00|, 35=3|373=10;35=5",
        "35=0|49=TRADER|56=TIDEMARK|34=1|52=%s|43=Y|122=20010101-00:00:00|, 35=3|373=10;35=5",
        "35=A|49=TRADER|56=TIDEMARK|34=2|52=%s|, 35=5"
    })
    void invalidHeaderEndsTheSessionAndLaterInputIsIgnored(String fields, String expectedMessages) {
        trader.logOn("").sendFields(fields.formatted(trader.formatTime(0)));
        trader.sendOrder("a", 1, "100");

        trader.expectMessages(expectedMessages.split(";"));
        assertThat(trader.isDetached).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 999=x|, 371=999|373=0",
        "D, -1=x|, 371=-1|373=0",
        "0, 55=MINI|, 371=55|373=2",
        "D, 115=|, 371=115|373=4",
        "D, 11=a|43=N|, 371=43|373=14",
        "D, 386=2|336=DAY|, 371=386|373=16",
        "*, '', 372=*|373=11",
        "D, 115=BROKER|116=DESK|, 128=BROKER|129=DESK|371=11|372=D|373=1",
    })
    void invalidMessageIsRejectedAndConsumesItsNumber(String type, String body, String expectedFields) {
        trader.logOn("").sendMessage(type, body);
        trader.sendOrder("a", 1, "100");

        trader.expectMessages("35=3|45=2|" + expectedFields, "150=0");
    }

    @ParameterizedTest
    @CsvSource({"'', 373=1", "52=19700101|, 373=6", "52=19701301-00:00:00|, 373=6"})
    void messageWithoutAValidSendingTimeIsRejected(String field, String expectedFields) {
        trader.logOn("").sendFields("35=0|49=TRADER|56=TIDEMARK|34=" + trader.nextSeqNum++ + "|" + field);
        trader.sendOrder("a", 1, "100");

        trader.expectMessages("35=3|371=52|" + expectedFields, "150=0");
    }

    @Test
    void duplicateNeedsItsOrigSendingTime() {
        trader.logOn("").nextSeqNum = 1;

        trader.sendMessage("0", "43=Y|");
        trader.sendOrder("a", 1, "100");

        trader.expectMessages("35=3|45=1|371=122|373=1", "150=0");
    }

    @Test
    void unsupportedMessageTypeGetsABusinessReject() {
        trader.logOn("").sendMessage("AB", "11=a|");

        trader.expectMessages("35=j|45=2|372=AB|380=3");
    }

    @Test
    void secondLogonOfASessionIsRefusedButAnotherMemberMayUseTheName() {
        trader.logOn("");

        String text = "|58=tag 49 names a session that is already logged on";

        trader.reconnect().sendLogon("").expectMessages("35=3" + text);
        new FixTestConnection(this, MEMBER, "TRADER").sendLogon("141=Y|").expectMessages("35=5|34=1" + text);
        new FixTestConnection(this, OTHER_MEMBER, "TRADER").logOn("");
        trader.expectMessages();
    }

    @Test
    void sessionBeyondTheMembersLimitNeedsAnIdleOneToReplace() {
        trader.logOn("").sendOrder("a", 1, "100");
        IntStream.range(1, 16).forEach(index -> new FixTestConnection(this, MEMBER, "S" + index).logOn(""));
        trader.disconnect();

        assertThat(new FixTestConnection(this, MEMBER, "NEW").sendLogon("").readMessages())
                .singleElement()
                .asString()
                .contains("35=5|34=1|", "session limit");
        removeOrder(-1, Reason.EXPIRED);
        new FixTestConnection(this, MEMBER, "NEW").logOn("");
    }

    @Test
    void silentClientGetsHeartbeatsATestRequestAndALogoutThatCancels() {
        trader.logOn("8013=Y|").sendOrder("a", 1, "100");

        advanceTime(Duration.ofSeconds(90));
        runEngine();

        trader.expectMessages("150=0", "35=1", "35=1", "35=0", "35=5", "150=4|58=disconnected");
    }

    @ParameterizedTest
    @CsvSource({"8013=Y|, 0", "8013=N|, 1"})
    void disconnectCancelsOnlyWithTheLogonOption(String option, int expectedOrderCount) {
        trader.logOn(option).sendOrder("a", 1, "100");

        trader.disconnect();
        runEngine();

        assertThat(view.getLiveOrderCount()).isEqualTo(expectedOrderCount);
    }

    @Test
    void enginesLearnCancelOnDisconnectForTheOrdersOfAnEarlierConnection() {
        trader.logOn("").sendOrder("a", 1, "100");
        placeOrder(ACCOUNT, 1, 1, 100);
        trader.completeLogout();

        trader.reconnect().logOn("8013=Y|");
        runEngine();

        assertThat(engine.listOrders()).map(order -> order.cancelsOnDisconnect).containsExactly(true, false);
    }

    @Test
    void failoverCancelsOnlyTheOrdersOfASessionThatDoesNotReturn() {
        trader.logOn("8013=Y|").sendOrder("a", 1, "100");
        new FixTestConnection(this, MEMBER, "LOST").logOn("8013=Y|").sendOrder("a", 2, "100");
        skipEvents();

        applyEntry(Gateway::onLeaderChange);
        trader.reconnect().logOn("8013=Y|");
        // B512: the grace period does not depend on HeartBtInt.
        advanceTime(Duration.ofSeconds(4));
        runEngine();
        expectEvents();
        advanceTime(Duration.ofSeconds(1));
        runEngine();

        expectEvents("cancelled -2 x2 20.00 disconnected");
    }
}
