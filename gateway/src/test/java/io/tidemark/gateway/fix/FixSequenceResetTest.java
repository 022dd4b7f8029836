package io.tidemark.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.wire.CloseDayEncoder;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FixSequenceResetTest extends GatewayFixture {
    private final FixTestConnection trader = new FixTestConnection(this, MEMBER, "TRADER").logOn("");

    @BeforeEach
    void enterOrder() {
        trader.sendOrder("a", 5, "100");
    }

    @Test
    void resetAfterACompletedLogoutSendsOnlyTheMissedReports() {
        trader.completeLogout();
        fillOrder(-1, 1, 100);

        assertThat(logOnFromOne("141=Y|").readMessages())
                .satisfiesExactly(
                        logon -> assertThat(logon).contains("35=A|34=1|", "141=Y"),
                        fill -> assertThat(fill).contains("|34=2|", "|150=F|").doesNotContain("|97="));
    }

    @Test
    void reportThatMayHaveArrivedIsMarkedOnceAsPossResend() {
        trader.sendMessage("5", "");
        logOnFromOne("141=Y|").disconnect();

        assertThat(logOnFromOne("141=Y|").readMessages())
                .hasSize(2)
                .last()
                .asString()
                .startsWith("35=8|34=2|97=Y|37=ACCOUNT:-1|");
    }

    @Test
    void responseToATestRequestConfirmsTheEarlierReports() {
        advanceTime(Duration.ofSeconds(30));
        trader.expectMessages("150=0", "35=1|112=3");
        fillOrder(-1, 1, 100);
        trader.sendMessage("0", "112=3|");
        trader.disconnect();

        logOnFromOne("141=Y|").expectMessages("35=A", "97=Y|150=F");
    }

    @Test
    void logoutConfirmsNoReportOfAGapThatTheClientLeftOpen() {
        trader.disconnect();
        trader.reconnect().logOn("").completeLogout();

        logOnFromOne("141=Y|").expectMessages("35=A", "97=Y|150=0");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void lowLogonOfANewDayGetsALogoutThatNamesTheFlag(int seqNum) {
        trader.completeLogout();
        fillOrder(-1, 1, 100);
        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(1));
        trader.nextSeqNum = seqNum;

        trader.reconnect()
                .sendLogon("")
                .expectMessages("35=5|58=MsgSeqNum too low, expecting 5 but received " + seqNum
                        + ". Only a Logon with ResetSeqNumFlag=Y restarts the sequence");

        assertThat(logOnFromOne("141=Y|").readMessages())
                .satisfiesExactly(
                        logon -> assertThat(logon).contains("35=A|34=1|"),
                        fill -> assertThat(fill).contains("|34=2|", "|150=F|").doesNotContain("|97="));
    }

    /** B525. */
    @Test
    void standbyMayResetAlthoughThePrimarysClockWasAhead() {
        trader.clockOffsetSeconds = 60;
        trader.completeLogout();

        FixTestConnection standby = logOnFromOne("141=Y|");
        standby.sendOrder("b", 1, "100");

        standby.expectMessages("35=A|34=1|141=Y", "150=0|11=b");
    }

    @Test
    void delayedResetHidesNoReportFromAClientThatContinuesItsSequence() {
        trader.disconnect();
        var delayed = new FixTestConnection(this, MEMBER, "TRADER");
        delayed.clockOffsetSeconds = -1;
        delayed.sendLogon("141=Y|").disconnect();

        trader.reconnect().sendLogon("").expectMessages("35=A|34=3", "97=Y|150=0", "35=2");
    }

    @Test
    void engineThatRestartedBeyondTheExpectedNumberGetsNoConfirmedReport() {
        fillOrder(-1, 1, 100);
        trader.completeLogout();
        fillOrder(-1, 1, 100);
        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(1));
        FixTestConnection next = trader.reconnect().logOn("");

        next.sendMessage("2", "7=1|16=0|");
        next.answerTestRequests();
        next.sendMessage("2", "7=1|16=0|");

        assertThat(next.resendRanges).containsExactly("5-7", "1-9");
    }

    @Test
    void connectedClientMayReset() {
        trader.nextSeqNum = 1;

        trader.sendMessage("A", "98=0|108=30|141=Y|");
        trader.sendMessage("1", "112=ping|");

        trader.expectMessages("35=A|34=1|141=Y", "97=Y|150=0", "35=0|34=3|112=ping");
    }

    /** QuickFIX C++ counts the Logout in place of message 2. */
    @Test
    void unconfirmedReportFollowsTheLogonAfterARefusedOne() {
        trader.disconnect();

        logOnFromOne("").expectMessages("35=5|34=3");
        trader.reconnect().sendLogon("").expectMessages("35=A|34=4", "34=5|97=Y|150=0");
    }

    @Test
    void resetThatMovesManyReportsDelaysTheNextOne() {
        trader.sendMessages(55_000, "H", index -> "11=a|55=MINI|54=1|");
        trader.disconnect();
        logOnFromOne("141=Y|").disconnect();

        assertThat(logOnFromOne("141=Y|").refusal).contains("too soon");
        advanceTime(Duration.ofMillis(100));
        assertThat(logOnFromOne("141=Y|").readMessages()).hasSize(55_002);
    }

    private FixTestConnection logOnFromOne(String extraFields) {
        return new FixTestConnection(this, MEMBER, "TRADER").sendLogon(extraFields);
    }
}
