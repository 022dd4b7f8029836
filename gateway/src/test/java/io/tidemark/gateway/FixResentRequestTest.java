package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.CloseDayEncoder;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A resent request is applied if it is new, ignored if it has been answered, and refused if that is unknown. */
class FixResentRequestTest extends GatewayFixture {
    private static final String TERMS = "|1=ACCOUNT|55=MINI|54=1|40=2|38=1|44=100|";

    private final FixTestConnection trader = new FixTestConnection(this, MEMBER, "TRADER").logOn("");
    private final String firstOrderTime = trader.formatTime(0);
    private int settlementCount;

    @BeforeEach
    void fillFirstOrder() {
        trader.sendOrder("a", 1, "100");
        fillOrder(-1, 1, 100);
        trader.completeLogout();
        advanceTime(Duration.ofMillis(1));
    }

    @Test
    void replacedSessionContinuesBothSequencesAfterASettlement() {
        logOnOtherSessions(16);
        settleDay();

        FixTestConnection next = trader.reconnect().sendLogon("");
        next.sendOrder("b", 1, "100");

        next.expectMessages("35=A|34=6", "150=0|11=b");
    }

    @Test
    void sessionThatWasRemovedForGoodAppliesNoOldRequest() {
        logOnOtherSessions(16);
        settleDay();
        applyEntry(replica -> {
            for (int index = 0; index < 1_100; index++) {
                FixTestConnection.applyLogonAndDisconnect(this, replica, index);
            }
        });

        FixTestConnection next = trader.reconnect().sendLogon("");
        next.sendGapFill(1, 2);
        next.resendOrder(2, "a", firstOrderTime);
        next.resendOrder(3, "queued", next.formatTime(0));

        next.expectMessages("35=A|34=1", "35=2|7=1", "35=j|379=a", "150=0|11=queued");
    }

    @Test
    void replacedDropCopyIsToldOfTheReportsThatItMissed() {
        FixTestConnection dropCopy = new FixTestConnection(this, MEMBER, "COPY").logOn("9406=Y|");
        dropCopy.completeLogout();
        settleDay();
        settleDay();
        logOnOtherSessions(16);

        new FixTestConnection(this, MEMBER, "COPY")
                .sendLogon("141=Y|9406=Y|")
                .expectMessages("35=A", "35=B|148=resend_gap");
    }

    /** The client is ahead in both directions, as after the restore of a backup. */
    @Test
    void clientThatRefusedALowLogonGetsItsNumberAndRepeatsNoOrder() {
        long lostSeqNum = trader.nextSeqNum;
        String lostTime = trader.formatTime(0);
        trader.nextSeqNum += 2;
        advanceTime(Duration.ofSeconds(1));
        FixTestConnection refusing = trader.reconnect().sendLogon("");
        refusing.sendMessage("5", "58=MsgSeqNum too low, expecting 40 but received 6|");

        FixTestConnection next = refusing.reconnect().sendLogon("");
        next.resendOrder(lostSeqNum, "lost", lostTime);
        next.sendGapFill(lostSeqNum + 1, next.nextSeqNum);
        next.sendOrder("new", 1, "100");

        next.expectMessages("35=A|34=40", "35=2", "35=j|379=lost", "150=0|11=new");
    }

    @Test
    void logoutBehindTheLogonRefusesTheResentRequestsWhateverItsText() {
        long lostSeqNum = trader.nextSeqNum++;
        FixTestConnection refusing = trader.reconnect().sendLogon("");
        refusing.sendMessage("5", "");

        FixTestConnection next = refusing.reconnect().sendLogon("");
        next.resendOrder(lostSeqNum, "lost", next.formatTime(0));

        next.expectMessages("35=A", "35=2", "35=j|379=lost");
    }

