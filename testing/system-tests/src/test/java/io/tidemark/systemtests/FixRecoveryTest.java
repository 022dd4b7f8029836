package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.simulation.process.Signals;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.field.MsgType;

/** Interrupts the sessions of QuickFIX C++ and QuickFIX/J. Each test has a member and a contract of its own. */
class FixRecoveryTest {
    private static final List<String> NAMES = List.of("REFUSED", "RESET", "DAILY", "PAUSED", "COUNTING", "SELLER");

    private static TestCluster cluster;
    private static Path program;

    @TempDir
    private Path storeDirectory;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        program = CppFixClient.compileProgram(directory);
        ReferenceDataBuilder builder = ReferenceData.builder().addProduct("INDEX", "0.1", "0", 1_000_000, 1_000_000);
        for (String name : NAMES) {
            builder.addContract(name, "INDEX", 0, "1", "0.25", "100", "50", "150", "0", 1)
                    .addMember(name, "1000000")
                    .addAccount(name, name, 0, "");
        }
        cluster = TestCluster.start(directory, new Exchange(builder.build()), "--shards", "1");
    }

    @AfterAll
    static void auditAndStopCluster() {
        try (TestCluster closingCluster = cluster) {
            closingCluster.runCommand("audit").assertSuccess();
        }
    }

    @Test
    void refusedLogonsLoseNoFill() throws Exception {
        var session = new CppFixClient.Session(program, cluster, "REFUSED", storeDirectory);
        try (CppFixClient halfOpen = session.startClient("").awaitLogon()) {
            session.awaitStoredSeqNum(enterOrder(halfOpen, "REFUSED"));
            Signals.sendSignal("STOP", List.of(halfOpen.getProcess()));
            sellLots("REFUSED", 5);
            try (CppFixClient ignored = session.startClient("554=wrong")) {
                TestCluster.waitUntil("a logon is refused", () -> hasLogged("must be the token of a member"));
            }

            try (CppFixClient client = session.startClient("")) {
                for (int filledQuantity = 1; filledQuantity <= 5; filledQuantity++) {
                    client.expectMessage("150=F|14=" + filledQuantity);
                }
            }
        }
    }

    /** QuickFIX C++ counts the Logout of its refused Logon in place of the fill. */
    @Test
    void logoutForARefusedLogonLosesNoFill() throws Exception {
        var session = new CppFixClient.Session(program, cluster, "COUNTING", storeDirectory);
        try (CppFixClient client = session.startClient("").awaitLogon()) {
            enterOrder(client, "COUNTING");
            client.logOut();
        }
        sellLots("COUNTING", 1);
        long fillSeqNum = session.readExpectedSeqNum();
        try (CppFixClient ignored = session.startClient("8013=invalid")) {
            TestCluster.waitUntil("QuickFIX has counted the Logout", () -> session.readExpectedSeqNum() > fillSeqNum);
        }

        try (CppFixClient client = session.startClient("")) {
            client.expectMessage("150=F|14=1");
        }
    }

    @Test
    void resetSendsTheUndeliveredFillsAndNoOthers() throws Exception {
        try (CppFixClient client = new CppFixClient.Session(program, cluster, "RESET", storeDirectory.resolve("first"))
                .startClient("")
                .awaitLogon()) {
            enterOrder(client, "RESET");
            sellLots("RESET", 1);
            client.expectMessage("150=F|14=1");
            client.logOut();
        }
        sellLots("RESET", 1);

        try (CppFixClient client = new CppFixClient.Session(program, cluster, "RESET", storeDirectory.resolve("next"))
                .startClient("141=Y")) {
            assertThat(client.expectMessage("34=2|150=F|14=2")).doesNotContain("|97=");
        }
    }

    @Test
    void engineWhoseFirstLogonsOfTheDayWereLostGetsOnlyItsUndeliveredFill() throws Exception {
        try (CppFixClient client = new CppFixClient.Session(program, cluster, "DAILY", storeDirectory)
                .startClient("")
                .awaitLogon()) {
            enterOrder(client, "DAILY");
            sellLots("DAILY", 1);
            client.expectMessage("150=F|14=1");
            client.logOut();
        }
        sellLots("DAILY", 1);
        Path prices = Files.writeString(
                storeDirectory.resolve("prices.csv"),
                "contract,settlement_price,lower_limit,upper_limit\n" + String.join(",100,50,150\n", NAMES)
                        + ",100,50,150\n");
        cluster.runCommand("desk", "settle", "1", "--prices", prices.toString()).assertSuccess();
        Path nextStore = Files.createDirectory(storeDirectory.resolve("next"));
        Files.writeString(nextStore.resolve("FIX.4.4-CPP-TIDEMARK.seqnums"), "0000000003 : 0000000002");

        // The engine has counted one refusal. The next makes it reset, and then send 141=Y.
        try (CppFixClient client = new CppFixClient.Session(program, cluster, "DAILY", nextStore)
                .startClient("", FixClient.listAddresses(cluster, 0), "ResetOnLogout=Y")) {
            client.expectMessage("34=2|150=F|14=2");
            client.expectMessage("150=C");
            enterOrder(client, "DAILY");
        }
    }

    @Test
    void stockDictionaryAcceptsTheResponsesToUnsupportedRequests() throws Exception {
        try (FixClient client = FixClient.logOn(cluster, 0, "SELLER", "UNSUPPORTED")) {
            client.sendMessage(MsgType.ORDER_SINGLE, "11=a|1=SELLER|55=SELLER|54=5|40=2|38=1|44=100|59=1");
            client.expectMessage("150=8|103=11|54=5");
            client.sendMessage(MsgType.ORDER_MASS_CANCEL_REQUEST, "11=b|530=3");
            client.expectMessage("531=0|532=0");
        }
    }

    /** Both engines connect through the documented load balancer. */
    @Test
    void ordersWithCancelOnDisconnectSurviveAPausedLeader() throws Exception {
        var session = new CppFixClient.Session(program, cluster, "PAUSED", storeDirectory);
        var leader = cluster.awaitLeader("gateway-0");
        try (var balancer = new FixLoadBalancer(cluster, storeDirectory);
                CppFixClient cpp = session.startClient(FixClient.CANCEL_ON_DISCONNECT, balancer.listAddresses(), "")
                        .awaitLogon();
                FixClient java = FixClient.logOn(
                        cluster, balancer.listAddresses(), "PAUSED", "JAVA", FixClient.CANCEL_ON_DISCONNECT)) {
            enterOrder(cpp, "PAUSED");
            java.sendMessage(MsgType.ORDER_SINGLE, "11=a|1=PAUSED|55=PAUSED|54=1|40=2|38=1|44=100");
            java.expectMessage("150=0");

            cluster.pauseNode(leader);
            try {
                cpp.sendMessage("35=F|11=b|41=a|55=PAUSED|54=1");
                java.sendMessage(MsgType.ORDER_CANCEL_REQUEST, "11=b|41=a|55=PAUSED|54=1");

                cpp.expectMessage("150=4|11=b|58=cancel_requested");
                java.expectMessage("150=4|11=b|58=cancel_requested");
            } finally {
                cluster.resumeNode(leader);
            }
        }
    }

    private static String enterOrder(CppFixClient client, String name) throws Exception {
        client.sendMessage("35=D|11=a|1=%s|55=%s|54=1|40=2|38=9|44=100".formatted(name, name));
        return client.expectMessage("150=0");
    }

    private static void sellLots(String contract, int lotCount) throws Exception {
        String name = "SELLER" + System.nanoTime();
        try (FixClient seller = FixClient.logOn(cluster, 0, "SELLER", name)) {
            for (int index = 0; index < lotCount; index++) {
                seller.sendMessage(
                        MsgType.ORDER_SINGLE, "11=%d|1=SELLER|55=%s|54=2|40=2|38=1|44=100".formatted(index, contract));
                seller.expectMessage("150=0");
                seller.expectMessage("150=F");
            }
        }
    }

    private static boolean hasLogged(String text) throws Exception {
        try (Stream<Path> files = Files.list(cluster.getDirectory().path().resolve("logs"))) {
            for (Path file : files.toList()) {
                if (Files.readString(file).contains(text)) {
                    return true;
                }
            }
        }
        return false;
    }
}
