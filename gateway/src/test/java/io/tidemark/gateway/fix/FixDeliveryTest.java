package io.tidemark.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.wire.CloseDayEncoder;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with an absent client that has missed a fill, which is message 5. */
class FixDeliveryTest extends GatewayFixture {
    private final FixTestConnection trader = new FixTestConnection(this, MEMBER, "TRADER").logOn("");

    @BeforeEach
    void missFill() {
        trader.sendOrder("a", 5, "100");
        trader.completeLogout();
        fillOrder(-1, 1, 100);
    }

    @Test
    void silentClientThatMayHaveAGapGetsNoLogout() {
        FixTestConnection next = trader.reconnect().logOn("");

        advanceTime(Duration.ofSeconds(90));

        assertThat(next.isDetached).isTrue();
        assertThat(next.readMessages()).noneMatch(message -> message.startsWith("35=5|"));
    }

    @Test
    void clientWhoseLogonWasTooLowGetsTheFillBehindItsNextLogon() {
        FixTestConnection refused = sendLowLogonOfANewDay();
        refused.expectMessages("35=5|34=6");

        refused.reconnect().sendLogon("").expectMessages("35=A|34=7", "34=8|150=F");
    }

    /** QuickFIX C++ restarts before the gateway's midnight, and counts the Logout of each refused Logon. */
    @Test
    void engineThatCountedLogoutsBeforeMidnightGetsItsFill() {
        FixTestConnection early = new FixTestConnection(this, OTHER_MEMBER, "EARLY").logOn("");
        for (int count = 0; count < 9; count++) {
            early.sendMessage("0", "");
        }
        early.sendMessage("D", "11=a|1=OTHER_ACCOUNT|55=MINI|54=1|40=2|38=1|44=100|");
        early.completeLogout();
        early.nextSeqNum = 1;
        for (int count = 0; count < 3; count++) {
            early = early.reconnect().sendLogon("");
            early.expectMessages("35=5");
            early.nextSeqNum++;
        }
        fillOrder(-2, 1, 100);
        nowNs += Duration.ofDays(1).toNanos();

        early.reconnect().sendLogon("").expectMessages("35=5");

        new FixTestConnection(this, OTHER_MEMBER, "EARLY").sendLogon("141=Y|").expectMessages("35=A|34=1", "150=F");
    }

    @Test
    void fillMovesBehindEachLogonUntilTheClientAcceptsOne() {
        FixTestConnection interrupted = sendLowLogonOfANewDay().reconnect().sendLogon("");
        interrupted.disconnect();

        interrupted.reconnect().sendLogon("").expectMessages("35=A|34=9", "34=10|97=Y|150=F");
    }

    @Test
    void clientThatRefusedALogonGetsTheFillAtTheNumberThatItExpects() {
        FixTestConnection refusing = trader.reconnect().logOn("");
        refusing.sendMessage("5", "58=MsgSeqNum too low, expecting 20 but received 6|");

        refusing.reconnect().sendLogon("").expectMessages("35=A|34=20", "34=21|150=F");
    }

    @Test
    void responseToATestRequestConfirmsNoReportThatWasNeverSent() {
        FixTestConnection next = trader.reconnect().logOn("");
        advanceTime(Duration.ofSeconds(30));

        next.answerTestRequests();

        assertThat(next.isDetached).isTrue();
        next.reconnect().sendLogon("").expectMessages("35=A", "150=F");
    }

    @Test
    void resendRequestBehindAReportThatWasNeverSentMovesItBehindTheNextLogon() {
        FixTestConnection next = trader.reconnect().logOn("");

        next.sendMessage("2", "7=6|16=0|");

        assertThat(next.isDetached).isTrue();
        next.reconnect().sendLogon("").expectMessages("35=A", "150=F");
    }

    @Test
    void logoutDuringAResendInChunksConfirmsNothing() {
        fillOrder(-1, 1, 100);
        FixTestConnection next = trader.reconnect().logOn("");
        next.sendMessage("2", "7=5|16=5|");

        next.completeLogout();

        new FixTestConnection(this, MEMBER, "TRADER").sendLogon("141=Y|").expectMessages("35=A", "14=1", "14=2");
    }

    @Test
    void nextExpectedMsgSeqNumRequestsTheMissedMessages() {
        FixTestConnection next = trader.reconnect().logOn("789=5|");

        assertThat(next.resendRanges).containsExactly("5-6");
    }

    @Test
    void nextExpectedMsgSeqNumBeyondTheSequenceIsRefusedOnce() {
        FixTestConnection refused = trader.reconnect().sendLogon("789=9|");

        assertThat(refused.refusal).contains("tag 789");
        refused.reconnect().sendLogon("789=9|").expectMessages("35=A|34=9", "34=10|150=F", "35=2");
    }

    @Test
    void testRequestIsRepeatedAfterAGapFillHasReplacedIt() {
        FixTestConnection next = trader.reconnect().logOn("");
        advanceTime(Duration.ofSeconds(30));
        next.expectMessages("35=1");

        next.sendMessage("2", "7=5|16=0|");
        advanceTime(Duration.ofSeconds(30));

        next.expectMessages("35=1");
    }

    @Test
    void resetMovesUnconfirmedRejectsWithoutTheirOldReference() {
        FixTestConnection next = trader.reconnect().logOn("");
        next.sendMessage("D", "11=b|");
        next.sendMessage("AB", "11=c|");
        next.disconnect();

        new FixTestConnection(this, MEMBER, "TRADER")
                .sendLogon("141=Y|")
                .expectMessages("35=A", "150=F", "35=3|97=Y|45=0|371=1", "35=j|97=Y|45=0|379=c");
    }

    private FixTestConnection sendLowLogonOfANewDay() {
        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(1));
        trader.nextSeqNum--;
        return trader.reconnect().sendLogon("");
    }
}