    /** The numbers show nothing, as when the client has restarted its sequence since the backup. */
    @ParameterizedTest
    @CsvSource({"TRADER, 60, 35=j", "UNKNOWN, 60, 35=j", "TRADER, 4, 150=0"})
    void requestFromBeforeTheEndOfALongOutageIsNotApplied(
            String senderCompId, int outageSeconds, String expectedField) {
        String outageTime = trader.formatTime(1);
        nowNs += Duration.ofSeconds(outageSeconds).toNanos();
        applyEntry(Gateway::onLeaderChange);
        advanceTime(Duration.ofSeconds(3));
        runLedger();
        var next = new FixTestConnection(this, MEMBER, senderCompId);
        long firstSeqNum = senderCompId.equals("TRADER") ? trader.nextSeqNum : 1;
        next.nextSeqNum = firstSeqNum + 2;

        next.sendLogon("").sendOrder("early", 1, "100");
        next.resendOrder(firstSeqNum, "lost", outageTime);
        next.resendOrder(firstSeqNum + 1, "queued", next.formatTime(0));
        runLedger();

        next.expectMessages("35=A", "35=2", expectedField, "150=0|11=queued", "150=0|11=early");
    }

    /** The time between the two entries stands for the offset of the new leader's clock. */
    @ParameterizedTest
    @CsvSource({"1, 150=0", "6, 35=j"})
    void newLeadersBoundOnTheOmittedTimeOverridesItsWallClock(int omittedSeconds, String expectedField) {
        long lostSeqNum = trader.nextSeqNum++;
        nowNs += Duration.ofSeconds(8).toNanos();
        applyEntry(replica -> {
            replica.limitOmittedTime(Duration.ofSeconds(omittedSeconds).toNanos());
            replica.onLeaderChange();
        });
        runLedger();

        FixTestConnection next = trader.reconnect().sendLogon("");
        next.resendOrder(lostSeqNum, "lost", next.formatTime(-1));
        runLedger();

        next.expectMessages("35=A", "35=2", expectedField);
    }

    @Test
    void interruptedFirstLogonLeavesTheQueuedOrdersValid() {
        var first = new FixTestConnection(this, MEMBER, "NEW");
        first.nextSeqNum = 2;
        first.sendLogon("").disconnect();
        first = first.reconnect().sendLogon("");
        first.disconnect();

        FixTestConnection next = first.reconnect().sendLogon("");
        next.sendMessage("2", "7=2|16=0|");
        next.resendOrder(1, "queued", firstOrderTime);

        assertThat(next.readMessages()).last().asString().contains("|150=0|");
    }

