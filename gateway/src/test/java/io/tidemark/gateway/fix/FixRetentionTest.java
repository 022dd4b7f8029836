package io.tidemark.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.wire.CloseDayEncoder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FixRetentionTest extends GatewayFixture {
    private final FixTestConnection trader = connectSession("TRADER").logOn("");

    @Test
    void absentDropCopyKeepsItsFillBehindManyOtherReports() {
        connectSession("COPY").logOn("9406=Y|").disconnect();
        trader.sendOrder("a", 1, "100");
        fillOrder(-1, 1, 100);
        sendRejectedOrders();

        assertThat(connectSession("COPY")
                        .sendLogon("141=Y|9406=Y|")
                        .readMessages()
                        .subList(0, 3))
                .satisfiesExactly(
                        logon -> assertThat(logon).startsWith("35=A|"),
                        notice -> assertThat(notice).contains("148=resend_gap", "except all of their fills"),
                        fill -> assertThat(fill).contains("|34=3|", "|150=F|", "|17=ACCOUNT:2|"));
    }

    @Test
    void filledOrderKeepsItsStatusAndAnEvictedOrderIsNotCalledRejected() {
        trader.sendOrder("filled", 1, "100");
        fillOrder(-1, 1, 100);
        trader.sendOrder("cancelled", 1, "100");
        sendCancel(ACCOUNT, -2);
        runEngine();
        sendRejectedOrders();
        trader.skipMessages();

        trader.sendMessages(2, "H", index -> "11=" + (index == 0 ? "filled" : "cancelled") + "|55=MINI|54=1|");
        trader.sendMessage("F", "11=b|41=cancelled|55=MINI|54=1|");

        trader.expectMessages("150=I|39=2|14=1|6=100", "35=j|372=H|379=cancelled", "35=j|372=F|379=b");
    }

    @Test
    void otherNamesReplaceNeitherADropCopyNorASessionWithAnUnconfirmedFill() {
        connectSession("COPY").logOn("9406=Y|").disconnect();
        trader.sendOrder("a", 1, "100");
        trader.disconnect();
        for (int index = 0; index < 32; index++) {
            if (index == 16) {
                fillOrder(-1, 1, 100);
            }
            connectSession("S" + index).logOn("").disconnect();
        }

        connectSession("TRADER").sendLogon("141=Y|").expectMessages("35=A", "150=0", "150=F");
        connectSession("COPY").sendLogon("141=Y|9406=Y|").expectMessages("35=A", "150=0", "150=F");
    }

    @Test
    void dropCopyIsReplaceableAfterAWholeTradingDayOfAbsence() {
        for (int index = 1; index < 16; index++) {
            connectSession("COPY" + index).logOn("9406=Y|").disconnect();
        }

        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(1));
        assertThat(connectSession("NEW").sendLogon("").refusal).contains("session limit");

        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(2));
        connectSession("NEW").logOn("");
    }

    @Test
    void confirmedMessagesAreEvictedBeforeTheUnreadOnesOfALargerSession() {
        List<FixTestConnection> others = connectOtherSessions();
        for (FixTestConnection other : others) {
            sendStatusRequests(other, 3_500);
            other.completeLogout();
        }

        sendStatusRequests(trader, 10_000);

        assertThat(trader.answerTestRequests()).hasSize(10_000);
    }

    @Test
    void clientsWithALongHeartbeatIntervalConfirmBeforeTheirMessagesDisplaceOthers() {
        List<FixTestConnection> others = connectOtherSessions();
        for (FixTestConnection other : others) {
            sendStatusRequests(other, 3_500);
        }
        others.forEach(FixTestConnection::answerTestRequests);

        sendStatusRequests(trader, 10_000);

        assertThat(trader.answerTestRequests()).hasSize(10_000);
    }

    private List<FixTestConnection> connectOtherSessions() {
        return IntStream.range(0, 14)
                .mapToObj(index -> new FixTestConnection(this, OTHER_MEMBER, "S" + index).logOn(""))
                .toList();
    }

    /** Each response takes about 340 bytes. */
    private static void sendStatusRequests(FixTestConnection connection, int count) {
        String body = "11=%1$s|55=%1$s|790=%1$s|54=1|".formatted("x".repeat(64));
        connection.sendMessages(count, "H", index -> body);
    }

    /** Their reports exceed the limit of the recent messages. */
    private void sendRejectedOrders() {
        String padding = "x".repeat(58);
        trader.sendMessages(
                65_000, "D", index -> "11=" + padding + index + "|1=ACCOUNT|55=" + padding + "|54=1|40=1|38=1|");
    }

    private FixTestConnection connectSession(String senderCompId) {
        return new FixTestConnection(this, MEMBER, senderCompId);
    }
}
