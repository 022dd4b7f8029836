package io.tidemark.server.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fix.message.MessageFields;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.net.Transport;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.connection.PollQueue;
import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.session.GatewayService;
import io.tidemark.server.session.SimulatedServers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs connections against simulated replicas. Messages are written with {@code |} as the separator. */
class FixConnectionTest {
    private static final String ORDER_TERMS = "1=A1|55=ESH7|54=1|40=2|38=1|44=100|";

    private SimulatedServers servers;
    private long connectionCount;
    private long clockSkewMs;
    private String senderCompId = "TRADER";
    private final List<String> refusals = new ArrayList<>();

    private final class Client {
        boolean isPollRequested;
        final ByteBuffer input = ByteBuffer.allocate(1 << 20).flip();
        final ByteBuffer output = ByteBuffer.allocate(1 << 13);
        final SimulatedServers.Server leader = servers.getServer(servers.awaitLeader(SimulatedServers.GATEWAY));
        final GatewayService service = (GatewayService) leader.service();
        final FixConnection connection = new FixConnection(
                ++connectionCount,
                service,
                leader.authenticator(),
                new MessageParser(),
                refusals::add,
                output,
                () -> isPollRequested = true);

        /** Returns false on back pressure. */
        boolean sendText(String text) {
            input.compact().put(text.replace('|', '\1').getBytes(ISO_8859_1)).flip();
            boolean hasReadAll = connection.readMessages(input, service.getNowNs());
            connection.poll(service.getNowNs());
            return hasReadAll && connection.getQueuedByteCount() == 0;
        }

        List<String> exchangeText(String text) {
            sendText(text);
            servers.runUntil(() -> sendText(""));
            servers.runFor(Duration.ofMillis(10));
            StringBuilder received = new StringBuilder();
            for (boolean hasMore = isPollRequested; hasMore; output.clear()) {
                isPollRequested = false;
                hasMore = connection.writeMessages(servers.getTimeNs());
                received.append(ISO_8859_1.decode(output.flip()));
            }
            return received.isEmpty()
                    ? List.of()
                    : List.of(received.toString().replace('\1', '|').split("(?=8=FIX)"));
        }
    }