    @Test
    void confirmedReportsOfAnEarlierDayAreSkippedUntilTheClientHasCaughtUp() {
        settleDay();
        FixTestConnection interrupted = trader.reconnect().sendLogon("");
        interrupted.sendMessage("2", "7=1|16=0|");
        interrupted.disconnect();

        FixTestConnection next = interrupted.reconnect().sendLogon("");
        next.sendMessage("2", "7=2|16=2|");
        next.sendMessage("2", "7=3|16=0|");

        assertThat(next.resendRanges).hasSize(2).allMatch(range -> range.startsWith("5-"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void orderBeforeTheResendRequestOfARestartIsAppliedOnceLikeTheQueuedOne(int lostCount) {
        settleDay();
        String queueTime = trader.formatTime(0);
        advanceTime(Duration.ofMillis(1));
        trader.nextSeqNum += lostCount;
        long logonSeqNum = trader.nextSeqNum;

        FixTestConnection next = trader.reconnect().sendLogon("");
        next.sendOrder("early", 1, "100");
        next.sendMessage("2", "7=1|16=0|");
        next.resendOrder(1, "queued", queueTime);
        next.sendGapFill(2, logonSeqNum + 1);
        next.resendOrder(logonSeqNum + 1, "early", next.formatTime(0));
        next.sendGapFill(logonSeqNum + 2, logonSeqNum + 3);
        next.sendOrder("last", 1, "100");

        assertThat(next.readMessages())
                .filteredOn(message -> message.matches("35=[83j]\\|.*"))
                .hasSize(3)
                .allMatch(message -> message.contains("|150=0|"));
    }

    @ParameterizedTest
    @CsvSource({"1, false", "300, false", "1, true"})
    void queuedOrderIsAppliedAlthoughTheFirstConnectionOfTheRestartAppliedALaterOne(
            int queuedSeconds, boolean settlesBetweenConnections) {
        settleDay();
        String queueTime = trader.formatTime(0);
        advanceTime(Duration.ofSeconds(queuedSeconds));
        runLedger();
        FixTestConnection interrupted = trader.reconnect().sendLogon("");
        long earlySeqNum = interrupted.nextSeqNum;
        String earlyTime = interrupted.formatTime(0);
        interrupted.sendOrder("early", 1, "100");
        interrupted.disconnect();
        if (settlesBetweenConnections) {
            settleDay();
        }

        FixTestConnection next = interrupted.reconnect().sendLogon("");
        next.sendMessage("2", "7=1|16=0|");
        next.resendOrder(1, "queued", queueTime);
        next.sendGapFill(2, earlySeqNum);
        next.resendOrder(earlySeqNum, "early", earlyTime);
        next.sendGapFill(earlySeqNum + 1, next.nextSeqNum);
        next.sendOrder("last", 1, "100");

        expectOnlyAccepts(next, "queued", "last");
    }

    /** The Logon has the expected number, so the gateway learns of the restart only after it has applied the early request. */
    @ParameterizedTest
    @ValueSource(strings = {"F|11=early|41=queued|55=MINI|54=1|", "G|11=early|41=queued" + TERMS, "q|11=early|530=7|"})
    void queuedOrderIsRefusedIfItsCancelHasOvertakenIt(String earlyRequest) {
        settleDay();
        String queueTime = trader.formatTime(0);
        FixTestConnection next = trader.reconnect().sendLogon("");
        next.sendMessage(earlyRequest.substring(0, 1), earlyRequest.substring(2));
        next.sendMessage("2", "7=1|16=0|");
        next.readMessages();

        next.resendOrder(1, "queued", queueTime);
        next.sendGapFill(2, next.nextSeqNum);
        next.sendOrder("last", 1, "100");

        next.expectMessages("35=j|379=queued", "150=0|11=last");
    }

    @Test
    void queuedCancelLeavesTheLaterQueuedOrdersRefused() {
        settleDay();
        String queueTime = trader.formatTime(0);
        FixTestConnection next = trader.reconnect().sendLogon("");
        next.sendMessage("F", "11=early|41=queued|55=MINI|54=1|");
        next.sendMessage("2", "7=1|16=0|");
        next.readMessages();

        next.nextSeqNum = 1;
        next.sendMessage("F", "43=Y|122=" + queueTime + "|11=first|41=unknown|55=MINI|54=1|");
        next.resendOrder(2, "queued", queueTime);

        next.expectMessages("35=9|11=first", "35=j|379=queued");
    }

    @Test
    void queuedReplaceIsRefusedIfItsCancelHasOvertakenIt() {
        settleDay();
        String queueTime = trader.formatTime(0);
        FixTestConnection next = trader.reconnect().sendLogon("");
        next.sendMessage("F", "11=early|41=queued|55=MINI|54=1|");
        next.sendMessage("2", "7=1|16=0|");
        next.readMessages();

        next.nextSeqNum = 1;
        next.sendMessage("G", "43=Y|122=" + queueTime + "|11=queued|41=a" + TERMS);

        next.expectMessages("35=j|379=queued");
    }

    @Test
    @ExpectedToFail(
            value =
                    "B341: a cancel that names a queued replace, and overtakes it, is rejected and leaves the order live",
            withExceptions = AssertionError.class)
    void cancelThatOvertakesAQueuedReplaceIsNotRejected() {
        settleDay();
        FixTestConnection previous = trader.reconnect().sendLogon("");
        previous.sendOrder("live", 1, "100");
        previous.disconnect();
        advanceTime(Duration.ofMillis(1));
        String queueTime = previous.formatTime(0);

        FixTestConnection next = previous.reconnect().sendLogon("");
        next.sendMessage("F", "11=early|41=queued|55=MINI|54=1|");
        next.sendMessage("2", "7=1|16=0|");
        next.nextSeqNum = 1;
        next.sendMessage("G", "43=Y|122=" + queueTime + "|11=queued|41=live" + TERMS);

        assertThat(next.readMessages()).noneMatch(message -> message.startsWith("35=9|"));
    }

    @Test
    void massCancelOfTheOldSequenceRefusesNoQueuedOrder() {
        FixTestConnection previous = trader.reconnect().sendLogon("");
        previous.sendMessage("q", "11=all|530=7|");
        previous.disconnect();
        advanceTime(Duration.ofMillis(1));
        settleDay();

        FixTestConnection next = previous.reconnect().sendLogon("");
        next.sendMessage("2", "7=1|16=0|");
        next.resendOrder(1, "queued", next.formatTime(0));

        expectOnlyAccepts(next, "queued");
    }

    @Test
    @ExpectedToFail(
            value = "B290: an order behind a restart's Logon with the expected number precedes the queued orders",
            withExceptions = AssertionError.class)
    void restartAtTheExpectedNumberAppliesAnEarlyOrderAfterTheQueuedOne() {
        settleDay();
        String time = trader.formatTime(0);
        FixTestConnection next = trader.reconnect().sendLogon("");
        long earlySeqNum = next.nextSeqNum;

        next.sendOrder("early", 1, "100");
        next.sendMessage("2", "7=1|16=0|");
        next.resendOrder(1, "queued", time);
        next.sendGapFill(2, earlySeqNum);
        next.resendOrder(earlySeqNum, "early", time);

        expectOnlyAccepts(next, "queued", "early");
    }

    /** All orders have the same time, so only their numbers tell which were applied. */
    @Test
    void restartThatIsInterruptedDuringItsResendAppliesEachOrderOnce() {
        settleDay();
        String queueTime = trader.formatTime(0);
        FixTestConnection interrupted = trader.reconnect().sendLogon("");
        long earlySeqNum = interrupted.nextSeqNum;
        interrupted.sendMessage("D", "11=unsupported|59=1" + TERMS);
        interrupted.sendMessage("2", "7=1|16=0|");
        interrupted.resendOrder(1, "first", queueTime);
        interrupted.disconnect();

        FixTestConnection next = interrupted.reconnect().sendLogon("");
        next.sendMessage("2", "7=1|16=0|");
        next.resendOrder(1, "first", queueTime);
        next.resendOrder(2, "second", queueTime);
        next.sendGapFill(3, earlySeqNum);
        next.resendOrder(earlySeqNum, "unsupported", queueTime);
        next.sendGapFill(earlySeqNum + 1, next.nextSeqNum);
        next.sendOrder("last", 1, "100");

        expectOnlyAccepts(next, "second", "last");
    }

    /** The client has lost only its inbound number. Beyond 16 connections the gateway keeps just the time. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void clientThatHasNotRestartedRepeatsNoUnconfirmedOrderOfAnEarlierDay(int connectionCount) {
        FixTestConnection connection = trader;
        Map<Long, String> timesBySeqNum = new TreeMap<>(Map.of(2L, firstOrderTime));
        for (int index = 0; index < connectionCount; index++) {
            advanceTime(Duration.ofMillis(1));
            connection = connection.reconnect().sendLogon("");
            timesBySeqNum.put(connection.nextSeqNum, connection.formatTime(0));
            connection.sendMessage("D", "11=rejected" + index + "|59=1" + TERMS);
            connection.disconnect();
        }
        settleDay();

        FixTestConnection next = connection.reconnect().sendLogon("");
        next.sendMessage("2", "7=1|16=0|");
        long seqNum = 1;
        for (Map.Entry<Long, String> order : timesBySeqNum.entrySet()) {
            next.sendGapFill(seqNum, order.getKey());
            next.resendOrder(order.getKey(), "old" + order.getKey(), order.getValue());
            seqNum = order.getKey() + 1;
        }
        next.sendGapFill(seqNum, next.nextSeqNum);
        next.sendOrder("last", 1, "100");

        assertThat(next.readMessages())
                .filteredOn(message -> message.contains("|150=0|"))
                .singleElement()
                .asString()
                .contains("|11=last|");
    }

    @Test
    void confirmationDuringAResendLetsNoLaterOrderApplyTwice() {
        settleDay();
        FixTestConnection next = trader.reconnect().sendLogon("");
        long earlySeqNum = next.nextSeqNum;
        next.sendMessage("D", "11=unsupported|59=1" + TERMS);
        next.sendMessage("2", "7=1|16=0|");
        String testRequestId = next.readMessages().stream()
                .filter(message -> message.startsWith("35=1|"))
                .map(message -> message.replaceAll(".*\\|112=(\\d+)\\|.*", "$1"))
                .findAny()
                .orElseThrow();
        next.nextSeqNum = 1;

        next.sendMessage("0", "112=" + testRequestId + "|");
        next.sendGapFill(2, earlySeqNum);
        next.resendOrder(earlySeqNum, "unsupported", next.formatTime(0));

        next.expectMessages("35=j|379=unsupported");
    }

    @Test
    void dailyRestartAppliesAnOrderFromTheSecondOfItsLogout() {
        settleDay();
        trader.nextSeqNum = 2;

        FixTestConnection next = trader.reconnect().sendLogon("");
        next.resendOrder(1, "queued", next.formatTime(0));

        next.expectMessages("35=A|34=1", "35=2|7=1", "150=0|11=queued");
    }

    @Test
    void answeredOrderGetsNoSecondResponseAfterALowLogon() {
        settleDay();
        trader.nextSeqNum--;

        FixTestConnection next = trader.reconnect().sendLogon("");
        next.sendGapFill(1, 2);
        next.resendOrder(2, "a", firstOrderTime);

        next.expectMessages("35=A|34=1", "35=2|7=1");
    }

    @Test
    void restartBeyondTheExpectedNumberAppliesAllQueuedOrdersInOrder() {
        settleDay();
        long expectedSeqNum = trader.nextSeqNum++;

        FixTestConnection next = trader.reconnect().sendLogon("");
        next.sendMessage("2", "7=1|16=0|");
        next.resendOrder(expectedSeqNum, "second", next.formatTime(0));
        next.expectMessages("35=A", "35=2|7=" + expectedSeqNum, "35=1", "35=2|7=1");
        next.resendOrder(1, "first", next.formatTime(0));
        next.sendGapFill(2, expectedSeqNum);
        next.sendOrder("third", 1, "100");

        next.expectMessages("150=0|11=first", "150=0|11=second", "150=0|11=third");
    }

    @Test
    void restartAtTheExpectedNumberAppliesTheQueuedOrder() {
        settleDay();

        FixTestConnection next = trader.reconnect().sendLogon("");
        next.sendMessage("2", "7=1|16=0|");
        next.resendOrder(1, "queued", next.formatTime(0));

        next.expectMessages("35=A", "35=1", "35=2|7=1", "150=0|11=queued");
    }

    @Test
    void resendRequestIsRepeatedWithoutProgress() {
        trader.nextSeqNum++;
        FixTestConnection next = trader.reconnect().sendLogon("");
        next.expectMessages("35=A", "35=2");

        for (int count = 0; count < 3; count++) {
            advanceTime(Duration.ofSeconds(30));
            next.sendMessage("0", "");
        }

        assertThat(next.readMessages())
                .filteredOn(message -> message.startsWith("35=2|"))
                .hasSize(1);
    }

    @Test
    void delayedLogonDoesNotResetANewerSequence() {
        var delayed = new FixTestConnection(this, MEMBER, "TRADER");
        delayed.clockOffsetSeconds = -1;

        delayed.sendLogon("141=Y|").expectMessages("35=5");

        trader.reconnect().sendLogon("").expectMessages("35=A|34=7");
    }

    @Test
    void possResendDoesNotReturnTheStatusOfAnEarlierDay() {
        settleDay();
        FixTestConnection next = trader.reconnect().logOn("");

        next.sendMessage("D", "97=Y|11=a" + TERMS);
        next.sendMessage("D", "97=Y|11=a" + TERMS.replace("54=1", "54=2"));

        next.expectMessages("35=j|379=a", "150=0|11=a|54=2");
    }

    @Test
    void possResendOfAnEarlierDayIsRefusedAlthoughItsIdWasEvicted() {
        logOnOtherSessions(16);
        settleDay();
        FixTestConnection next = new FixTestConnection(this, MEMBER, "TRADER").logOn("141=Y|");

        next.sendMessage("D", "97=Y|11=a|60=" + firstOrderTime + TERMS);
        next.sendMessage("D", "97=Y|11=b|60=" + next.formatTime(0) + TERMS);

        next.expectMessages("35=j|379=a", "150=0|11=b");
    }

    private static void expectOnlyAccepts(FixTestConnection connection, String... clOrdIds) {
        assertThat(connection.readMessages())
                .filteredOn(message -> message.matches("35=[83j]\\|.*") && !message.contains("|150=C|"))
                .allMatch(message -> message.contains("|150=0|"))
                .map(message -> message.replaceAll(".*\\|11=([^|]+)\\|.*", "$1"))
                .containsExactly(clOrdIds);
    }

    private void logOnOtherSessions(int count) {
        for (int index = 0; index < count; index++) {
            new FixTestConnection(this, MEMBER, "S" + index).logOn("").disconnect();
        }
    }

    private void settleDay() {
        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(++settlementCount));
    }
}
