package io.tidemark.systemtests.faults;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.EventListener;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.ArchivePage;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.ArchiveQuery.Fill;
import io.tidemark.protocol.admin.ContractStatus;
import io.tidemark.protocol.admin.ExchangeInfo.ContractInfo;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.systemtests.ApiTestClient;
import io.tidemark.systemtests.TestCluster;
import io.tidemark.verifier.Verifier;
import io.tidemark.verifier.report.Findings;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Thirty trading days with the specifications of CME contracts. Orders keep arriving during every command and every failover. */
class TradingMonthTest {
    private static final int DAY_COUNT = 30;
    private static final String EQUITY = "20000000";
    private static final List<String> MEMBERS = List.of("BANK", "BROKER", "FUND");
    private static final String CONTRACT_COLUMNS =
            "contract,product,engine,multiplier,tick_size,settlement_price,lower_limit,upper_limit,min_margin,weight\n";
    private static final Map<Integer, List<String>> EXPIRIES_BY_DAY =
            Map.of(10, List.of("CLG7", "MCLG7"), 25, List.of("CLH7", "RBH7"));
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("CL", "0.09", "40", 1_500, 600)
            .addProduct("ES", "0.06", "300", 500, 200)
            .addProduct("ZN", "0.02", "150", 500, 200)
            .addContract("CLG7", "CL", 0, "1000", "0.01", "71.35", "64.22", "78.48", "500", 10)
            .addContract("MCLG7", "CL", 0, "100", "0.01", "71.35", "64.22", "78.48", "50", 1)
            .addContract("ESH7", "ES", 1, "50", "0.25", "4675.25", "4348", "5002.5", "0", 1)
            .addContract("ZNH7", "ZN", 1, "1000", "0.015625", "110.515625", "105", "116", "0", 1)
            .addMember("BANK", EQUITY)
            .addMember("BROKER", EQUITY)
            .addMember("FUND", EQUITY)
            .addAccount("BANK-1", "BANK", 0, "")
            .addAccount("BANK-2", "BANK", 1, "")
            .addAccount("BROKER-1", "BROKER", 0, "JOINT")
            .addAccount("BROKER-2", "BROKER", 1, "")
            .addAccount("FUND-1", "FUND", 1, "JOINT")
            .build());

    private final SplittableRandom random = new SplittableRandom(30);
    private final Queue<OrderEvent> events = new ConcurrentLinkedQueue<>();
    private final Map<String, ContractStatus> reportedStatuses = new ConcurrentHashMap<>();
    private final Map<String, StatementModel> models = new HashMap<>();
    private final List<Fill> archivedFills = new ArrayList<>();
    private final List<String> changes =
            new ArrayList<>(List.of("sent_us,completed_us,action,name,value,lower_limit,upper_limit"));

    @TempDir
    Path directory;

    private TestCluster cluster;
    private OperatorClient operator;
    private RiskDesk desk;
    private MemberClient dropCopy;
    private RecordingClient client;
    private MonthTrading trading;
    private String lastCommandTimes;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = TestCluster.start(directory, EXCHANGE, "--nodes=3", "--shards=2");
        operator = OperatorClient.connect(cluster.createOperatorConfig());
        desk = new RiskDesk(operator);
        dropCopy = MemberClient.connect(cluster.createOperatorConfig(), SessionOptions.DROP_COPY, new EventListener() {
            @Override
            public void onEvent(OrderEvent event) {
                events.add(event);
            }

            @Override
            public void onContractChange(Directory.Contract contract) {
                reportedStatuses.put(contract.name(), contract.status());
            }
        });
        List<String> tokens = List.copyOf(cluster.getDirectory()
                .readCredentials()
                .getTokens(UserRole.MEMBER)
                .values());
        client = new RecordingClient(cluster.createOperatorConfig(), tokens, directory.resolve("history.csv"));

        trading = new MonthTrading(client, List.of("BANK-1", "BANK-2", "BROKER-1", "BROKER-2", "FUND-1"));
        client.reconnect(SessionOptions.TRADING);
        MEMBERS.forEach(member -> models.put(member, new StatementModel(new BigDecimal(EQUITY))));
    }

    @AfterEach
    void closeClientsAndCluster() {
        CloseHelper.closeAll(trading, client, dropCopy, operator, cluster);
    }

    @Test
    void statementsReconcileWithTheFillsAcrossTwoRollsAHaltAndLeaderKills() throws Exception {
        for (int day = 1; day <= DAY_COUNT; day++) {
            trading.setContracts(desk.getExchange().contracts());
            switch (day) {
                case 3 -> haltAndWidenTheLimits();
                case 5 -> listNextMonth();
                case 12 -> listGasolineFromFiles();
                case 15 -> listOverHttp();
                default -> {}
            }
            trading.awaitEvents(150);
            settleDay(day);
            checkStatements(day);
        }
        trading.setContracts(List.of());
        TestCluster.waitUntil("every request is answered", () -> client.countUnansweredRequests() == 0);
        TestCluster.waitUntil("the drop copy has every event", () -> events.size() == client.getEventCount());

        assertThat(archivedFills.stream()
                        .map(fill -> List.of(
                                fill.tradeId(),
                                fill.account(),
                                fill.contract(),
                                fill.side(),
                                fill.quantity(),
                                fill.decimalPrice().stripTrailingZeros()))
                        .collect(Collectors.toSet()))
                .isEqualTo(events.stream()
                        .filter(event -> event.type() == EventType.FILLED)
                        .map(event -> List.of(
                                event.tradeId(),
                                event.account(),
                                event.contract(),
                                event.side(),
                                event.quantity(),
                                event.price().stripTrailingZeros()))
                        .collect(Collectors.toSet()));
        assertThat(archivedFills.stream()
                        .filter(fill -> fill.tradeId() == 0)
                        .map(Fill::contract)
                        .distinct())
                .containsExactlyInAnyOrder("CLG7", "MCLG7", "CLH7", "RBH7");
        assertThat(archivedFills).extracting(Fill::contract).contains("CLJ7", "ESM7");
        assertThat(events)
                .filteredOn(event -> event.type() == EventType.REJECTED)
                .extracting(OrderEvent::reason)
                .contains(Reason.HALTED, Reason.EXPIRED);
        for (String member : MEMBERS) {
            assertThat(desk.listPositions(member, null).stream()
                            .mapToLong(row -> row.longLots() + row.shortLots())
                            .sum())
                    .isEqualTo(models.get(member).sumLots());
        }
        checkHistory();
    }

    private void haltAndWidenTheLimits() throws Exception {
        runDesk("halt", "ES");
        recordChange("halt,ES,,,");
        awaitStatus("ESH7", ContractStatus.HALTED);
        runDesk("price-limits", "ESH7", 4000, 5400);
        recordChange("price_limits,ESH7,,4000,5400");
        trading.awaitEvents(100);
        runDesk("resume", "ES");
        recordChange("resume,ES,,,");
        awaitStatus("ESH7", ContractStatus.OPEN);
    }

    private void listNextMonth() throws Exception {
        runDesk("add-contract", "CLH7", "71.80", "64.62", "78.98", "--like", "CLG7", "--engine", 1);
        tradeListedContracts("CLH7,CL,1,1000,0.01,71.80,64.62,78.98,500,10\n");
    }

    private void listGasolineFromFiles() throws Exception {
        String product = "RB,0.09,600,300,150";
        String contracts =
                "RBH7,RB,0,42000,0.0001,2.1034,1.8034,2.4034,500,1\nCLJ7,CL,0,1000,0.01,72.05,64.85,79.25,500,10\n";
        Path productsFile =
                writeFile("products.csv", "product,margin_rate,calendar_charge,member_limit,group_limit\n" + product);
        Path badFile = writeFile("bad.csv", CONTRACT_COLUMNS + contracts.replace("64.85", "64.855"));
        assertThat(cluster.runCommand("desk", "add-listings", "--products", productsFile, "--contracts", badFile)
                        .errorOutput())
                .contains("bad.csv:3: lower_limit 64.855 is not a multiple of tick_size 0.01");

        cluster.startMissingNodes();
        cluster.killNode(cluster.awaitLeader("engine-0"));
        Path spreadsFile =
                writeFile("exchange/spreads.csv", "product_a,ratio_a,product_b,ratio_b,credit_rate\nCL,10,RB,1,0.7\n");
        runDesk(
                "add-listings",
                "--products",
                productsFile,
                "--contracts",
                writeFile("contracts.csv", CONTRACT_COLUMNS + contracts),
                "--spreads",
                spreadsFile);
        Files.writeString(directory.resolve("exchange/products.csv"), product + ",\n", APPEND);
        tradeListedContracts(contracts);
    }

    /** The client checks the bodies against the OpenAPI file. */
    private void listOverHttp() throws Exception {
        var api = ApiTestClient.create(cluster, cluster.awaitLeader("ledger-0"), UserRole.OPERATOR);
        String body =
                "{'contracts': [{'contract': 'ESM7', 'product': 'ES', 'engine': %d, 'multiplier': '50', 'tick_size': '0.25', 'settlement_price': '4710', 'lower_limit': '4380', 'upper_limit': '5040', 'min_margin': '0', 'weight': 1}]}";
        assertThat(api.expectStatus(422, "POST", "/listings", body.formatted(2))
                        .get("error")
                        .asString())
                .isEqualTo("contract 'ESM7': engine 2 must be between 0 and 1");
        long sentUs = client.getTimeUs();
        api.expectStatus(200, "POST", "/listings", body.formatted(0));
        lastCommandTimes = sentUs + "," + client.getTimeUs();
        tradeListedContracts("ESM7,ES,0,50,0.25,4710,4380,5040,0,1\n");
        api.expectStatus(200, "PUT", "/products/ZN/halt", "{'halted': false}");
        assertThat(api.readJson("/exchange").at("/contracts/0/status").asString())
                .isEqualTo("expired");
    }

    private void tradeListedContracts(String rows) throws Exception {
        Files.writeString(directory.resolve("exchange/contracts.csv"), rows, APPEND);
        for (String contract :
                rows.lines().map(row -> row.substring(0, row.indexOf(','))).toList()) {
            recordChange("list," + contract + ",,,");
            awaitStatus(contract, ContractStatus.OPEN);
        }
        client.adoptContracts(dropCopy.getDirectory());
        trading.setContracts(desk.getExchange().contracts());
    }

    /** The market stays closed after the last day, so that every fill is in a statement. */
    private void settleDay(int day) throws Exception {
        if (day == DAY_COUNT) {
            runDesk("halt", "--market");
            recordChange("halt,,,,");
        }
        List<String> expiring = EXPIRIES_BY_DAY.getOrDefault(day, List.of());
        List<Object> arguments = new ArrayList<>(List.of("settle", day, "--prices", directory.resolve("prices.csv")));
        List<String> rows = new ArrayList<>();
        for (ContractInfo contract : desk.getExchange().contracts()) {
            long ticks = contract.settlementPrice() / contract.tickSize();
            long price = (ticks + random.nextLong(-ticks / 100, ticks / 100)) * contract.tickSize();
            long range = ticks * 7 / 100 * contract.tickSize();
            if (expiring.contains(contract.contract())) {
                arguments.add("--expire=" + contract.contract() + "=" + Prices.format(price));
            } else if (contract.status() != ContractStatus.EXPIRED) {
                rows.add(String.join(
                        ",",
                        contract.contract(),
                        Prices.format(price),
                        Prices.format(price - range),
                        Prices.format(price + range)));
            }
        }
        writeFile("prices.csv", "contract,settlement_price,lower_limit,upper_limit\n" + String.join("\n", rows));
        if (day == 10) {
            cluster.killNode(cluster.awaitLeader("ledger-0"));
        }

        runDesk(arguments.toArray());

        rows.forEach(row -> recordChange("settle," + row));
        for (String contract : expiring) {
            recordChange("expire," + contract + ","
                    + Prices.format(readContracts().get(contract).settlementPrice()) + ",,");
            awaitStatus(contract, ContractStatus.EXPIRED);
        }
    }

    private void checkStatements(int day) throws IOException {
        Map<String, ContractInfo> contracts = readContracts();
        for (Statement statement : desk.listStatements(day)) {
            List<Fill> fills = listFills(statement.member(), day);
            models.get(statement.member()).checkDay(statement, fills, contracts);
            archivedFills.addAll(fills);
            recordChange("profit," + statement.member() + "," + statement.decimalProfit() + ",,");
        }
    }

    private List<Fill> listFills(String member, int day) throws IOException {
        List<Fill> fills = new ArrayList<>();
        String cursor = null;
        do {
            ArchivePage<Fill> page = desk.readArchivePage(
                    new ArchiveQuery.ListFills(new ArchiveQuery.Selection(member, day, null, cursor)));
            fills.addAll(page.rows());
            cursor = page.nextCursor();
        } while (cursor != null);
        return fills;
    }

    private void checkHistory() throws IOException {
        client.flushHistory();
        var verifier = new Verifier(directory.resolve("exchange"), Duration.ZERO);
        verifier.readChanges(Files.write(directory.resolve("changes.csv"), changes));
        verifier.readHistory(directory.resolve("history.csv"));
        Findings findings = verifier.finishVerification();
        assertThat(findings.listViolatedPromises()).as(findings.formatReport()).isEmpty();
        assertThat(cluster.runCommand("audit", "--history", directory.resolve("history.csv"))
                        .assertSuccess())
                .contains("Audit passed");
    }

    private Map<String, ContractInfo> readContracts() throws IOException {
        return desk.getExchange().contracts().stream().collect(Collectors.toMap(ContractInfo::contract, row -> row));
    }

    private void awaitStatus(String contract, ContractStatus expected) throws Exception {
        TestCluster.waitUntil(
                "the connected client learns that " + contract + " is " + expected,
                () -> reportedStatuses.get(contract) == expected);
    }

    private void runDesk(Object... arguments) {
        long sentUs = client.getTimeUs();
        cluster.runCommand(
                        Stream.concat(Stream.of("desk"), Stream.of(arguments)).toArray())
                .assertSuccess();
        lastCommandTimes = sentUs + "," + client.getTimeUs();
    }

    /** Records an effect of the last command for the verifier. */
    private void recordChange(String fields) {
        changes.add(lastCommandTimes + "," + fields);
    }

    private Path writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text);
    }
}
