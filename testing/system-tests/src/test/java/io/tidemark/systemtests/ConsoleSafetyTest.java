package io.tidemark.systemtests;

import static io.tidemark.client.Order.createLimit;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.desk.LimitUsage;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.LimitScope;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;

/**
 * The console in a real browser: it acts on the chosen member, and hides neither a risk nor an outage. The tests share
 * one cluster, so those that stop nodes run last. They leave screenshots in {@code target}.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleSafetyTest {
    private static final String LONG_NAME = "WWWW_CLEARING_MEMBER_NAME_OF_32W";
    private static final int HOLDER_COUNT = 25;
    private static final int AFTER_OTHER_TESTS = Order.DEFAULT + 1;

    private static TestCluster cluster;
    private static Browser browser;
    private static NodeReport consoleNode;
    private static long lastOrderId;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        browser = new Browser(directory.resolve("profile"));
        cluster = TestCluster.start(directory, createExchange(), "--shards", "1");
        consoleNode = cluster.listNodes().stream()
                .filter(node -> node.group().equals("ledger-0") && !node.leader())
                .findFirst()
                .orElseThrow();
        for (int index = 0; index < HOLDER_COUNT; index++) {
            placeOrder("M" + index, Side.BUY, 2, 100);
        }
        placeOrder("MAKER", Side.SELL, 2 * HOLDER_COUNT, 100);
        browser.openPage("http://" + consoleNode.httpAddress());
        signIn();
    }

    @AfterAll
    static void stopCluster() {
        CloseHelper.closeAll(browser, cluster);
    }

    @BeforeEach
    void reloadConsole() throws Exception {
        browser.blockRequests();
        browser.setViewport(1600, 1100);
        browser.reloadPage();
        browser.movePointer("h1");
        browser.waitForText("#members", "MAKER");
    }

    @Test
    void killSwitchActsOnTheClickedMemberBeforeItsFiguresArrive() throws Exception {
        selectMember("MAKER");
        browser.waitForText("#credit-figures", "Recorded equity");
        browser.blockRequests("*/members/M9");

        selectMember("M9");
        assertThat(browser.getText("#credit-figures")).isEmpty();
        browser.clickElement("#member-kill-switch");
        assertThat(browser.getText("#confirmation-title")).isEqualTo("Block member M9?");
        confirmDialog();

        assertThat(cluster.runCommand("desk", "kill-switches").assertSuccess())
                .contains("M9")
                .doesNotContain("MAKER");
        browser.waitForText("#credit .title", "BLOCKED");
        browser.clickElement("#member-release");
        assertThat(browser.getText("#confirmation-title")).isEqualTo("Release member M9?");
        confirmDialog();
        assertThat(cluster.runCommand("desk", "kill-switches").assertSuccess()).doesNotContain("M9");
    }

    @Test
    void idleLotsAreNotWorkingAndTheFirstRowsDoNotDependOnTheCount() throws Exception {
        try (var operator = OperatorClient.connect(cluster.createOperatorConfig())) {
            var desk = new RiskDesk(operator);
            assertThat(desk.listLimits(Scope.MEMBER, "CARRIER", 2))
                    .containsExactlyInAnyOrder(
                            new LimitUsage(Scope.MEMBER, "CARRIER", "X", true, 1_000, 30, 0),
                            new LimitUsage(Scope.MEMBER, "CARRIER", "X", false, 1_000, 30, 0));
            assertThat(desk.listLimits(null, null, 100))
                    .first()
                    .isEqualTo(desk.listLimits(null, null, 1).get(0));
        }
    }

    @Test
    void secondClickOfADoubleClickDoesNotConfirm() throws Exception {
        selectMember("M8");
        assertThat(browser.evaluateCondition("""
                document.querySelector('#member-kill-switch').click();
                return document.querySelector('#confirm').disabled""")).isTrue();
    }

    @Test
    void delayedReleaseDoesNotReverseALaterBlock() throws Exception {
        cluster.runCommand("desk", "kill-switch", "member", "M3").assertSuccess();
        selectMember("M3");
        browser.waitForText("#credit .title", "BLOCKED");
        browser.evaluateCondition("""
        const send = window.fetch;
        const delay = new Promise((resolve) => { window.endDelay = resolve; });
        window.fetch = (url, options) => {
          window.isDelaying ||= options.method === 'PUT';
          return options.method === 'PUT' ? delay.then(() => send(url, options)) : send(url, options);
        };
        return true""");
        browser.clickElement("#member-release");
        TestCluster.waitUntil("the release is sent", () -> browser.evaluateCondition("""
        if (!window.isDelaying) document.querySelector('#confirm').click();
        return window.isDelaying === true"""));
        cluster.runCommand("desk", "kill-switch", "member", "M3", "--release").assertSuccess();
        cluster.runCommand("desk", "kill-switch", "member", "M3").assertSuccess();

        browser.evaluateCondition("window.endDelay(); return true");
        browser.waitForText("#confirmation-error", "another command has changed the kill switch of member M3");
        assertThat(cluster.runCommand("desk", "kill-switches").assertSuccess()).contains("M3");

        confirmDialog();
        assertThat(cluster.runCommand("desk", "kill-switches").assertSuccess()).doesNotContain("M3");
    }

    /** The requests reach the node although the console has aborted the first, as if they had waited in its sockets (B508). */
    @ParameterizedTest
    @CsvSource({
        "member-release, member-kill-switch, 0",
        "member-release, member-kill-switch, 1",
        "member-kill-switch, member-release, 0",
        "member-kill-switch, member-release, 1"
    })
    void lastOfTwoDelayedDecisionsStands(String firstButton, String lastButton, int firstArrival) throws Exception {
        cluster.runCommand("desk", "kill-switch", "member", "M2").assertSuccess();
        selectMember("M2");
        browser.waitForText("#credit .title", "BLOCKED");
        browser.evaluateCondition("""
        const send = window.fetch;
        window.delayedRequests = [];
        window.responseCount = 0;
        window.fetch = (url, options) => (options.method !== 'PUT' ? send(url, options)
          : new Promise((resolve) => delayedRequests.push(resolve))
            .then(() => send(url, { ...options, signal: null }))
            .finally(() => setTimeout(() => responseCount++, 200)));
        return true""");
        for (String button : List.of(firstButton, lastButton)) {
            browser.clickElement("#" + button);
            browser.clickElement("#confirm");
            browser.clickElement("#cancel");
        }

        int responseCount = 0;
        for (int index : List.of(firstArrival, 1 - firstArrival)) {
            browser.evaluateCondition("delayedRequests[" + index + "](); return true");
            String condition = "return responseCount === " + ++responseCount;
            TestCluster.waitUntil("the node has responded", () -> browser.evaluateCondition(condition));
        }

        assertThat(cluster.runCommand("desk", "kill-switches").assertSuccess().contains("M2"))
                .isEqualTo(lastButton.equals("member-kill-switch"));
        assertThat(browser.isDisplayed("dialog")).isFalse();
        assertThat(browser.isDisplayed("#release-failures")).isFalse();
        cluster.runCommand("desk", "kill-switch", "member", "M2", "--release").assertSuccess();
    }

    @Test
    void failedReleaseIsReportedWithoutReopeningItsDialog() throws Exception {
        cluster.runCommand("desk", "kill-switch", "member", "M1").assertSuccess();
        selectMember("M1");
        browser.blockRequests("*/kill-switches/member/M1");
        browser.clickElement("#member-release");
        TestCluster.waitUntil(
                "the dialog accepts a confirmation", () -> browser.countElements("#confirm:enabled") == 1);
        browser.evaluateCondition(
                "['#confirm', '#cancel'].forEach((selector) => document.querySelector(selector).click()); return true");

        browser.waitForText("#release-failures", "Release member M1: The outcome is unknown");
        assertThat(browser.isDisplayed("dialog")).isFalse();
        cluster.runCommand("desk", "kill-switch", "member", "M1", "--release").assertSuccess();
    }

    @Test
    void repeatedConfirmationReportsThatTheBlockWasReleasedSince() throws Exception {
        selectMember("M4");
        browser.evaluateCondition("""
        const send = window.fetch;
        window.fetch = async (url, options) => {
          const response = await send(url, options);
          if (options.method !== 'PUT') return response;
          window.fetch = send;
          throw new Error('the response is lost');
        };
        return true""");
        browser.clickElement("#member-kill-switch");
        TestCluster.waitUntil("the outcome is unknown", () -> browser.evaluateCondition("""
        const hasFailed = document.querySelector('#confirmation-error').textContent !== '';
        if (!hasFailed) document.querySelector('#confirm').click();
        return hasFailed"""));
        cluster.runCommand("desk", "kill-switch", "member", "M4", "--release").assertSuccess();

        browser.clickElement("#confirm");

        browser.waitForText("#confirmation-error", "the member is not blocked");
        assertThat(browser.getText("#confirmation-error")).containsPattern("repetition.* applied at [0-9 :-]+ UTC");
    }

    @Test
    void changeOfALimitRefreshesItsPanelWithoutItsTimer() throws Exception {
        disableLimitTimer();
        browser.waitForText("#connection", "Live");

        cluster.runCommand("desk", "position-limit", "X", "40", "--for", "CARRIER")
                .assertSuccess();
        try {
            browser.waitForText("#limits", "75.0%");
        } finally {
            cluster.runCommand("desk", "position-limit", "X", "1000", "--for", "CARRIER")
                    .assertSuccess();
        }
    }

    @Test
    void figuresThatAreNotRefreshedShowTheirAge() throws Exception {
        disableLimitTimer();

        browser.waitForText("#limits .note", " s old");
    }

    @Test
    void haltsAreShownInTheHeader() throws Exception {
        try {
            cluster.runCommand("desk", "halt", "X").assertSuccess();
            browser.waitForText("#halts", "Halted: X");
        } finally {
            cluster.runCommand("desk", "resume", "X").assertSuccess();
        }
        TestCluster.waitUntil("the halt is no longer shown", () -> !browser.isDisplayed("#halts"));
    }

    @Test
    void failedBlockIsReportedWhileAnotherDialogIsOpen() throws Exception {
        selectMember("M8");
        browser.blockRequests("*/kill-switches/member/M8");
        browser.clickElement("#member-kill-switch");
        TestCluster.waitUntil(
                "the dialog accepts a confirmation", () -> browser.countElements("#confirm:enabled") == 1);
        assertThat(browser.evaluateCondition("""
                for (const selector of ['#confirm', '#cancel', "tr[data-key='M4'] button", '#member-kill-switch']) {
                  document.querySelector(selector).click();
                }
                return document.querySelector('dialog').open""")).isTrue();

        browser.waitForText("#confirmation-failures", "Block member M8");
        assertThat(browser.getText("#confirmation-title")).isEqualTo("Block member M4?");
        browser.clickElement("#cancel");
        browser.waitForText("#confirmation-title", "Block member M8?");
        assertThat(browser.getText("#confirmation-error")).contains("The outcome is unknown");
    }

    @Test
    void unknownMemberInTheUrlIsReported() throws Exception {
        browser.openPage("http://" + consoleNode.httpAddress() + "/#member=NOPE");
        browser.waitForText("#credit", "unknown member 'NOPE'");
        browser.waitForText("#connection", "Live");
    }

    @ParameterizedTest
    @CsvSource({"390, 844", "1366, 400"})
    void statusStaysVisibleAtTheEndOfThePage(int width, int height) {
        browser.setViewport(width, height);
        assertThat(browser.evaluateCondition("""
                scrollTo(0, document.documentElement.scrollHeight);
                return scrollY > 0 && document.querySelector('#connection').getBoundingClientRect().top >= 0""")).isTrue();
    }

    @Test
    void tokenThatIsNoLongerValidLeadsToTheSignIn() throws Exception {
        try {
            browser.evaluateCondition("sessionStorage.setItem('tidemark-token', 'revoked'); return true");
            browser.waitForText("#sign-in-error", "token");
        } finally {
            browser.reloadPage();
            signIn();
        }
    }

    @Test
    void reloadKeepsTheSelectedMember() throws Exception {
        selectMember("M7");
        browser.reloadPage();
        browser.waitForText("#credit-figures", "Recorded equity");
        assertThat(browser.getText("#credit-member")).isEqualTo("M7");
    }

    @Test
    void pointerStaysOnItsMemberWhileTheRankingChanges() throws Exception {
        browser.movePointer(getMemberRow("M3"));
        raiseUtilization("M20", 60, "62.0%");
        assertThat(browser.getText("#members h2")).contains("Sorting paused");
        browser.clickPointer();
        assertThat(browser.getText("#credit-member")).isEqualTo("M3");

        browser.movePointer("h1");
        TestCluster.waitUntil("the rows are sorted again", () -> {
            String table = browser.getText("#members tbody");
            return table.indexOf("M20") < table.indexOf("M3");
        });
        assertThat(browser.getText("#members h2")).doesNotContain("Sorting paused");
    }

    @Test
    void keyboardFocusStaysOnItsMemberWhileTheRankingChanges() throws Exception {
        browser.clickElement("#member-filter");
        browser.pressKeys(Keys.TAB);
        String focusedMember = browser.getText("#members tbody :focus");
        raiseUtilization("M21", 90, "92.0%");
        browser.pressKeys(Keys.ENTER);
        assertThat(browser.getText("#credit-member")).isEqualTo(focusedMember).isNotEqualTo("M21");
    }

    @Test
    void limitThatOnlyWorkingOrdersUseIsRankedAndALimitOfZeroHasNoPercentage() throws Exception {
        placeOrder("QUOTER", Side.BUY, 99, 60);
        cluster.runCommand("desk", "position-limit", "X", 0, "--for", "M24").assertSuccess();
        browser.reloadPage();

        browser.waitForText("#limits tbody tr:nth-child(1)", "M24");
        assertThat(browser.getText("#limits tbody tr:nth-child(1)")).contains("Over");
        assertThat(browser.getText("#limits tbody tr:nth-child(2)")).contains("QUOTER", "99.0%");
        assertThat(cluster.runCommand("desk", "limits", "--for", "QUOTER", "--count", 1)
                        .assertSuccess())
                .containsPattern("long +0 +99 +100");
        assertThat(cluster.runCommand("desk", "limits", "--scope", "group", "--count", 1)
                        .assertSuccess())
                .containsPattern("QUOTERS +X +long +0 +99 +1,000");
    }

    @ParameterizedTest
    @CsvSource({"390, 844", "1280, 720", "1366, 768"})
    void longestNameHidesNothing(int width, int height) throws Exception {
        cluster.runCommand("desk", "kill-switch", "member", LONG_NAME).assertSuccess();
        browser.setViewport(width, height);
        selectMember(LONG_NAME);
        browser.waitForText("#credit-figures", "123,456,789,012.00");
        browser.waitForText("#kill-switches", LONG_NAME);
        browser.waitForText("#changes", LONG_NAME);
        browser.saveScreenshot(Path.of("target", "console-" + width + ".png"));

        assertThat(List.of(
                        "html",
                        "#members .content",
                        "#credit",
                        "#limits .content",
                        "#kill-switches .content",
                        "#changes .content"))
                .noneMatch(browser::overflowsHorizontally);
        browser.clickElement("#member-kill-switch");
        browser.saveScreenshot(Path.of("target", "console-dialog-" + width + ".png"));
        assertThat(browser.overflowsHorizontally("dialog")).isFalse();
    }

    @Test
    @Order(AFTER_OTHER_TESTS)
    void lostGatewayIsNamedAndAKillSwitchShowsItsProgress() throws Exception {
        browser.waitForText("#connection", "Live");
        selectMember("M5");
        for (NodeReport node : cluster.listNodes()) {
            if (node.group().equals("gateway-1")) {
                cluster.killNode(node);
            }
        }
        browser.clickElement("#member-kill-switch");
        browser.clickElement("#confirm");
        browser.waitForText("#confirmation-progress", " s");

        browser.waitForText("#connection", "Down: gateway-1.");
        assertThat(browser.countElements("#rejects.stale")).isOne();
        browser.waitForText("#credit .title", "BLOCKED");
        browser.saveScreenshot(Path.of("target", "console-outage.png"));
    }

    @Test
    @Order(AFTER_OTHER_TESTS + 1)
    void pausedNodeDimsEverythingTimesTheDialogOutAndOffersAnotherNode() throws Exception {
        selectMember("M6");
        browser.waitForText("#ready-count", "/ 12");
        cluster.pauseNode(consoleNode);
        browser.clickElement("#member-kill-switch");
        browser.clickElement("#confirm");

        browser.waitForText("#connection", "does not respond");
        assertThat(browser.countElements("[data-source]:not(.stale)")).isZero();
        assertThat(browser.getText("#ready-count")).isEqualTo("–");
        browser.waitForText("#confirmation-error", "The outcome is unknown");
        browser.saveScreenshot(Path.of("target", "console-node-lost.png"));

        browser.clickElement("#cancel");
        browser.clickElement("#other-nodes a");
        signIn();
        browser.waitForText("#credit-member", "M6");
    }

    private static void signIn() throws Exception {
        browser.typeText("#token", cluster.getDirectory().readCredentials().getFirstToken(UserRole.OPERATOR) + "\n");
        browser.waitForText("#members", "MAKER");
    }

    /** A query of limits seems to take a minute, so its next one would follow after the longest interval. That timer is dropped. */
    private static void disableLimitTimer() {
        browser.evaluateCondition("""
        const [schedule, send, getTime] = [window.setTimeout, window.fetch, Date.now];
        let offsetMs = 0;
        Date.now = () => getTime() + offsetMs;
        window.fetch = (url, options) => send(url, options).finally(() => { offsetMs += url.includes('limits') ? 60000 : 0; });
        window.setTimeout = (task, delayMs) => (delayMs === 20000 ? 0 : schedule(task, delayMs));
        document.dispatchEvent(new Event('visibilitychange'));
        return true""");
    }

    private static String getMemberRow(String member) {
        return "#members tr[data-key='" + member + "']";
    }

    private static void selectMember(String member) throws Exception {
        browser.clickElement(getMemberRow(member) + " button");
    }

    private static void confirmDialog() throws Exception {
        browser.clickElement("#confirm");
        TestCluster.waitUntil("the dialog has closed", () -> !browser.isDisplayed("dialog"));
    }

    private static void raiseUtilization(String member, long quantity, String expectedText) throws Exception {
        placeOrder(member, Side.BUY, quantity, 60);
        browser.waitForText(getMemberRow(member), expectedText);
    }

    private static void placeOrder(String member, Side side, long quantity, long price) throws Exception {
        try (var client = MemberClient.connect(cluster.createMemberConfig(member), event -> {})) {
            var order = createLimit(member, ++lastOrderId, "X1", side, quantity, BigDecimal.valueOf(price));
            assertThat(client.placeOrder(order).get().reason()).isEqualTo(Reason.NONE);
        }
    }

    /** A lot needs a margin of 10 at any price. Each member has one account of the same name. */
    private static Exchange createExchange() {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("X", "0.01", "0", 1_000, 1_000)
                .addContract("X1", "X", 0, "1", "1", "100", "50", "150", "10", 1)
                .addMember("MAKER", "1000")
                .addAccount("MAKER", "MAKER", 0, "")
                .addMember("QUOTER", "100000")
                .addAccount("QUOTER", "QUOTER", 1, "QUOTERS")
                .setLimit(LimitScope.MEMBER, "QUOTER", "X", 100)
                .addMember("CARRIER", "100000")
                .addAccount("CARRIER", "CARRIER", 0, "")
                .addAccount("CARRIER2", "CARRIER", 1, "")
                .addMember(LONG_NAME, "123456789012");
        for (int index = 0; index < HOLDER_COUNT; index++) {
            builder.addMember("M" + index, "1000").addAccount("M" + index, "M" + index, 0, "");
        }
        ReferenceData data = builder.build();
        return new Exchange(
                data,
                CarriedPositions.builder(data).add("CARRIER", "X1", 30, 30).build());
    }
}
