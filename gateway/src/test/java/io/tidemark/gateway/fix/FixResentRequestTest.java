package io.tidemark.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.wire.CloseDayEncoder;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** B511. All timestamps are equal, as they are within a second for a client that writes no fraction. */
    @ParameterizedTest
    @ValueSource(strings = {"D|11=a" + TERMS, "F|11=a|41=b|55=MINI|54=1|", "H|11=b|55=MINI|54=1|"})
    void resentRequestWithTheTimeOfAnAppliedOneAndAKnownIdGetsAResponse(String request) {
        settleDay();
        FixTestConnection previous = trader.reconnect().logOn("");
        String time = previous.formatTime(0);
        previous.sendOrder("b", 1, "100");
        advanceTime(Duration.ofSeconds(30));
        previous.answerTestRequests();
        long lostSeqNum = previous.nextSeqNum++;
        nowNs += Duration.ofSeconds(6).toNanos();
        applyEntry(Gateway::onLeaderChange);

        FixTestConnection next = previous.reconnect().sendLogon("");
        next.nextSeqNum = lostSeqNum;
        next.sendMessage(request.substring(0, 1), "43=Y|122=" + time + "|" + request.substring(2));

        next.expectMessages("35=A", "35=2", "35=j|45=" + lostSeqNum);
    }

    /** B290 and B341: no request is applied after one with a higher number. */
    @ParameterizedTest
    @CsvSource({
        "0, D|11=early" + TERMS,
        "1, D|11=early" + TERMS,
        "0, F|11=early|41=queued|55=MINI|54=1|",
        "0, q|11=early|530=7|"
    })
    void restartWithoutTheFlagAtOrAboveTheExpectedNumberGetsANoticeAndRewindsNothing(
            int lostCount, String earlyRequest) {
        settleDay();
        String queueTime = trader.formatTime(0);
        long expectedSeqNum = trader.nextSeqNum;
        trader.nextSeqNum += lostCount;
        FixTestConnection next = trader.reconnect().sendLogon("");
        next.sendMessage(earlyRequest.substring(0, 1), earlyRequest.substring(2));
        next.sendMessage("2", "7=1|16=0|");
        next.sendGapFill(expectedSeqNum, expectedSeqNum + 1);

        assertThat(next.readMessages())
                .anyMatch(message -> message.contains("|148=sequence_continued|"))
                .noneMatch(message -> message.matches("35=2\\|.*\\|7=1\\|.*"))
                .filteredOn(message -> message.contains("|11=early|"))
                .hasSize(1);
        next.resendOrder(1, "queued", queueTime);
        next.expectMessages();
    }

    /** B290 and B341, for a client that states its restart. The Logon with the flag is applied, but its response is lost. */
    @Test
    void requestsThatWereQueuedBehindAResetPrecedeAnEarlyCancel() {
        settleDay();
        FixTestConnection interrupted = new FixTestConnection(this, MEMBER, "TRADER").logOn("141=Y|");
        interrupted.disconnect();
        String queueTime = interrupted.formatTime(0);
        interrupted.nextSeqNum = 4;

        FixTestConnection next = interrupted.reconnect().sendLogon("");
        next.sendMessage("F", "11=early|41=replace|55=MINI|54=1|");
        next.resendOrder(2, "queued", queueTime);
        next.nextSeqNum = 3;
        next.sendMessage("G", "43=Y|122=" + queueTime + "|11=replace|41=queued" + TERMS.replace("38=1", "38=2"));
        runLedger();
        runEngine();

        next.expectMessages("35=A", "35=2|7=2", "150=0|11=queued", "150=5|11=replace", "150=4|11=early");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void lowLogonOfANewDayIsRefusedAndRequestsNothing(int seqNum) {
        settleDay();
        trader.nextSeqNum = seqNum;

        trader.reconnect().sendLogon("").expectMessages("35=5");
    }

    /** The Logon is that of a connection which the client abandoned before its first order. */
    @Test
    void delayedResetRepeatsNoOrderOfTheNewerSequence() {
        settleDay();
        var delayed = new FixTestConnection(this, MEMBER, "TRADER");
        delayed.clockOffsetSeconds = -1;
        delayed.logOn("141=Y|").disconnect();

        FixTestConnection next = trader.reconnect().sendLogon("");
        next.resendOrder(2, "a", firstOrderTime);

        next.expectMessages("35=A", "35=2|7=2", "35=j|379=a");
    }

    /** The client has lost only its inbound number. */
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

    private void logOnOtherSessions(int count) {
        for (int index = 0; index < count; index++) {
            new FixTestConnection(this, MEMBER, "S" + index).logOn("").disconnect();
        }
    }

    private void settleDay() {
        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(++settlementCount));
    }
}