    @BeforeEach
    void startServers(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of("max_requests_in_flight", "800"));
    }

    @Test
    void messageMayArriveOneByteAtATime() {
        Client client = new Client();

        formatLogon(1).chars().forEach(character -> client.sendText(Character.toString(character)));

        assertThat(client.exchangeText("")).singleElement().asString().contains("|35=A|49=TIDEMARK|56=TRADER|34=1|");
    }

    @ParameterizedTest
    @CsvSource({
        "A, '', tag 554 is missing",
        "A, 554=wrong|, tag 554 must be the token of a member",
        "A, 554=%2$s|, tag 554 must be the token of a member",
        "D, 554=%s|, the first message must be a Logon",
    })
    void unauthenticatedLogonGetsNoMessageAndItsCauseIsLogged(String type, String fields, String expectedText) {
        Client client = new Client();
        String credentials = fields.formatted(
                servers.getToken("ALPHA"), servers.getCredentials().getFirstToken(UserRole.OPERATOR));

        List<String> replies =
                client.exchangeText(formatMessage(type, 1, "98=0|108=30|" + credentials) + formatOrder(2));

        assertThat(replies).isEmpty();
        assertThat(refusals).singleElement().asString().contains("TRADER", expectedText);
        assertThat(client.connection.isClosing()).isTrue();
    }

    @Test
    void invalidLogonOfAMemberGetsANumberedLogout() {
        String logon = formatMessage("A", 1, "98=0|108=30|8013=1|554=" + servers.getToken("ALPHA") + "|");

        assertThat(new Client().exchangeText(logon))
                .singleElement()
                .asString()
                .contains("|35=5|", "|34=1|", "tag 8013 must be one of");
    }

    @Test
    void duplicateIdentityGetsARejectThatNoEngineCounts() {
        logOn();

        assertThat(new Client().exchangeText(formatLogon(2)))
                .singleElement()
                .asString()
                .contains("|35=3|", "|34=1|", "|43=Y|122=", "|45=2|", "already logged on");
        assertThat(refusals).singleElement().asString().contains("already logged on");
    }

    @Test
    void logonWithAnotherMembersUsernameGetsAReject() {
        String logon = formatMessage("A", 1, "98=0|108=30|553=BETA|554=" + servers.getToken("ALPHA") + "|");

        assertThat(new Client().exchangeText(logon + formatOrder(2)))
                .singleElement()
                .asString()
                .contains("|35=3|", "tag 553 must be the member");
        logOn();
    }

    @Test
    void logonWithAStaleSendingTimeGetsALogout() {
        clockSkewMs = -122_000;

        assertThat(new Client().exchangeText(formatLogon(1)))
                .singleElement()
                .asString()
                .contains("|35=5|", "tag 52 differs from the gateway's clock");
        assertThat(refusals).singleElement().asString().contains("tag 52");
    }

    @ParameterizedTest
    @CsvSource({"65, 1", "300, 0"})
    void logonWithALongSenderCompIdGetsALogoutIfAHeaderCanHoldTheId(int length, int expectedCount) {
        senderCompId = "x".repeat(length);

        assertThat(new Client().exchangeText(formatLogon(1)))
                .hasSize(expectedCount)
                .allMatch(message -> message.contains("|35=5|") && message.contains("tag 49"));
        assertThat(refusals).singleElement().asString().contains("tag 49");
    }

    @Test
    void passwordIsRemovedBeforeTheLog() {
        MessageParser parser = new MessageParser();
        parser.parseMessage(ISO_8859_1.encode(formatLogon(1).replace('|', '\1')));
        MessageFields fields = parser.getFields();

        fields.maskSecrets();

        assertThat(fields.getBuffer().getStringWithoutLengthAscii(0, fields.getLength()))
                .contains("108=30")
                .doesNotContain(servers.getToken("ALPHA"));
    }

    @Test
    void revokedTokenEndsTheConnection() {
        Client client = logOn();

        servers.executeCommand(new Command.SetMemberToken("ALPHA", Tokens.hashToken("new-token")));
        servers.runFor(Duration.ofSeconds(1));

        assertThat(client.exchangeText("")).isEmpty();
        assertThat(client.connection.isClosing()).isTrue();
        assertThat(refusals).singleElement().asString().contains("revoked");
    }

    @Test
    void orderAfterTheReplacementOfItsTokenIsNotLogged() {
        Client client = logOn();
        servers.executeCommand(new Command.SetMemberToken("ALPHA", Tokens.hashToken("new-token")));

        assertThat(client.exchangeText(formatOrder(2))).isEmpty();
        assertThat(client.leader.service().getEventPosition()).isZero();
    }

    static Stream<String> listUnusualFields() {
        return Stream.of("58=" + "x".repeat(3_000) + "|", "5000=x|".repeat(200), "100000=1|", "354=8|355=a|38=9|b|");
    }

    @ParameterizedTest
    @MethodSource("listUnusualFields")
    void orderWithUnusualFieldsIsAccepted(String fields) {
        assertThat(logOn().exchangeText(formatMessage("D", 2, "11=a|" + fields + ORDER_TERMS)))
                .singleElement()
                .asString()
                .contains("|150=0|");
    }

    @ParameterizedTest
    @ValueSource(ints = {4_096, 100_000})
    void messageThatIsTooLongIsRejectedAndConsumesItsNumber(int textLength) {
        Client client = logOn();
        String text = formatMessage("D", 2, "11=a|" + ORDER_TERMS + "58=" + "x".repeat(textLength) + "|");
        client.sendText(text.substring(0, text.length() - 20));

        assertThat(client.exchangeText(text.substring(text.length() - 20) + formatOrder(3)))
                .satisfiesExactly(
                        reject -> assertThat(reject).contains("|35=3|", "|45=2|", "exceeds 4096"),
                        report -> assertThat(report).contains("|150=0|", "|11=3|"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"noise 8=F", "8=FIX.4.4|9=-20|", "35=0|8=FIX.4.4|9=5|34=2|10=000|", "8=FIX.4.4|9=3|35=0|"})
    void garbledInputIsIgnored(String text) {
        assertThat(logOn().exchangeText(text + formatOrder(2)))
                .singleElement()
                .asString()
                .contains("|150=0|");
    }

    @Test
    void messageThatIsGarbledAgainInItsResendIsRejected() {
        Client client = logOn();
        String body = "11=a|" + ORDER_TERMS + "58=one|two|";
        assertThat(client.exchangeText(formatMessage("D", 2, body) + formatOrder(3)))
                .singleElement()
                .asString()
                .contains("|35=2|", "|7=2|");

        assertThat(client.exchangeText(formatMessage("D", 2, "43=Y|" + body)))
                .satisfiesExactly(
                        reject -> assertThat(reject).contains("|35=3|", "|45=2|"),
                        report -> assertThat(report).contains("|150=0|", "|11=3|"));
    }

    @Test
    void messageWithAWrongChecksumIsSkippedAndRequestedAgain() {
        List<String> replies = logOn().exchangeText(formatOrder(2).replace("38=1", "38=2") + formatOrder(3));

        assertThat(replies).singleElement().asString().contains("|35=2|", "|7=2|");
    }

    @Test
    void reportWaitsForTheCommit() {
        Client client = logOn();
        servers.pauseFollowers(SimulatedServers.GATEWAY);
        assertThat(client.exchangeText(formatOrder(2))).isEmpty();

        servers.resumeNodes();

        assertThat(client.exchangeText("")).singleElement().asString().contains("|35=8|");
    }

    @Test
    void logoutWaitsForTheCommit() {
        Client client = logOn();
        servers.pauseFollowers(SimulatedServers.GATEWAY);
        client.sendText(formatOrder(2) + formatMessage("5", 3, ""));
        assertThat(client.exchangeText("")).isEmpty();

        servers.resumeNodes();

        assertThat(client.exchangeText(""))
                .satisfiesExactly(
                        report -> assertThat(report).contains("|35=8|"),
                        testRequest -> assertThat(testRequest).contains("|35=1|"),
                        logout -> assertThat(logout).contains("|35=5|"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void socketWritesTheClosingMessagesOnlyAfterTheCommit(boolean commits) throws IOException {
        SimulatedServers.Server leader = servers.getServer(servers.awaitLeader(SimulatedServers.GATEWAY));
        try (var selector = Selector.open();
                var listener =
                        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                var client = SocketChannel.open(listener.getLocalAddress())) {
            String text = formatLogon(1) + formatOrder(2) + formatMessage("5", 3, "");
            client.write(ISO_8859_1.encode(text.replace('|', '\1')));
            try (FixSocket socket = acceptSocket(listener, selector, leader)) {
                servers.runFor(Duration.ofMillis(10));
                servers.pauseFollowers(SimulatedServers.GATEWAY);
                selector.select();
                socket.onSelected();
                socket.poll(servers.getTimeNs());
                servers.runFor(Duration.ofMillis(20));
                socket.poll(servers.getTimeNs());
                if (commits) {
                    servers.resumeNodes();
                    servers.runFor(Duration.ofMillis(20));
                    socket.poll(servers.getTimeNs());
                }
            }

            String received =
                    new String(client.socket().getInputStream().readAllBytes(), ISO_8859_1).replace('\1', '|');
            if (commits) {
                assertThat(received).containsSubsequence("|35=A|", "|35=8|", "|35=5|");
            } else {
                assertThat(received).isEmpty();
            }
        }
    }

    @Test
    void nextLeaderResendsReportsAndFillsTheGapsOfAdministrativeMessages() {
        Client client = logOn();
        String report = client.exchangeText(formatMessage("1", 2, "112=ping|") + formatOrder(3))
                .get(1);
        client.leader.service().getReplica().startHandover();
        servers.runUntil(() -> !client.leader.service().getReplica().isLeader());

        List<String> replies = new Client().exchangeText(formatLogon(4) + formatMessage("2", 5, "7=1|16=0|"));

        assertThat(replies).hasSize(4);
        assertThat(replies.get(0)).contains("|35=A|", "|34=4|");
        assertThat(replies.get(1)).contains("|35=4|", "|34=1|", "|43=Y|", "|123=Y|36=3|");
        assertThat(replies.get(2))
                .contains("|34=3|", "|43=Y|122=", report.substring(report.indexOf("|37="), report.indexOf("|10=")));
        assertThat(replies.get(3)).contains("|35=4|", "|34=4|", "|36=5|");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillsOutlastTheEvictionOfTheMessagesAroundThem(boolean resets) {
        Client client = logOn();
        client.exchangeText(formatOrder(2) + formatMessage("D", 3, "11=3|" + ORDER_TERMS.replace("54=1", "54=2")));
        int seqNum = exchangeStatusRequests(client, 4, 55_000);
        client.connection.close();

        Client next = new Client();
        List<String> messages = next.exchangeText(
                resets
                        ? formatMessage("A", 1, "98=0|108=30|141=Y|554=" + servers.getToken("ALPHA") + "|")
                        : formatLogon(seqNum) + formatMessage("2", seqNum + 1, "7=2|16=0|"));

        assertThat(messages).noneMatch(message -> message.contains("|150=0|"));
        assertThat(messages).filteredOn(message -> message.contains("|150=F|")).hasSize(2);
        assertThat(messages).anyMatch(message -> message.contains("except all of their fills"));
        assertThat(next.connection.isClosing()).isFalse();
    }

    @Test
    void evictionDuringAResendClosesTheConnectionAndTheNextRequestGetsANotice() {
        Client client = logOn();
        int seqNum = exchangeStatusRequests(client, 2, 44_000);
        client.sendText(formatMessage("2", seqNum++, "7=2|16=0|"));
        for (int count = 0; count < 4; count++, seqNum += 2_000) {
            client.sendText(formatStatusRequests(seqNum));
            servers.runUntil(() -> client.sendText(""));
        }

        assertThat(client.exchangeText("")).noneMatch(message -> message.contains("|123=Y|"));
        assertThat(client.connection.isClosing()).isTrue();
        assertThat(new Client().exchangeText(formatLogon(seqNum) + formatMessage("2", seqNum + 1, "7=2|16=9|")))
                .anyMatch(message -> message.contains("|148=resend_gap|"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logoutConfirmsReportsOnlyWithTheResponseToItsTestRequest(boolean responds) {
        Client client = logOn();
        assertThat(client.exchangeText(formatOrder(2) + formatMessage("5", 3, "")))
                .anyMatch(message -> message.contains("|112=3|"));

        client.exchangeText(responds ? formatMessage("0", 4, "112=3|") : "");
        client.connection.close();

        assertThat(new Client()
                        .exchangeText(
                                formatMessage("A", 1, "98=0|108=30|141=Y|554=" + servers.getToken("ALPHA") + "|")))
                .hasSize(responds ? 1 : 2);
    }

    @Test
    void reportOfAnAbsentClientGetsACurrentSendingTimeBehindAReset() {
        Client client = logOn();
        String report = client.exchangeText(formatOrder(2)).get(0);
        client.connection.close();
        servers.runFor(Duration.ofSeconds(11));

        assertThat(new Client()
                        .exchangeText(
                                formatMessage("A", 1, "98=0|108=30|141=Y|554=" + servers.getToken("ALPHA") + "|")))
                .last()
                .asString()
                .contains("|150=0|")
                .doesNotContain(report.substring(report.indexOf("|52="), report.indexOf("|37=")));
    }

    @Test
    void burstBeyondTheWindowGetsBackPressureAndEveryAnswer() {
        Client client = logOn();

        assertThat(client.sendText(
                        IntStream.range(2, 1_002).mapToObj(this::formatOrder).collect(Collectors.joining())))
                .isFalse();

        assertThat(client.exchangeText("")).hasSize(1_000).allMatch(report -> report.contains("|150=0|"));
    }

    /** B973: the gateway needs several seconds for the orders, and the Heartbeat or the last resent order follows the first after 1 s. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void heartbeatOrResendMakesNoOverloadOfABurst(boolean isResend, @TempDir Path directory) throws IOException {
        int orderCount = 2_500;
        int stepCount = 100;
        servers = new SimulatedServers(directory, Map.of());
        servers.runFor(Duration.ofSeconds(10));
        Client client = logOn();
        servers.getCluster()
                .getGroupNodes(SimulatedServers.GATEWAY)
                .forEach(node -> node.setMaxCpuWait(Duration.ofMillis(120).toNanos()));

        int seqNum = 2;
        for (int step = 1; step <= stepCount; step++) {
            for (; seqNum < 2 + (isResend ? step * orderCount / stepCount : orderCount); seqNum++) {
                client.sendText(formatMessage(
                        "D",
                        seqNum,
                        (isResend ? "43=Y|122=" + formatTime() + "|" : "") + "11=" + seqNum + "|" + ORDER_TERMS));
            }
            client.sendText(step == stepCount ? formatMessage("0", seqNum, "") : "");
            servers.runFor(Duration.ofMillis(10));
        }
        List<String> reports = new ArrayList<>(client.exchangeText(""));
        servers.runFor(Duration.ofSeconds(2));
        reports.addAll(client.exchangeText(""));

        assertThat(reports).filteredOn(report -> report.contains("|150=0|")).hasSize(orderCount);
    }

    @Test
    void randomlyDamagedMessagesStopNoNode() {
        SplittableRandom random = new SplittableRandom(1);
        String alphabet = "0123456789=|-.YNADFGHq\u00ff";
        for (int round = 0; round < 300; round++) {
            Client client = new Client();
            StringBuilder text = new StringBuilder(
                    formatMessage("A", 1, "98=0|108=30|141=Y|554=" + servers.getToken("ALPHA") + "|"));
            for (int seqNum = 2; seqNum < 12; seqNum++) {
                var body = new StringBuilder("11=%d|41=%d|530=1|7=1|16=0|36=9|123=Y|112=1|"
                                .formatted(10 * round + seqNum, 10 * round + seqNum - 1)
                        + ORDER_TERMS);
                body.setCharAt(random.nextInt(body.length()), alphabet.charAt(random.nextInt(alphabet.length())));
                text.append(formatMessage(
                        Character.toString("DDDFGHq124".charAt(random.nextInt(10))), seqNum, body.toString()));
            }
            assertThat(client.exchangeText(text.toString()))
                    .as("replies in round %d", round)
                    .isNotEmpty();
            client.connection.close();
        }
    }

    /** Returns the next number, which is at least {@code endSeqNum}. Each response takes about 340 bytes in the store. */
    private int exchangeStatusRequests(Client client, int firstSeqNum, int endSeqNum) {
        int seqNum = firstSeqNum;
        for (; seqNum < endSeqNum; seqNum += 2_000) {
            client.exchangeText(formatStatusRequests(seqNum));
        }
        return seqNum;
    }

    private String formatStatusRequests(int firstSeqNum) {
        return IntStream.range(firstSeqNum, firstSeqNum + 2_000)
                .mapToObj(seqNum ->
                        formatMessage("H", seqNum, "11=%1$s|55=%1$s|790=%1$s|54=1|".formatted("x".repeat(64))))
                .collect(Collectors.joining());
    }

    @Test
    void traderTradesAndCancelsOnlyItsAccounts() {
        addTraders();
        Client bob = logOnUser("bob", "");
        Client alice = logOnUser("alice", "");
        bob.exchangeText(formatMessage("D", 2, "11=b|" + ORDER_TERMS.replace("A1", "A3")));
        alice.exchangeText(formatOrder(2));

        assertThat(alice.exchangeText(formatMessage("D", 3, "11=3|" + ORDER_TERMS.replace("A1", "A3"))))
                .singleElement()
                .asString()
                .contains("|103=15|");
        assertThat(alice.exchangeText(formatMessage("D", 4, "11=4|" + ORDER_TERMS.replace("A1", "A2"))))
                .singleElement()
                .asString()
                .contains("|103=15|")
                .doesNotContain("gateway-1");
        assertThat(alice.exchangeText(formatMessage("q", 5, "11=5|530=7|1=A3|")))
                .singleElement()
                .asString()
                .contains("|531=0|");
        assertThat(alice.exchangeText(formatMessage("H", 6, "11=b|55=ESH7|54=1|")))
                .singleElement()
                .asString()
                .contains("|39=8|");
        alice.sendText(formatMessage("q", 7, "11=7|530=7|"));
        servers.runFor(Duration.ofMillis(200));

        assertThat(String.join("", alice.exchangeText("")))
                .contains("|150=4|", "|531=7|")
                .doesNotContain("A3");
        assertThat(bob.exchangeText("")).isEmpty();
    }

    @Test
    void viewerGetsADropCopyOfItsAccountsAndCannotTrade() {
        addTraders();
        servers.addUser("ALPHA", "vera", AccessRole.VIEWER, "A3");
        assertThat(new Client().exchangeText(formatUserLogon("vera", "")))
                .singleElement()
                .asString()
                .contains("|35=5|", "9406");
        Client vera = logOnUser("vera", "9406=Y|141=Y|");
        Client member = logOn();

        member.exchangeText(formatOrder(2));
        member.exchangeText(formatMessage("D", 3, "11=3|" + ORDER_TERMS.replace("A1", "A3")));

        assertThat(vera.exchangeText("")).singleElement().asString().contains("|1=A3|", "|797=Y|");
        assertThat(String.join("", vera.exchangeText(formatUserLogon("vera", "141=Y|"))))
                .doesNotContain("|35=A|");
        assertThat(vera.connection.isClosing()).isTrue();
    }

    @Test
    void reportNamesItsTraderButNotTheMembersOwnToken() {
        addTraders();

        assertThat(logOnUser("alice", "").exchangeText(formatOrder(2)))
                .singleElement()
                .asString()
                .contains("|150=0|", "|453=1|448=alice|447=D|452=12|");
        assertThat(logOn().exchangeText(formatOrder(2)))
                .singleElement()
                .asString()
                .contains("|150=0|")
                .doesNotContain("|453=");
    }

    @Test
    void enteredTradeReachesOnlyTheSessionsWithItsAccount() {
        addTraders();
        Client alice = logOnUser("alice", "");
        Client bob = logOnUser("bob", "");

        servers.executeCommand(new Command.EnterTrade(
                "ESH7",
                1,
                Prices.parse("100"),
                new Command.TradeSide("A3", Effect.OPEN),
                new Command.TradeSide("B1", Effect.OPEN)));

        assertThat(bob.exchangeText("")).singleElement().asString().contains("|150=F|");
        assertThat(alice.exchangeText("")).isEmpty();
    }

    @Test
    void lossOfAnAccountBindsAnOpenSession() {
        addTraders();
        Client alice = logOnUser("alice", "");
        alice.exchangeText(formatOrder(2));

        servers.executeCommand(new Command.ChangeUser("ALPHA", "alice", null, List.of("A3"), null));

        assertThat(alice.exchangeText(formatOrder(3)))
                .singleElement()
                .asString()
                .contains("|103=15|");
        assertThat(alice.exchangeText(formatMessage("F", 4, "11=4|41=2|55=ESH7|54=1|")))
                .singleElement()
                .asString()
                .contains("|102=1|");
        assertThat(alice.exchangeText(formatMessage("H", 5, "11=2|55=ESH7|54=1|")))
                .singleElement()
                .asString()
                .contains("|39=8|");
        assertThat(alice.exchangeText(formatMessage("D", 6, "11=2|" + ORDER_TERMS)))
                .singleElement()
                .asString()
                .contains("|35=j|");
        servers.executeCommand(new Command.SetKillSwitch(Scope.ACCOUNT, "A1", true));
        assertThat(alice.exchangeText("")).isEmpty();
        assertThat(alice.exchangeText(formatMessage("D", 7, "11=7|" + ORDER_TERMS.replace("A1", "A3"))))
                .singleElement()
                .asString()
                .contains("|150=0|");

        servers.executeCommand(new Command.ChangeUser("ALPHA", "alice", AccessRole.VIEWER, null, null));
        assertThat(alice.exchangeText(formatOrder(8))).isEmpty();
        assertThat(refusals).singleElement().asString().contains("ALPHA/alice", "role has changed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storedReportsOfALostAccountAreReplacedByGapFills(boolean resets) {
        addTraders();
        servers.addUser("ALPHA", "carol", AccessRole.TRADER, "A1", "A3");
        Client carol = logOnUser("carol", "");
        carol.exchangeText(formatOrder(2)
                + formatMessage("G", 3, "11=3|41=2|" + ORDER_TERMS.replace("38=1", "38=0"))
                + formatMessage("D", 4, "11=4|" + ORDER_TERMS.replace("A1", "A3")));
        carol.connection.close();
        servers.executeCommand(new Command.ChangeUser("ALPHA", "carol", null, List.of("A3"), null));

        List<String> messages = new Client()
                .exchangeText(
                        resets
                                ? formatUserLogon("carol", "141=Y|")
                                : formatMessage("A", 5, "98=0|108=30|554=carol|") + formatMessage("2", 6, "7=2|16=4|"));

        assertThat(messages).noneMatch(message -> message.contains("=A1"));
        assertThat(messages).last().asString().contains("|34=4|", "|37=A3:");
        assertThat(messages.get(1)).contains("|35=4|", "|34=2|", "|123=Y|");
        assertThat(messages.get(messages.size() - 2)).contains("|35=4|", "|36=4|");
    }

    @Test
    void dropCopyGetsNoSessionRejectOfAnotherAccount() {
        addTraders();
        servers.addUser("ALPHA", "vera", AccessRole.VIEWER, "A3");
        Client vera = logOnUser("vera", "9406=Y|");
        Client member = logOn();
        String ownTerms = ORDER_TERMS.replace("A1", "A3");

        member.exchangeText(formatOrder(2)
                + formatMessage("D", 3, "11=2|" + ORDER_TERMS)
                + formatMessage("D", 4, "11=4|" + ORDER_TERMS.replace("A1", "A2")));
        assertThat(vera.exchangeText("")).isEmpty();

        member.exchangeText(formatMessage("D", 5, "11=5|" + ownTerms) + formatMessage("D", 6, "11=5|" + ownTerms));
        assertThat(vera.exchangeText("")).hasSize(2).last().asString().contains("|1=A3|", "|103=6|");
    }

    @Test
    void socketWithoutMemoryLogsWhyItCloses() throws IOException {
        SimulatedServers.Server leader = servers.getServer(servers.awaitLeader(SimulatedServers.GATEWAY));
        try (var selector = Selector.open();
                var listener =
                        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                var client = SocketChannel.open(listener.getLocalAddress());
                FixSocket socket = acceptSocket(listener, selector, leader)) {
            socket.reserveMemory(new InputBudget(1_000, 1).createReservation("address", () -> {}), /* hasTls= */ false);

            assertThat(client.socket().getInputStream().readAllBytes()).isEmpty();
            assertThat(refusals).singleElement().asString().contains(InputBudget.EXHAUSTION_MESSAGE);
        }
    }

    private FixSocket acceptSocket(ServerSocketChannel listener, Selector selector, SimulatedServers.Server leader)
            throws IOException {
        return new FixSocket(
                Transport.accept(listener.accept(), null, List.of(), selector),
                new PollQueue<>(),
                (output, pollRequester) -> new FixConnection(
                        1,
                        (GatewayService) leader.service(),
                        leader.authenticator(),
                        new MessageParser(),
                        refusals::add,
                        output,
                        pollRequester));
    }

    @Test
    void newUserOfARemovedUsersNameDoesNotContinueItsSession() {
        addTraders();
        Client alice = logOnUser("alice", "");
        alice.exchangeText(formatOrder(2));
        servers.executeCommand(new Command.RemoveUser("ALPHA", "alice"));
        alice.exchangeText("");
        servers.executeCommand(
                new Command.AddUser("ALPHA", "alice", AccessRole.TRADER, List.of("A3"), Tokens.hashToken("second")));

        assertThat(new Client().exchangeText(formatMessage("A", 1, "98=0|108=30|554=second|")))
                .singleElement()
                .asString()
                .contains("|35=A|", "|34=1|");
    }

    private void addTraders() {
        servers.executeCommand(new Command.AddAccounts(List.of(new Command.NewAccount("A3", "ALPHA", 0, null))));
        servers.addUser("ALPHA", "alice", AccessRole.TRADER, "A1");
        servers.addUser("ALPHA", "bob", AccessRole.TRADER, "A3");
    }

    /** All users have the same {@code SenderCompID}. */
    private Client logOnUser(String user, String fields) {
        Client client = new Client();
        assertThat(client.exchangeText(formatUserLogon(user, fields)))
                .singleElement()
                .asString()
                .contains("|35=A|");
        return client;
    }

    private String formatUserLogon(String user, String fields) {
        return formatMessage("A", 1, "98=0|108=30|" + fields + "553=" + user + "|554=" + user + "|");
    }

    private Client logOn() {
        Client client = new Client();
        assertThat(client.exchangeText(formatLogon(1)))
                .singleElement()
                .asString()
                .contains("|35=A|");
        return client;
    }

    private String formatLogon(int seqNum) {
        return formatMessage("A", seqNum, "98=0|108=30|553=ALPHA|554=" + servers.getToken("ALPHA") + "|");
    }

    private String formatOrder(int seqNum) {
        return formatMessage("D", seqNum, "11=" + seqNum + "|" + ORDER_TERMS);
    }

    private String formatTime() {
        var service = (GatewayService)
                servers.getServer(servers.awaitLeader(SimulatedServers.GATEWAY)).service();
        return DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss", Locale.ROOT)
                .withZone(ZoneOffset.UTC)
                .format(Instant.ofEpochMilli(service.getWallTimeMs() + clockSkewMs));
    }

    private String formatMessage(String type, int seqNum, String body) {
        String fields =
                "35=" + type + "|49=" + senderCompId + "|56=TIDEMARK|34=" + seqNum + "|52=" + formatTime() + "|" + body;
        String message = "8=FIX.4.4|9=" + fields.length() + "|" + fields;
        return message + "10=%03d|".formatted(message.replace('|', '\1').chars().sum() % 256);
    }
}
